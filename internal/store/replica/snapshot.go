package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/raftlog"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// transferDirectory holds exports and incoming snapshots. It is emptied at startup.
	transferDirectory = "transfer"
	// transferTimeout allows for the export before a transfer and the installation after it.
	transferTimeout = peer.TransferTimeout
	// stallTimeout ends a transfer from a paused leader, which would block that of its successor.
	stallTimeout = 5 * time.Second
)

type snapshotState struct {
	// restoredIndex is the index of the last snapshot that Raft accepted.
	restoredIndex uint64
	// sentSnapshotIndex is a lower bound of the index of the last snapshot for each peer.
	sentSnapshotIndex map[uint64]uint64
	// snapshotStarts has the start of each running transfer, by its receiver.
	snapshotStarts map[uint64]time.Time
}

// raftStorage is the log that Raft reads, with a placeholder for the snapshot that startSnapshotTransfer exports.
type raftStorage struct {
	*catchup.Storage
	replica *Replica
}

// Snapshot requires the replica's mutex. If the end of a transfer precedes the follower's response, Raft probes at the index of the
// result. The log after that index is retained, whereas an older one would start another transfer.
func (storage raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	applied := storage.replica.applied
	return buildSnapshot(state.Metadata{Index: applied.Index, Term: applied.Term, Members: storage.replica.members}), nil
}

// getSnapshotAge returns the duration of the longest running transfer, or 0. The caller holds mutex.
func (replica *Replica) getSnapshotAge() (age time.Duration) {
	for _, start := range replica.snapshotStarts {
		age = max(age, time.Since(start))
	}
	return age
}

// withTransferDirectory calls use with a new empty directory and removes it afterwards.
func (replica *Replica) withTransferDirectory(use func(directory string) error) error {
	parent := filepath.Join(replica.config.State.Directory, transferDirectory)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(parent, "")
	if err != nil {
		return err
	}
	return errors.Join(use(directory), os.RemoveAll(directory))
}

// WriteArchive exports the applied state, calls begin with its metadata, and writes it to output. If the state is
// damaged, the replica stops, so that one with an intact state leads.
func (replica *Replica) WriteArchive(output io.Writer, begin func(state.Metadata) error) error {
	err := replica.withTransferDirectory(func(directory string) error {
		directory = filepath.Join(directory, "export")
		metadata, err := replica.Engine.Export(directory)
		if err == nil {
			err = begin(metadata)
		}
		if err != nil {
			return err
		}
		return state.WriteArchive(output, directory)
	})
	if errors.Is(err, state.ErrCorrupt) {
		replica.fail(fmt.Errorf("%w; empty the data directory to copy the state from the other replicas", err))
	}
	return err
}

// startSnapshotTransfer sends the current state in place of message. The caller holds mutex.
func (replica *Replica) startSnapshotTransfer(message *raftpb.Message, address string) {
	hello := replica.buildHello(peer.PurposeSnapshot, message.GetTo())
	if replica.sentSnapshotIndex == nil {
		replica.sentSnapshotIndex, replica.snapshotStarts = map[uint64]uint64{}, map[uint64]time.Time{}
	}
	start := time.Now()
	replica.sentSnapshotIndex[hello.To], replica.snapshotStarts[hello.To] = getSnapshotID(message.Snapshot).Index, start
	replica.workers.Go(func() {
		outcome := raft.SnapshotFinish
		if err := replica.sendSnapshot(message, address, hello); err != nil {
			outcome = raft.SnapshotFailure
			slog.Warn("snapshot transfer failed", "address", address, "error", err)
			time.Sleep(100 * time.Millisecond)
		} else {
			slog.Info("snapshot sent", "address", address, "duration", time.Since(start))
		}
		replica.driveRaft(func() {
			if replica.snapshotStarts[hello.To].Equal(start) {
				delete(replica.snapshotStarts, hello.To)
			}
			replica.raw.ReportSnapshot(hello.To, outcome)
		})
	})
}

func (replica *Replica) sendSnapshot(message *raftpb.Message, address string, hello peer.Hello) error {
	connection, err := peer.Dial(replica.ctx, address, replica.config.DialTLS, hello)
	if err != nil {
		return err
	}
	defer connection.Close()
	connection.Timeout = transferTimeout
	err = replica.WriteArchive(&pacedWriter{replica: replica, term: message.GetTerm(), connection: connection}, func(metadata state.Metadata) error {
		if metadata.Term > message.GetTerm() {
			return ErrNotLeader
		}
		message.Snapshot = buildSnapshot(metadata)
		return connection.WriteMessage(message)
	})
	if err := errors.Join(err, connection.Flush()); err != nil {
		return err
	}
	var installed bool
	return connection.ReadJSON(&installed)
}

// receiveSnapshot stores an archive and offers it to Raft. The snapshot's data is the path of its
// directory, which stays until the appender has installed it.
func (replica *Replica) receiveSnapshot(connection *peer.Connection) error {
	connection.Timeout = transferTimeout
	message, err := connection.ReadMessage()
	if err != nil {
		return err
	}
	if message.GetType() != raftpb.MsgSnap || message.Snapshot == nil {
		return fmt.Errorf("snapshot connection starts with %s, expected MsgSnap", message.GetType())
	}
	connection.Timeout = stallTimeout
	replica.receiveMutex.Lock()
	defer replica.receiveMutex.Unlock()
	return replica.withTransferDirectory(func(directory string) error {
		if err := state.ExtractArchive(connection, directory); err != nil {
			return err
		}
		if err := state.VerifyIndex(directory, getSnapshotID(message.Snapshot).Index); err != nil {
			return fmt.Errorf("verify the received snapshot: %w", err)
		}
		message.Snapshot.Data = []byte(directory)
		replica.driveRaft(func() { replica.stepPeerMessage(message) })
		for pending := true; pending; time.Sleep(tickInterval) {
			if !replica.driveRaft(func() { pending = replica.applied.Index < replica.restoredIndex }) {
				replica.appenderStopped.Wait()
				return nil
			}
		}
		return connection.WriteJSON(true)
	})
}

// installSnapshot runs on the appender. If it is interrupted between the engine and the log,
// loadStorage resets the log.
func (replica *Replica) installSnapshot(snapshot *raftpb.Snapshot, hardState raftlog.HardState) error {
	id := getSnapshotID(snapshot)
	if err := replica.Engine.Install(string(snapshot.Data), id.Index); err != nil {
		return err
	}
	if err := errors.Join(replica.resetLog(hardState, id), replica.storage.ApplySnapshot(snapshot)); err != nil {
		return err
	}
	replica.log.Release(id.Index)
	members := replica.Engine.GetMetadata().Members
	replica.driveRaft(func() {
		replica.setMembers(members)
		replica.advanceApplied(id)
		replica.lag.NoteSnapshot(wait.GetBootTime())
	})
	snapshotsReceived.Inc()
	slog.Info("snapshot installed", "index", id.Index)
	return nil
}

// transferLocks serializes incoming snapshots, and keeps their files until the appender has stopped.
type transferLocks struct {
	receiveMutex    sync.Mutex
	appenderStopped sync.WaitGroup
}
