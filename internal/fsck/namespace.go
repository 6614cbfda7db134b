package fsck

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	bucketBits = 20
	// Inodes with adjacent numbers share a bucket, because they tend to change together.
	adjacentBits = 6
)

// namespace checks entries against inodes, and the tree of directories.
//
// In the first pass each inode adds a hash for every entry that it implies to the sum of its bucket,
// and each entry subtracts its own. The second pass rereads the entries and inodes of the buckets
// whose sum is not zero, each atomically with its counterpart. It is safe for concurrent use.
type namespace struct {
	*checker
	seed maphash.Seed
	sums []atomic.Uint64

	mutex sync.Mutex
	// parents has the Parent of each directory.
	parents map[uint64]uint64
	// hasEntries has the first number of each entry key.
	hasEntries map[uint64]bool
	// entryCounts and unnamedInodes are for the suspect inodes that have no Name.
	entryCounts   map[uint64]uint32
	unnamedInodes []uint64
}

func newNamespace(c *checker) *namespace {
	return &namespace{
		checker: c, seed: maphash.MakeSeed(), sums: make([]atomic.Uint64, 1<<bucketBits),
		parents: map[uint64]uint64{}, hasEntries: map[uint64]bool{}, entryCounts: map[uint64]uint32{},
	}
}

func (n *namespace) getSum(number uint64) *atomic.Uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &n.sums[(number>>adjacentBits)*goldenRatio>>(64-bucketBits)]
}

func (n *namespace) isSuspect(number uint64) bool { return n.getSum(number).Load() != 0 }

func (n *namespace) hasSuspects() bool {
	for index := range n.sums {
		if n.sums[index].Load() != 0 {
			return true
		}
	}
	return false
}

// hashEntry returns the hash of one entry of an inode.
func (n *namespace) hashEntry(inode *meta.Inode) uint64 {
	type identity struct {
		number, recordHash uint64
		revision           int64
	}
	return maphash.Comparable(n.seed, identity{inode.Number, maphash.Bytes(n.seed, inode.Encode()), inode.Revision})
}

// addInodes skips inodes that are newer than revision, as addEntries does.
func (n *namespace) addInodes(inodes []*meta.Inode, revision int64) {
	for _, inode := range inodes {
		if inode.IsDirectory() {
			n.mutex.Lock()
			n.parents[inode.Number] = inode.Parent
			n.mutex.Unlock()
		}
		if (inode.IsDirectory() || inode.Name != "") && inode.Links != 1 {
			n.addForInode(KindLinkCount, inode, fmt.Sprintf("the link count is %d, expected 1", inode.Links))
		}
		if inode.Revision <= revision && inode.Number != meta.RootInode {
			n.getSum(inode.Number).Add(n.hashEntry(inode) * uint64(countImpliedEntries(inode)))
		}
	}
}

func countImpliedEntries(inode *meta.Inode) uint32 {
	if inode.Name != "" {
		return 1
	}
	return inode.Links
}

func isValidName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= meta.MaxNameLength && !strings.ContainsAny(name, "/\x00")
}

func (n *namespace) addEntries(ctx context.Context, pairs []kv.Pair, revision int64) error {
	var unresolved []kv.Pair
	for index, pair := range pairs {
		if parent := meta.GetKeyNumber(pair.Key, 0); index == 0 || parent != meta.GetKeyNumber(pairs[index-1].Key, 0) {
			n.mutex.Lock()
			n.hasEntries[parent] = true
			n.mutex.Unlock()
		}
		switch entry, err := meta.DecodeEntry(pair); {
		case err != nil:
			n.findings.addForKey(KindCorruptRecord, pair.Key, err.Error())
		case !isValidName(entry.Name):
			n.findings.addForKey(KindCorruptRecord, pair.Key, fmt.Sprintf("entry %q has an invalid name", entry.Name))
		case entry.Inode == nil || describeMismatch(pair.Key, entry, entry.Inode) != "":
			unresolved = append(unresolved, pair)
		case entry.Revision <= revision:
			n.getSum(entry.Number).Add(-n.hashEntry(entry.Inode))
		}
	}
	return n.checkEntries(ctx, unresolved, func(inode *meta.Inode) {
		if inode.Revision <= revision {
			n.getSum(inode.Number).Add(-n.hashEntry(inode))
		}
	})
}

