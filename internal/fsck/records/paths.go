package records

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// FindPaths returns the sorted paths of inodes from the root of the volume. An inode without an
// entry has none, and a path that is cut off from the root starts with "<inode N>".
func FindPaths(ctx context.Context, client *kv.Client, numbers []uint64) (map[uint64][]string, error) {
	finder := pathFinder{client: client, knownPaths: map[uint64]string{meta.RootInode: ""}}
	paths := map[uint64][]string{}
	isUnnamed := map[uint64]bool{}
	for _, number := range numbers {
		inode, err := finder.readInode(ctx, number)
		switch {
		case err != nil:
			return nil, err
		case number == meta.RootInode:
			paths[number] = []string{"/"}
		case inode == nil || (inode.Name == "" && inode.Links > 0):
			isUnnamed[number] = true
		case inode.Name != "":
			parentPath, err := finder.getDirectoryPath(ctx, inode.Parent)
			if err != nil {
				return nil, err
			}
			paths[number] = []string{parentPath + "/" + inode.Name}
		}
	}
	entryKeys, err := FindEntryKeys(ctx, client, isUnnamed)
	if err != nil {
		return nil, err
	}
	for number, keys := range entryKeys {
		for _, key := range keys {
			parentPath, err := finder.getDirectoryPath(ctx, meta.GetKeyNumber(key, 0))
			if err != nil {
				return nil, err
			}
			paths[number] = append(paths[number], parentPath+"/"+meta.GetEntryName(key))
		}
		slices.Sort(paths[number])
	}
	return paths, nil
}

// FindEntryKeys scans all entries, and returns the keys of those that lead to each selected inode.
func FindEntryKeys(ctx context.Context, client *kv.Client, isSelected map[uint64]bool) (map[uint64][]string, error) {
	keys := map[uint64][]string{}
	if len(isSelected) == 0 {
		return keys, nil
	}
	var mutex sync.Mutex
	return keys, ScanEach(ctx, client, kv.List(meta.ClassEntry.Key()), func(pair kv.Pair) error {
		if entry, err := meta.DecodeEntry(pair); err == nil && isSelected[entry.Number] {
			mutex.Lock()
			defer mutex.Unlock()
			keys[entry.Number] = append(keys[entry.Number], pair.Key)
		}
		return nil
	})
}

type pathFinder struct {
	client     *kv.Client
	knownPaths map[uint64]string
}

// readInode returns nil for an inode that is absent or does not decode.
func (f pathFinder) readInode(ctx context.Context, number uint64) (*meta.Inode, error) {
	pair, err := f.client.ReadKey(ctx, meta.ClassInode.Key(number))
	inode, _ := meta.DecodeInode(pair)
	return inode, err
}

func (f pathFinder) getDirectoryPath(ctx context.Context, number uint64) (string, error) {
	if path, isKnown := f.knownPaths[number]; isKnown {
		return path, nil
	}
	f.knownPaths[number] = fmt.Sprintf("<inode %d>", number) // This also ends the recursion in a cycle.
	inode, err := f.readInode(ctx, number)
	if inode != nil && inode.Name != "" {
		var parentPath string
		parentPath, err = f.getDirectoryPath(ctx, inode.Parent)
		f.knownPaths[number] = parentPath + "/" + inode.Name
	}
	return f.knownPaths[number], err
}
