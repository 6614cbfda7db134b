package fsck

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// checkTree checks that the root exists, that the parent of every entry is a directory, and that
// directories form no cycle. Every inode that has an entry is then reachable from the root.
func (n *namespace) checkTree(ctx context.Context) error {
	n.hasEntries[meta.RootInode] = true
	for parent := range n.hasEntries {
		if _, isDirectory := n.parents[parent]; !isDirectory {
			if err := n.confirmMissingDirectory(ctx, parent); err != nil {
				return err
			}
		}
	}
	// Each walk removes the directories that it visits, so all walks together take linear time.
	for start := range n.parents {
		var walk []uint64
		number := start
		for parent, isPresent := n.parents[number]; isPresent; parent, isPresent = n.parents[number] {
			delete(n.parents, number)
			walk, number = append(walk, number), parent
		}
		if index := slices.Index(walk, number); index >= 0 {
			if err := n.confirmCycle(ctx, walk[index:]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *namespace) confirmMissingDirectory(ctx context.Context, number uint64) error {
	key := meta.ClassInode.Key(number)
	snapshot, err := n.client.ReadAlone(ctx, kv.Get(key), kv.Query{Span: kv.Prefix(meta.ClassEntry.Key(number)), Limit: 1})
	if err != nil {
		return err
	}
	switch inode, err := meta.DecodeInode(snapshot.Results[0].GetFirst()); {
	case err != nil || (inode != nil && inode.IsDirectory()):
	case number == meta.RootInode:
		n.findings.addForKey(KindMissingDirectory, key, "the root directory does not exist")
	case len(snapshot.Results[1].Pairs) > 0:
		n.findings.addForKey(KindMissingDirectory, key,
			fmt.Sprintf("the inode is missing or not a directory, but has entries such as %q", meta.GetEntryName(snapshot.Results[1].Pairs[0].Key)))
	}
	return nil
}

// confirmCycle takes directories of which each was seen as the child of the next. They are a cycle if
// they still are, and none was rewritten since a revision that precedes the first read.
func (n *namespace) confirmCycle(ctx context.Context, cycle []uint64) error {
	snapshot, err := n.client.ReadAlone(ctx, kv.Get(meta.ClassTopology.Key()))
	if err != nil {
		return err
	}
	nextIndex := 0
	for numbers := range slices.Chunk(cycle, kv.MaxWidth) {
		inodes, err := n.readInodes(ctx, numbers)
		if err != nil {
			return err
		}
		for _, inode := range inodes {
			if nextIndex++; inode == nil || inode.Revision > snapshot.Revision || inode.Parent != cycle[nextIndex%len(cycle)] {
				return nil
			}
		}
	}
	n.findings.addForKey(KindCycle, meta.ClassInode.Key(slices.Min(cycle)), fmt.Sprintf("the directory is its own ancestor, in a cycle of %d", len(cycle)))
	return nil
}