// checkEntries reads each entry, which must decode, together with its inode. It calls accept with
// the inode of each entry that is unchanged.
func (n *namespace) checkEntries(ctx context.Context, pairs []kv.Pair, accept func(*meta.Inode)) error {
	for batch := range slices.Chunk(pairs, kv.MaxWidth/2) {
		var keys []string
		entries := make([]meta.Entry, len(batch))
		for index, pair := range batch {
			entries[index], _ = meta.DecodeEntry(pair)
			keys = append(keys, pair.Key, meta.ClassInode.Key(entries[index].Number))
		}
		current, err := records.ReadKeys(ctx, n.client, keys...)
		if err != nil {
			return err
		}
		for index, entry := range entries {
			key := batch[index].Key
			switch inode, err := meta.DecodeInode(current[2*index+1]); {
			case err != nil || current[2*index].ModRevision != entry.Revision:
			case inode == nil:
				n.findings.add(KindDanglingEntry, key, entry.Number, describeEntry(key)+" leads to an inode that does not exist")
			default:
				if problem := describeMismatch(key, entry, inode); problem != "" {
					n.findings.add(KindEntryMismatch, key, entry.Number, describeEntry(key)+" "+problem)
				}
				accept(inode)
			}
		}
	}
	return nil
}

func describeEntry(key string) string {
	return fmt.Sprintf("entry %q in directory %d", meta.GetEntryName(key), meta.GetKeyNumber(key, 0))
}

func describeMismatch(key string, entry meta.Entry, inode *meta.Inode) string {
	switch {
	case inode.Number == meta.RootInode:
		return "leads to the root"
	case entry.Type != inode.GetType():
		return fmt.Sprintf("has type %#o, but the inode has %#o", entry.Type, inode.GetType())
	case (inode.Name != "" || entry.Inode != nil) && (inode.Name != entry.Name || inode.Parent != meta.GetKeyNumber(key, 0)):
		return fmt.Sprintf("leads to an inode that records name %q in directory %d", inode.Name, inode.Parent)
	case entry.Inode == nil || entry.Inode == inode:
		return ""
	case !bytes.Equal(entry.Inode.Encode(), inode.Encode()):
		return "has a copy of the inode that differs from the inode"
	case entry.Revision != inode.Revision:
		return fmt.Sprintf("has revision %d, but the inode has %d", entry.Revision, inode.Revision)
	}
	return ""
}

func (n *namespace) confirmEntries(ctx context.Context, pairs []kv.Pair) error {
	pairs = slices.DeleteFunc(pairs, func(pair kv.Pair) bool {
		entry, err := meta.DecodeEntry(pair)
		return err != nil || !n.isSuspect(entry.Number)
	})
	return n.checkEntries(ctx, pairs, func(inode *meta.Inode) {
		if inode.Name == "" {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.entryCounts[inode.Number]++
		}
	})
}

// confirmInodes checks that each suspect inode with a Name has that entry.
func (n *namespace) confirmInodes(ctx context.Context, inodes []*meta.Inode) error {
	var named []*meta.Inode
	for _, inode := range inodes {
		switch {
		case !n.isSuspect(inode.Number) || inode.Number == meta.RootInode:
		case inode.Name != "":
			named = append(named, inode)
		default:
			n.mutex.Lock()
			n.unnamedInodes = append(n.unnamedInodes, inode.Number)
			n.mutex.Unlock()
		}
	}
	for batch := range slices.Chunk(named, kv.MaxWidth/2) {
		var keys []string
		for _, inode := range batch {
			keys = append(keys, meta.ClassInode.Key(inode.Number), meta.EntryKey(inode.Parent, inode.Name))
		}
		current, err := records.ReadKeys(ctx, n.client, keys...)
		if err != nil {
			return err
		}
		for index, inode := range batch {
			if entry, err := meta.DecodeEntry(current[2*index+1]); current[2*index].ModRevision == inode.Revision && (err != nil || entry.Number != inode.Number) {
				n.addForInode(KindUnreachable, inode, describeEntry(keys[2*index+1])+" is missing or does not lead to the inode")
			}
		}
	}
	return nil
}

// confirmLinkCounts takes the revision that preceded the second pass. Every change to an entry
// rewrites its inode, so the entry count is exact for an inode that is still no newer.
func (n *namespace) confirmLinkCounts(ctx context.Context, revision int64) error {
	for numbers := range slices.Chunk(n.unnamedInodes, kv.MaxWidth) {
		current, err := n.readInodes(ctx, numbers)
		if err != nil {
			return err
		}
		for _, inode := range current {
			if inode == nil || inode.Revision > revision || inode.Links == n.entryCounts[inode.Number] {
				continue
			}
			kind, entryCount := KindLinkCount, n.entryCounts[inode.Number]
			if entryCount == 0 {
				kind = KindUnreachable
			}
			n.addForInode(kind, inode, fmt.Sprintf("the link count is %d, but %d entries lead to the inode", inode.Links, entryCount))
		}
	}
	return nil
}

// readInodes returns nil for each inode that is absent or does not decode.
func (c *checker) readInodes(ctx context.Context, numbers []uint64) ([]*meta.Inode, error) {
	keys := make([]string, len(numbers))
	for index, number := range numbers {
		keys[index] = meta.ClassInode.Key(number)
	}
	pairs, err := records.ReadKeys(ctx, c.client, keys...)
	inodes := make([]*meta.Inode, len(pairs))
	for index, pair := range pairs {
		inodes[index], _ = meta.DecodeInode(pair)
	}
	return inodes, err
}
