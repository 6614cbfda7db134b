package loadgen

import (
	"bytes"
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

const (
	// coldPrefix is the same in each run, so that a store is populated once.
	coldPrefix         = "bench-cold/"
	coldDirectoryFiles = 1000
)

func buildColdKeys(inode uint64) (entryKey, inodeKey []byte) {
	return buildPrefixedKey(coldPrefix, classEntry, inode/coldDirectoryFiles, inode*0x9e3779b97f4a7c15), buildPrefixedKey(coldPrefix, classInode, inode)
}

// populateColdFiles writes fileCount files, unless an earlier run has written that many.
func populateColdFiles(ctx context.Context, clients []*client, fileCount int) error {
	markerKey := buildPrefixedKey(coldPrefix, classAlive, uint64(fileCount))
	response, _, err := clients[0].sendTxn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{buildVersionCompare(markerKey, 0)}})
	if err != nil || !response.Succeeded {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	for index, current := range clients {
		group.Go(func() (err error) {
			for first := index * coldDirectoryFiles; first < fileCount && err == nil; first += len(clients) * coldDirectoryFiles {
				request := &pb.TxnRequest{}
				for inode := first; inode < min(first+coldDirectoryFiles, fileCount); inode++ {
					entryKey, inodeKey := buildColdKeys(uint64(inode))
					value := buildValue(uint64(inode), 1)
					request.Success = append(request.Success, buildPut(entryKey, value), buildPut(inodeKey, value))
				}
				_, _, err = current.sendTxn(groupContext, request)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, _, err = clients[0].sendTxn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{buildPut(markerKey, nil)}})
	return err
}

// readColdFiles reads a random cold file for ColdShare of the last created files, and returns the operations that
// delete those that exist. Each client has its own subset of the files.
func (current *client) readColdFiles(ctx context.Context) (deletions []*pb.RequestOp, err error) {
	var inodes []uint64
	var operations []*pb.RequestOp
	options := current.options
	for range current.created {
		if options.ColdFiles >= options.Clients && current.random.Float64() < options.ColdShare {
			inode := uint64(current.random.IntN(options.ColdFiles/options.Clients)*options.Clients) + current.index
			entryKey, inodeKey := buildColdKeys(inode)
			inodes, operations = append(inodes, inode), append(operations, buildRange(&pb.RangeRequest{Key: entryKey}), buildRange(&pb.RangeRequest{Key: inodeKey}))
		}
	}
	if len(inodes) == 0 {
		return nil, nil
	}
	responses, err := current.sendRead(ctx, operations)
	if err != nil {
		return nil, err
	}
	for index, inode := range inodes {
		found := append(responses[2*index].GetResponseRange().Kvs, responses[2*index+1].GetResponseRange().Kvs...)
		if len(found) == 0 {
			continue
		}
		if value := buildValue(inode, 1); len(found) != 2 || !bytes.Equal(found[0].Value, value) || !bytes.Equal(found[1].Value, value) {
			return nil, fmt.Errorf("cold file %d has %v, expected no key or two with the value %q", inode, found, value)
		}
		deletions = append(deletions, buildTxn([]*pb.Compare{
			buildVersionCompare(found[0].Key, found[0].Version), buildVersionCompare(found[1].Key, found[1].Version),
			buildEmptyCompare(buildPrefixedKey(coldPrefix, classLock, inode)),
		}, buildDelete(found[0].Key, nil), buildDelete(found[1].Key, nil)))
	}
	return deletions, nil
}
