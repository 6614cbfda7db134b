package fsck

import (
	"context"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// countAppendsWithinLimit returns how many leading appends a file of size bytes can take without
// exceeding meta.MaxFileSize. Version 0.3 committed shared appends past that limit.
func countAppendsWithinLimit(size uint64, appends []kv.Pair) int {
	for index, pair := range appends {
		appended, _ := meta.DecodeAppend(pair) // The scan of appends reports an error.
		if size += appended.CountBytes(); size > meta.MaxFileSize {
			return index
		}
	}
	return len(appends)
}

// truncateOversizedInodes sets the size of each inode whose only defect is its size to meta.MaxFileSize,
// and returns the keys that it has rewritten. Later stages move the data past that size to lost+found.
func (r *repairer) truncateOversizedInodes(ctx context.Context, violations []Violation) (map[string]bool, error) {
	isRewritten := map[string]bool{}
	for _, violation := range violations {
		if violation.Key != meta.ClassInode.Key(meta.GetKeyNumber(violation.Key, 0)) {
			continue
		}
		pairs, err := records.ReadKeys(ctx, r.client, violation.Key)
		if err != nil {
			return nil, err
		}
		inode := meta.DecodeOversizedInode(pairs[0])
		if inode == nil {
			continue
		}
		if err := r.commitInode(ctx, &kv.Operation{}, inode); err != nil {
			return nil, err
		}
		isRewritten[violation.Key], isRewritten[meta.EntryKey(inode.Parent, inode.Name)] = true, true
	}
	return isRewritten, nil
}
