// Package admin implements the administrator's commands on a volume: status, inspection of one file,
// growth, and the backup, restore and migration of its metadata. None of them joins the volume.
//
// Lock order: each mutex of this package is a leaf.
package admin

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/snapshot"
)

const quorumTimeout = 5 * time.Second

// Member is the state of one incarnation that is not revoked.
type Member struct {
	NodeName    string `json:"node_name"`
	Incarnation uint64 `json:"incarnation"`
	// State is alive; silent, if it keeps a lease that it does not renew; fencing, if the lease has ended; or fence-failed.
	State          string `json:"state"`
	Lease          int64  `json:"lease"`
	FenceError     string `json:"fence_error,omitempty"`
	LeasefsVersion string `json:"leasefs_version,omitempty"`
}

// VolumeStatus is the part of Status that needs a quorum.
type VolumeStatus struct {
	UUID          uuid.UUID `json:"uuid"`
	FormatVersion uint32    `json:"format_version"`
	TotalBytes    uint64    `json:"total_bytes"`
	UsedBytes     uint64    `json:"used_bytes"`
	// PreallocatedBytes is reserved by fallocate and not yet written. UsedBytes omits it.
	PreallocatedBytes uint64 `json:"preallocated_bytes"`
	SnapshotCount     int    `json:"snapshot_count"`
	// SnapshotBytes is the part of UsedBytes that only snapshots refer to.
	SnapshotBytes uint64 `json:"snapshot_bytes"`
	// RetainedBytes is the part of UsedBytes that is free in the areas of Retainers.
	RetainedBytes uint64     `json:"retained_bytes"`
	Retainers     []Retainer `json:"retainers"`
	// FileCount counts the inodes that are not directories, including orphans. Both counts are nil
	// if they were not requested.
	FileCount      *int64 `json:"file_count,omitempty"`
	DirectoryCount *int64 `json:"directory_count,omitempty"`
	fsck.PendingWork
	Members []Member `json:"members"`
}

// Status is the state of a volume and its store.
type Status struct {
	Replicas []Replica `json:"replicas"`
	// Volume is nil if it could not be read.
	Volume *VolumeStatus `json:"volume"`
}

// ReadStatus returns the replicas even with an error, such as the lack of a quorum. countsFiles
// scans the keys of all directories.
func ReadStatus(ctx context.Context, config kv.Config, countsFiles bool) (Status, error) {
	var status Status
	var probes sync.WaitGroup
	probes.Go(func() { status.Replicas = listReplicas(ctx, config) })
	quorumContext, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errors.New("the key store has no quorum or is unreachable"))
	defer cancel()
	client, err := kv.Connect(quorumContext, config)
	if err == nil {
		defer client.Close()
		status.Volume, err = readVolumeStatus(quorumContext, client)
	}
	if err != nil {
		err = errors.Join(context.Cause(quorumContext), err)
	} else if countsFiles {
		err = status.Volume.countFiles(ctx, client)
	}
	probes.Wait()
	return status, err
}

func readVolumeStatus(ctx context.Context, client *kv.Client) (*VolumeStatus, error) {
	volume, _, err := meta.ReadVolume(ctx, client)
	if err != nil {
		return nil, err
	}
	usage, err := alloc.ReadUsage(ctx, client)
	if err != nil {
		return nil, err
	}
	status := &VolumeStatus{
		UUID: volume.UUID, FormatVersion: volume.FormatVersion, Members: []Member{},
		TotalBytes: usage.TotalBlocks * disk.BlockSize, UsedBytes: usage.UsedBlocks * disk.BlockSize,
	}
	if status.PendingWork, err = fsck.CountPendingWork(ctx, client); err != nil {
		return nil, err
	}
	snapshots, err := snapshot.List(ctx, client)
	if err != nil {
		return nil, err
	}
	status.SnapshotCount, status.SnapshotBytes = len(snapshots), usage.HeldBlocks*disk.BlockSize
	counters, err := quota.ReadVolumeCounters(ctx, client)
	if err != nil {
		return nil, err
	}
	status.PreallocatedBytes = uint64(max(counters.UnwrittenBlocks, 0)) * disk.BlockSize
	status.RetainedBytes = usage.RetainedBlocks * disk.BlockSize
	if status.Retainers, err = listRetainers(ctx, client, volume); err != nil {
		return nil, err
	}
	members, err := membership.ListMembers(ctx, client)
	for _, member := range members {
		status.Members = append(status.Members, describeMember(member))
	}
	return status, err
}

func describeMember(member membership.Member) Member {
	state := "fencing"
	if member.IsAlive {
		state = "alive"
	} else if member.IsSilent {
		state = "silent"
	} else if member.FenceError != "" {
		state = "fence-failed"
	}
	return Member{member.NodeName, member.Incarnation, state, member.Lease, member.FenceError, member.Version}
}

func (s *VolumeStatus) countFiles(ctx context.Context, client *kv.Client) error {
	directoryCount, err := countKeys(ctx, client, meta.ClassDirectoryTime)
	if err != nil {
		return err
	}
	usage, err := quota.ReadUsage(ctx, client)
	inodeCount := usage.Counters[meta.Account{}].Inodes
	if err == nil && !usage.IsComplete {
		inodeCount, err = countKeys(ctx, client, meta.ClassInode)
	}
	if err == nil {
		s.DirectoryCount, s.FileCount = &directoryCount, new(max(inodeCount-directoryCount, 0))
	}
	return err
}

// countKeys scans, because one count of a whole class can outlast the timeout of a request.
func countKeys(ctx context.Context, client *kv.Client, class meta.Class) (int64, error) {
	var keyCount atomic.Int64
	err := records.Scan(ctx, client, kv.Query{Span: kv.Prefix(class.Key()), KeysOnly: true}, func(pairs []kv.Pair) error {
		keyCount.Add(int64(len(pairs)))
		return nil
	})
	return keyCount.Load(), err
}
