package membership

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/outage"
)

const (
	// DiskOutageGrace is how long a member whose disk requests stall or fail keeps the locks that other members need.
	DiskOutageGrace = 2 * time.Minute
	// diskProbeTimeout is how long ProbeDisk waits.
	diskProbeTimeout = 2 * time.Second
	// refusalTimeout is how long a refused write counts as current. It covers the retries of a publication.
	refusalTimeout = 10 * time.Second
)

// writeTracked is Writer.Write for DiskOutage.
func (i *Incarnation) writeTracked(offset int64, segments [][]byte) error {
	start := i.Now()
	i.DiskOutage.BeginRequest(start)
	err := i.Writer.Write(offset, segments)
	i.DiskOutage.EndRequest(start, i.Now(), err != nil)
	if offset != WriteProbeOffset && isRefusedByDisk(err) {
		i.refusalDeadline.Store(int64(i.Now() + refusalTimeout))
	}
	return err
}

// isRefusedByDisk reports whether err is an error status of the disk, and not the failure of a connection to one of its servers.
// A SCSI target can report a full pool as EIO or EREMOTEIO.
func isRefusedByDisk(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EREMOTEIO)
}

func (i *Incarnation) writeProbeBlock() error {
	return i.writeTracked(WriteProbeOffset, [][]byte{make([]byte, disk.BlockSize)})
}

// ProbeDisk reports whether this member can write to the disk now.
func (i *Incarnation) ProbeDisk(ctx context.Context) (isWritable bool) {
	ctx, cancel := context.WithTimeout(ctx, diskProbeTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- i.writeProbeBlock() }()
	select {
	case err := <-result:
		return err == nil
	case <-ctx.Done():
		return false
	}
}

// IsInDiskOutageGrace reports whether this member's disk has an outage that has lasted less than DiskOutageGrace. The grace has no
// limit while the disk refuses data but accepts a probe, as a full thin pool does: this member then reaches the disk, so the fault is
// the disk's own, and the probes of the waiting members cannot detect it.
func (i *Incarnation) IsInDiskOutageGrace(ctx context.Context) bool {
	duration, isActive := i.DiskOutage.GetDuration(i.Now())
	if !isActive || duration < DiskOutageGrace {
		return isActive
	}
	return i.Now() < time.Duration(i.refusalDeadline.Load()) && i.ProbeDisk(ctx)
}

// IsWaitingForStorage reports whether a disk request or a heartbeat is over HeartbeatInterval late, or the disk is failing.
func (i *Incarnation) IsWaitingForStorage() bool {
	now := i.Now()
	_, hasOutage := i.DiskOutage.GetDuration(now)
	return hasOutage || i.DiskOutage.HasRequestBefore(now-HeartbeatInterval) || i.GetValidUntil() < now+ValidityWindow-2*HeartbeatInterval
}

// CheckDiskHealth returns an error while this member's disk requests stall, or fail for as long.
func (i *Incarnation) CheckDiskHealth() error {
	if duration, _ := i.DiskOutage.GetDuration(i.Now()); duration >= outage.StallTimeout {
		return fmt.Errorf("the node's disk requests have been stalled or failing for %s", duration.Round(time.Second))
	}
	return nil
}
