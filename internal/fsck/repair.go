package fsck

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/migrate"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/snapshot"
)

// repairStage removes violations of some kinds. It may assume that those of earlier stages are gone,
// and may cause those of later ones.
type repairStage struct {
	kinds  []Kind
	repair func(*repairer, context.Context, []Violation) error
}

var repairStages = []repairStage{
	{[]Kind{KindCorruptRecord}, (*repairer).quarantineKeys},
	{[]Kind{KindDanglingEntry}, (*repairer).repairDanglingEntries},
	{[]Kind{KindMissingDirectory}, (*repairer).repairMissingDirectories},
	{[]Kind{KindStrayKey}, (*repairer).repairStrayKeys},
	{[]Kind{
		KindInvalidInode, KindEntryMismatch, KindLinkCount, KindUnreachable, KindCycle, KindDirectoryTime, KindExtentMap,
		KindAppendState, KindBlockCount, KindMissingOrphanKey,
	}, (*repairer).repairInodes},
	{[]Kind{KindSnapshotHold}, (*repairer).repairHolds},
	{[]Kind{KindOverlap, KindUnallocated, KindLeak, KindUsage}, (*repairer).repairSpace},
	{[]Kind{KindAccountUsage}, (*repairer).recountUsage},
}

// repairer is the state of one Repair. It acts as an incarnation that is already revoked, so the
// next member adopts the deferred work that it assigns to itself.
type repairer struct {
	client      *kv.Client
	device      chunkio.Disk
	options     Options
	offline     *records.Offline
	incarnation uint64
	// inodeSequence counts the inodes that were created.
	inodeSequence uint64
	// logSequence counts the usage logs that were written.
	logSequence uint64
	// isCounted means that the usage is complete, and that no repair has run since the count.
	isCounted bool
	// lostAndFound is 0 until that directory is needed.
	lostAndFound uint64
	// isAttempted has each set of violations that a stage was given, so that Repair ends even if some remain.
	isAttempted map[string]bool
}

// Repair removes the violations of a volume that has no members, and returns a check of the result.
//
// It discards no data. Files without a name or with lost extents, blocks without a file, and records that it
// has to remove go to /lost+found. It writes only to free blocks, and as a member. It can be interrupted and run again.
func Repair(ctx context.Context, client *kv.Client, device chunkio.Disk, options Options) (Report, error) {
	offline, err := records.StartOffline(ctx, client, "fsck --repair")
	if err != nil {
		return Report{}, err
	}
	defer offline.Close(ctx)
	if err := membership.CheckNotRestored(ctx, client, device, offline.Volume); err != nil {
		return Report{}, err
	}
	return newRepairer(client, device, offline, options).repairAll(ctx)
}

func newRepairer(client *kv.Client, device chunkio.Disk, offline *records.Offline, options Options) *repairer {
	return &repairer{client: client, device: device, offline: offline, options: options, isAttempted: map[string]bool{}}
}

func (r *repairer) repairAll(ctx context.Context) (Report, error) {
	var repaired []Violation
	for {
		report, err := Check(ctx, r.client, r.device, Options{Progress: r.options.Progress})
		if err != nil {
			return Report{}, err
		}
		if len(report.Violations) > 0 && r.incarnation == 0 {
			if err := r.issueIncarnation(ctx); err != nil {
				return Report{}, err
			}
			repaired = selectViolations(report.Violations, KindIncarnationCounter)
		}
		attempted, err := r.runNextStage(ctx, report.Violations)
		if err != nil {
			return Report{}, err
		} else if repaired = append(repaired, attempted...); len(attempted) > 0 {
			continue
		}
		if err := r.completeUsage(ctx); err != nil {
			return Report{}, err
		}
		if r.options.Checksums || r.incarnation != 0 {
			report, err = Check(ctx, r.client, r.device, r.options)
		}
		remains := collectIDs(report.Violations)
		report.Repaired = slices.DeleteFunc(repaired, func(violation Violation) bool { return remains[violation.getID()] })
		return report, err
	}
}

func collectIDs(violations []Violation) map[violationID]bool {
	ids := map[violationID]bool{}
	for _, violation := range violations {
		ids[violation.getID()] = true
	}
	return ids
}

func selectViolations(violations []Violation, kinds ...Kind) []Violation {
	return slices.DeleteFunc(slices.Clone(violations), func(violation Violation) bool { return !slices.Contains(kinds, violation.Kind) })
}

