package fsck

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// maxViolations bounds the memory that the report of a badly damaged volume takes. It does not apply to
// KindDamagedSnapshot, which is found last, and at most once for each snapshot.
const maxViolations = 100_000

// Kind classifies a Violation.
type Kind string

// The kinds of violations. journal/details/operations.md describes each with its repair.
const (
	KindCorruptRecord      Kind = "corrupt-record"
	KindInvalidInode       Kind = "invalid-inode"
	KindDanglingEntry      Kind = "dangling-entry"
	KindEntryMismatch      Kind = "entry-mismatch"
	KindLinkCount          Kind = "link-count"
	KindUnreachable        Kind = "unreachable"
	KindCycle              Kind = "cycle"
	KindMissingDirectory   Kind = "missing-directory"
	KindDirectoryTime      Kind = "directory-time"
	KindStrayKey           Kind = "stray-key"
	KindExtentMap          Kind = "extent-map"
	KindAppendState        Kind = "append-state"
	KindBlockCount         Kind = "block-count"
	KindMissingOrphanKey   Kind = "missing-orphan-key"
	KindOverlap            Kind = "overlap"
	KindUnallocated        Kind = "unallocated"
	KindLeak               Kind = "leak"
	KindUsage              Kind = "usage"
	KindIncarnationCounter Kind = "incarnation-counter"
	KindDamagedData        Kind = "damaged-data"
	KindSnapshotHold       Kind = "snapshot-hold"
	KindDamagedSnapshot    Kind = "damaged-snapshot"
)

// Violation is an inconsistency that existed at some revision during the check.
type Violation struct {
	Kind Kind `json:"kind"`
	// Key is the key that is wrong or missing.
	Key string `json:"-"`
	// Inode is 0 unless the violation concerns one inode.
	Inode uint64 `json:"inode,omitempty"`
	// Paths are the names of Inode, from the root of the volume.
	Paths   []string `json:"paths,omitempty"`
	Message string   `json:"message"`
}

func (v Violation) String() string {
	text := string(v.Kind) + ": "
	if v.Inode != 0 {
		text += fmt.Sprintf("inode %d", v.Inode)
		for _, path := range v.Paths {
			text += fmt.Sprintf(" %q", path)
		}
		text += ": "
	}
	return text + v.Message
}

// Findings are the violations that a check or scrub found.
type Findings struct {
	Violations []Violation `json:"violations"`
	// IsTruncated means that there were more violations than Violations holds.
	IsTruncated bool `json:"truncated"`
}

// Totals count the content of a volume.
type Totals struct {
	// FileCount counts the linked inodes that are not directories.
	FileCount        uint64 `json:"file_count"`
	DirectoryCount   uint64 `json:"directory_count"`
	ReferencedBlocks uint64 `json:"referenced_blocks"`
}

// Report is the result of a check. On a volume that is changing, its counts are approximate.
type Report struct {
	Findings
	Totals
	PendingWork
	SnapshotCount int `json:"snapshot_count"`
	// SnapshotBlocks counts the blocks that only snapshots refer to.
	SnapshotBlocks uint64 `json:"snapshot_blocks"`
	// Repaired lists the violations that Repair has removed.
	Repaired []Violation `json:"repaired,omitempty"`
	// VerifiedBytes counts the data that was read and compared with its checksums.
	VerifiedBytes uint64 `json:"verified_bytes"`
	// UndecidedBlocks counts used blocks without a reference in areas that kept changing. They were
	// either reused during the check, or are leaked.
	UndecidedBlocks uint64 `json:"undecided_blocks"`
}

// Err returns nil if there is no violation, and otherwise an error that counts them.
func (f Findings) Err() error {
	if len(f.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("the volume has %d violations; the first is %s", len(f.Violations), f.Violations[0])
}

type violationID struct {
	kind  Kind
	key   string
	inode uint64
}

func (v Violation) getID() violationID { return violationID{v.Kind, v.Key, v.Inode} }

// collector holds the first violation of each kind for each key and inode. It is safe for concurrent use.
type collector struct {
	mutex       sync.Mutex
	violations  map[violationID]Violation
	isTruncated bool
}

func newCollector() *collector { return &collector{violations: map[violationID]Violation{}} }

func (f *collector) add(kind Kind, key string, inode uint64, message string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := violationID{kind, key, inode}
	if _, isKnown := f.violations[id]; isKnown {
		return
	}
	if len(f.violations) >= maxViolations && kind != KindDamagedSnapshot {
		f.isTruncated = true
		return
	}
	f.violations[id] = Violation{Kind: kind, Key: key, Inode: inode, Message: message}
}

// addForKey adds a violation of a key whose first number is an inode.
func (f *collector) addForKey(kind Kind, key, message string) {
	f.add(kind, key, meta.GetKeyNumber(key, 0), message)
}

// complete stores the violations in result, in a stable order and with their paths.
func (f *collector) complete(ctx context.Context, client *kv.Client, result *Findings) error {
	violations := slices.AppendSeq([]Violation{}, maps.Values(f.violations))
	slices.SortFunc(violations, func(x, y Violation) int {
		return cmp.Or(cmp.Compare(x.Inode, y.Inode), cmp.Compare(x.Kind, y.Kind), strings.Compare(x.Key, y.Key))
	})
	var numbers []uint64
	for _, violation := range violations {
		if violation.Inode != 0 {
			numbers = append(numbers, violation.Inode)
		}
	}
	paths, err := records.FindPaths(ctx, client, slices.Compact(numbers))
	for index := range violations {
		violations[index].Paths = paths[violations[index].Inode]
	}
	*result = Findings{violations, f.isTruncated}
	return err
}
