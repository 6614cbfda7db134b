package meta

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/wait"
)

// ClassOfflineLock has the name of the running offline command, a newline and a random token, with that command's
// lease. The command rewrites it at each renewal.
const ClassOfflineLock Class = "B"

const (
	// OfflineLockTTL is the time to live of the lease of ClassOfflineLock.
	OfflineLockTTL = 5 * time.Second
	// RecoveryAdvice ends the message of each ErrStoreRestored that the recover command resolves.
	RecoveryAdvice = "stop every node, then run 'leasefs recover --checksums'"

	lockPollInterval = 200 * time.Millisecond
)

// Errors of a VolumeState.
var (
	// ErrStoreRestored reports a store that has lost changes. It would issue incarnation ids and inode numbers twice.
	ErrStoreRestored = errors.New("the key store was restored from a backup or has lost data")
	// ErrOfflineLocked reports the ClassOfflineLock key.
	ErrOfflineLocked = errors.New("an offline command has locked the volume")
)

// VolumeState has the records that decide whether a program that is no member may change a volume, at one revision.
// Each join and each such change is conditional on them. It is not safe for concurrent use.
type VolumeState struct {
	Volume         Volume
	VolumeRevision int64
	// Counter and Lock are the pairs of ClassIncarnation and ClassOfflineLock.
	Counter, Lock kv.Pair

	client          *kv.Client
	restoreRevision int64
}

// ReadVolumeState returns the current state, and the results of queries at the same revision.
func ReadVolumeState(ctx context.Context, client *kv.Client, queries ...kv.Query) (*VolumeState, []kv.Result, error) {
	restoreRevision, err := client.ReadRestoreRevision(ctx)
	if err != nil {
		return nil, nil, err
	}
	state := &VolumeState{client: client, restoreRevision: restoreRevision}
	results, err := state.reload(ctx, queries)
	return state, results, err
}

func (s *VolumeState) reload(ctx context.Context, queries []kv.Query) ([]kv.Result, error) {
	stateQueries := []kv.Query{kv.Get(ClassVolume.Key()), kv.Get(ClassIncarnation.Key()), kv.Get(ClassOfflineLock.Key())}
	snapshot, err := s.client.ReadAlone(ctx, append(stateQueries, queries...)...)
	if err != nil {
		return nil, err
	}
	volumePair := snapshot.Results[0].GetFirst()
	volume, err := DecodeVolume(volumePair)
	if err != nil {
		return nil, err
	}
	s.Volume, s.VolumeRevision, s.Counter, s.Lock = volume, volumePair.ModRevision, snapshot.Results[1].GetFirst(), snapshot.Results[2].GetFirst()
	return snapshot.Results[len(stateQueries):], nil
}

// WaitForUnlock updates the state until the lock of a dead offline command has expired. It returns
// ErrOfflineLocked as soon as a renewal shows that the command is running.
func (s *VolumeState) WaitForUnlock(ctx context.Context) error {
	for firstRevision := s.Lock.ModRevision; s.Lock.Exists(); {
		if s.Lock.ModRevision != firstRevision {
			return s.checkUnlocked()
		} else if err := wait.Sleep(ctx, lockPollInterval); err != nil {
			return errors.Join(s.checkUnlocked(), err)
		} else if _, err := s.reload(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *VolumeState) checkUnlocked() error {
	if !s.Lock.Exists() {
		return nil
	}
	command, _, _ := strings.Cut(string(s.Lock.Value), "\n")
	return fmt.Errorf("%w: wait for %q to finish", ErrOfflineLocked, "leasefs "+command)
}

// CheckRecovered returns ErrStoreRestored if the store records a restore from a backup after the last recovery.
func (s *VolumeState) CheckRecovered() error {
	return CheckRestoreRevision(s.restoreRevision, s.VolumeRevision)
}

// CheckRestoreRevision is VolumeState.CheckRecovered for the revisions of the store's restore key and of the volume record.
func CheckRestoreRevision(restoreRevision, volumeRevision int64) error {
	if restoreRevision > volumeRevision {
		return fmt.Errorf("%w: it records a restore at revision %d; %s", ErrStoreRestored, restoreRevision, RecoveryAdvice)
	}
	return nil
}

// CheckWritable fails unless nodes may join the volume and commands may change it.
func (s *VolumeState) CheckWritable() error {
	if err := s.Volume.CheckComplete(); err != nil {
		return err
	} else if err := s.CheckRecovered(); err != nil {
		return err
	}
	return s.checkUnlocked()
}

// WaitUntilWritable is CheckWritable with WaitForUnlock.
func (s *VolumeState) WaitUntilWritable(ctx context.Context) error {
	if err := s.CheckWritable(); !errors.Is(err, ErrOfflineLocked) {
		return err
	} else if err := s.WaitForUnlock(ctx); err != nil {
		return err
	}
	return s.CheckWritable()
}

// RequireUnchanged adds the conditions under which the result of CheckWritable still holds.
func (s *VolumeState) RequireUnchanged(operation *kv.Operation) {
	operation.RequireRevision(ClassVolume.Key(), s.VolumeRevision)
	operation.RequireRevision(ClassOfflineLock.Key(), 0)
}

// Commit applies operation if the volume is writable and the state is current. operation must leave room for three
// conditions and one write. After kv.ErrConflict, which a retry can also cause, the state is current again.
func (s *VolumeState) Commit(ctx context.Context, operation *kv.Operation) (int64, error) {
	if err := s.WaitUntilWritable(ctx); err != nil {
		return 0, err
	}
	return s.CommitUnlessLocked(ctx, operation)
}

// CommitUnlessLocked is Commit for an operation that is also valid on a volume that is incomplete or not recovered.
// It rewrites the counter, which ends an offline command whose lock has expired.
func (s *VolumeState) CommitUnlessLocked(ctx context.Context, operation *kv.Operation) (int64, error) {
	key := ClassIncarnation.Key()
	s.RequireUnchanged(operation)
	operation.RequireRevision(key, s.Counter.ModRevision)
	operation.Put(key, s.Counter.Value)
	revision, err := s.client.Apply(ctx, operation)
	if err == nil {
		s.Counter.ModRevision = revision
	} else if errors.Is(err, kv.ErrConflict) {
		if _, err := s.reload(ctx, nil); err != nil {
			return 0, err
		}
	}
	return revision, err
}