// runNextStage returns the violations that it tried to remove.
func (r *repairer) runNextStage(ctx context.Context, violations []Violation) ([]Violation, error) {
	for _, stage := range repairStages {
		selected := selectViolations(violations, stage.kinds...)
		if input := fmt.Sprint(collectIDs(selected)); len(selected) > 0 && !r.isAttempted[input] {
			r.isAttempted[input] = true
			if err := r.invalidateUsage(ctx); err != nil {
				return nil, err
			}
			return selected, stage.repair(r, ctx, selected)
		}
	}
	return nil, nil
}

// issueIncarnation takes an id above the counter and above the creator of every inode.
func (r *repairer) issueIncarnation(ctx context.Context) error {
	var mutex sync.Mutex
	err := records.ScanEach(ctx, r.client, kv.Query{Span: kv.Prefix(meta.ClassInode.Key()), KeysOnly: true}, func(pair kv.Pair) error {
		mutex.Lock()
		defer mutex.Unlock()
		r.offline.LastIncarnation = max(r.offline.LastIncarnation, meta.GetKeyNumber(pair.Key, 0)>>meta.InodeSequenceBits)
		return nil
	})
	if err != nil {
		return err
	}
	r.offline.LastIncarnation++
	r.incarnation = r.offline.LastIncarnation
	if err := r.convertVolume(ctx); err != nil {
		return err
	}
	var operation kv.Operation
	operation.Put(meta.ClassTombstone.Key(r.incarnation), nil)
	quota.PlanRecount(&operation) // Repairs do not log their usage changes.
	return r.offline.Commit(ctx, &operation)
}

// convertVolume precedes the first repair of a volume with an older format version, whose nodes could not decode the repaired records.
func (r *repairer) convertVolume(ctx context.Context) error {
	if r.offline.Volume.FormatVersion == meta.FormatVersion {
		return nil
	} else if err := migrate.ConvertKeys(ctx, r.client, r.offline.Volume, r.offline.Commit); err != nil {
		return err
	}
	slog.Warn("converting the volume for the repair; older releases will refuse it", "from_version", r.offline.Volume.FormatVersion, "to_version", meta.FormatVersion)
	r.offline.Volume.FormatVersion = meta.FormatVersion
	return r.offline.CommitVolume(ctx, &kv.Operation{})
}

func (r *repairer) quarantineKeys(ctx context.Context, violations []Violation) error {
	isRewritten, err := r.truncateOversizedInodes(ctx, violations)
	if err != nil {
		return err
	}
	isRewritten[meta.ClassIncarnation.Key()] = true // By issueIncarnation.
	for _, violation := range violations {
		if isRewritten[violation.Key] {
			continue
		}
		if err := r.quarantineCorruptKey(ctx, violation.Key); err != nil {
			return err
		}
	}
	return nil
}

func (r *repairer) quarantineCorruptKey(ctx context.Context, key string) error {
	class := records.GetClass(key)
	if class == meta.ClassRetention { // Its deletion would be a release. Without an identity, only an operator can release it.
		var operation kv.Operation
		operation.Put(key, meta.Retention{NodeName: "unknown"}.Encode())
		return r.offline.Commit(ctx, &operation)
	}
	if class == meta.ClassAppend {
		// Without the record, nothing would show that the file lacks data.
		if err := r.isolateFile(ctx, meta.GetKeyNumber(key, 0)); err != nil {
			return err
		}
	}
	if err := r.quarantineKey(ctx, key); err != nil || class != meta.ClassSnapshot {
		return err
	} else if _, err := r.restoreSnapshotRecord(ctx, key); !errors.Is(err, snapshot.ErrNotFound) {
		return err
	}
	return nil
}

// repairDanglingEntries restores each missing inode from the copy in its entry, if there is one.
func (r *repairer) repairDanglingEntries(ctx context.Context, violations []Violation) error {
	for _, violation := range violations {
		pair, err := r.client.ReadKey(ctx, violation.Key)
		if err != nil {
			return err
		}
		entry, err := meta.DecodeEntry(pair)
		if err != nil {
			return err
		}
		if inode := entry.Inode; inode != nil {
			inode.Parent, inode.Name = meta.GetKeyNumber(pair.Key, 0), entry.Name
			err = r.commitInode(ctx, &kv.Operation{}, inode)
		} else {
			err = r.quarantineKey(ctx, pair.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *repairer) commitInode(ctx context.Context, operation *kv.Operation, inode *meta.Inode) error {
	meta.PutInode(operation, inode)
	return r.offline.Commit(ctx, operation)
}
