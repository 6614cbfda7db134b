package loadgen

import (
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Key classes.
const (
	classAlive byte = iota
	classSequence
	classInode
	classEntry
	classDirectoryTime
	classLock
	classQueue
)

const valueBytes = 100

type file struct {
	inode, directory uint64
	entryKey         []byte
	createdAt        time.Time
}

func (current *client) buildKey(class byte, numbers ...uint64) []byte {
	return buildPrefixedKey(current.prefix, class, numbers...)
}

func buildPrefixedKey(prefix string, class byte, numbers ...uint64) []byte {
	key := append(append(make([]byte, 0, 48), prefix...), class)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func buildPrefixEnd(prefix []byte) []byte { return []byte(clientv3.GetPrefixRangeEnd(string(prefix))) }

// buildValue returns a value of which a quarter is incompressible, like attributes with checksums.
func buildValue(inode, version uint64) []byte {
	value := make([]byte, valueBytes)
	for offset := 0; offset < valueBytes/4; offset += 8 {
		inode = (inode + version) * 0x9e3779b97f4a7c15
		binary.BigEndian.PutUint64(value[offset:], inode)
	}
	return value
}

func buildVersionCompare(key []byte, version int64) *pb.Compare {
	return &pb.Compare{Key: key, TargetUnion: &pb.Compare_Version{Version: version}}
}

func buildEmptyCompare(prefix []byte) *pb.Compare {
	return &pb.Compare{Key: prefix, RangeEnd: buildPrefixEnd(prefix), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}
}

func buildPut(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

func buildDelete(key, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end}}}
}

func buildRange(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func buildTxn(compares []*pb.Compare, operations ...*pb.RequestOp) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: compares, Success: operations}}}
}

// buildWrites creates fileCount files. With a retention, it also advances older files through
// their life: publish, unlink, reclaim. That makes about 14 key writes and 10 compares per file.
func (current *client) buildWrites(fileCount int) (operations []*pb.RequestOp) {
	now := time.Now()
	if current.options.Retention > 0 {
		operations = current.buildLifecycleWrites(now, 2*fileCount)
	}
	current.created = current.created[:0]
	for range fileCount {
		current.fileCount++
		created := file{inode: current.index<<40 | uint64(current.fileCount), directory: current.chooseDirectory(), createdAt: now}
		created.entryKey = current.buildKey(classEntry, created.directory, current.random.Uint64())
		inodeKey, value := current.buildKey(classInode, created.inode), buildValue(created.inode, 1)
		current.created = append(current.created, created)
		operations = append(operations, buildTxn(
			[]*pb.Compare{buildVersionCompare(created.entryKey, 0), buildVersionCompare(inodeKey, 0)},
			buildPut(inodeKey, value), buildPut(created.entryKey, value)))
	}
	return operations
}

// chooseDirectory prefers low numbers, so that a few directories are far busier than the rest.
func (current *client) chooseDirectory() uint64 {
	options := current.options
	directory := uint64(current.random.IntN(current.random.IntN(options.Directories) + 1))
	if options.DirectoryFiles > 0 {
		directory |= uint64(current.fileCount) * uint64(options.Clients) / uint64(options.Directories*options.DirectoryFiles) << 32
	}
	return directory
}

func (current *client) buildLifecycleWrites(now time.Time, maxCount int) (operations []*pb.RequestOp) {
	directories := map[uint64]bool{}
	buildGuard := func(target file, inodeVersion int64) []*pb.Compare {
		directories[target.directory] = true
		return []*pb.Compare{buildVersionCompare(current.buildKey(classInode, target.inode), inodeVersion), buildEmptyCompare(current.buildKey(classLock, target.inode))}
	}
	buildQueuePut := func(target file, queue uint64) *pb.RequestOp {
		return buildPut(current.buildKey(classQueue, current.index, current.sequence, target.inode, queue), make([]byte, 16))
	}
	for _, target := range current.unlinked {
		operations = append(operations, buildTxn(append(buildGuard(target, 3), buildEmptyCompare(current.buildKey(classEntry, 1<<63|target.inode))),
			buildDelete(current.buildKey(classInode, target.inode), nil), buildQueuePut(target, 0)))
	}
	current.unlinked = current.unlinked[:0]
	for len(current.live) > 0 && now.Sub(current.live[0].createdAt) > current.options.Retention && len(current.unlinked) < maxCount {
		target := current.live[0]
		current.live, current.unlinked = current.live[1:], append(current.unlinked, target)
		operations = append(operations, buildTxn(append(buildGuard(target, 2), buildVersionCompare(target.entryKey, 2)),
			buildPut(current.buildKey(classInode, target.inode), buildValue(target.inode, 3)), buildDelete(target.entryKey, nil), buildQueuePut(target, 1)))
	}
	for _, target := range current.created {
		value := buildValue(target.inode, 2)
		current.live = append(current.live, target)
		operations = append(operations, buildTxn(buildGuard(target, 1),
			buildPut(current.buildKey(classInode, target.inode), value), buildPut(target.entryKey, value), buildQueuePut(target, 2)))
	}
	for directory := range directories {
		operations = append(operations, buildPut(current.buildKey(classDirectoryTime, directory), make([]byte, 16)))
	}
	if now.Sub(current.lastQueueDrain) > queueInterval {
		current.lastQueueDrain = now
		operations = append(operations, buildDelete(current.buildKey(classQueue, current.index), current.buildKey(classQueue, current.index, current.sequence)))
	}
	return operations
}
