// Package replica runs one member of the store's Raft group: replication, the leader lease,
// snapshots, membership changes, and recovery from an empty or outdated data directory.
//
// Only the leader accepts proposals and linearizable reads. The caller forwards other requests.
package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/raftlog"
	"github.com/leasefs/leasefs/internal/store/state"
)

const (
	tickInterval = 20 * time.Millisecond
	// electionTicks makes a follower give up its leader 300 ms after the last message. See electionState.
	electionTicks   = 15
	maxMessageBytes = 1 << 20
	logDirectory    = "log"
)

var (
	// ErrLogRegressed ends Run when the leader knows of acknowledged entries that the log lacks.
	// A new Replica on the same directory then recovers as from an outdated disk.
	ErrLogRegressed = errors.New("the data directory lacks log entries that this replica acknowledged")
	errRemoved      = errors.New("this replica was removed from the cluster")
)

// Config describes one replica.
type Config struct {
	State state.Options
	Name  string
	// InitialCluster maps member names to peer addresses. It includes Name.
	InitialCluster map[string]string
	ClientAddress  string
	// ServerTLS must require client certificates. It is nil without TLS.
	ServerTLS *tls.Config
	// DialTLS is the configuration for connections to other replicas, or nil.
	DialTLS *tls.Config
	// CheckpointInterval is the longest time between two checkpoints of the state.
	CheckpointInterval time.Duration
	// RetainedLogBytes is how much of the log before the last checkpoint stays in memory for a
	// replica that is down. retainedDiskFactor times that may stay on disk. One that needs more gets a snapshot.
	RetainedLogBytes int
	// RuntimeDirectory holds the log high-water mark. It must be on tmpfs.
	RuntimeDirectory string
	// DistrustData treats the data directory as outdated. TrustData treats it as complete where the
	// log high-water mark cannot tell, as after a reboot.
	DistrustData, TrustData bool
	// AcceptDataLoss lets recovery proceed although most replicas have lost their data.
	AcceptDataLoss bool
}

func (config Config) getPeerAddress() string { return config.InitialCluster[config.Name] }

// Status is a replica's view of the cluster.
type Status struct {
	ClusterID, ID, Term, Leader uint64
	// LeaderPeerAddress is empty until the leader has connected.
	LeaderPeerAddress string
	// Serving means that this replica leads and has applied all entries of earlier terms.
	Serving bool
	// InheritingTerm is Term, or 0 if the previous leader has let its read leases expire and transferred its role.
	InheritingTerm uint64
	// Recovery says why the replica does not answer yet. It is empty once it does.
	Recovery string
	// Changed is closed when this Status is replaced.
	Changed chan struct{}
}

// Replica is one Raft member.
//
// mutex guards the RawNode and is never held during I/O. Whichever goroutine has an event (a
// proposal, a message, a tick, a finished write) steps the RawNode and sends the resulting
// messages, so there is no hand-off to a Raft goroutine. One goroutine at a time appends to the log and
// one applies; see storageQueue. Another executes the leader's entries while they
// are replicated, and another writes checkpoints. Lock order: receiveMutex, mutex, then a Sender's,
// the pacer's, coldQueue.mutex or identityFile.mutex.
type Replica struct {
	Engine *state.Engine

	config        Config
	parent        context.Context
	ctx           context.Context // ends with parent or at a fatal error
	fail          context.CancelCauseFunc
	workers       sync.WaitGroup
	log           *raftlog.Log
	highWaterMark *highWaterMark
	identityFile  *identityFile
	// The Snapshot of storage is a placeholder, which sendSnapshot replaces with a current export.
	storage       *catchup.Storage
	serveRequests func(net.Conn)

	status atomic.Pointer[Status]
	// leaseExpiry is the boot time in nanoseconds until which no other leader can be elected.
	leaseExpiry atomic.Int64
	// hasLostConnection is set when a connection to a peer fails, and cleared by runPeerChecker.
	hasLostConnection atomic.Bool

	// loggedState belongs to the goroutine that has claimed appendQueue.
	loggedState         raftlog.HardState
	checkpointRequests  chan struct{}
	uncheckpointedBytes atomic.Int64
	checkpointIndex     atomic.Uint64
	// membersIndex is that of the last applied membership change.
	membersIndex atomic.Uint64
	coldQueue    coldQueue
	transferLocks

	mutex     sync.Mutex
	raw       *raft.RawNode // nil until recovery has set floor
	id        uint64
	clusterID uint64
	leader    uint64
	hardState raftlog.HardState
	lastEntry entryID
	applied   entryID
	members   []state.Member
	// memberChange is the last membership change that this replica proposed.
	memberChange entryID
	// stableIndex is the last index written to the log.
	stableIndex uint64
	hellos      map[uint64]peer.Hello
	links       map[uint64]*peerLink
	unflushed   []*peer.Sender
	deferred    deferredAppends

	appendQueue, applyQueue storageQueue
	// isApplyDue makes a follower apply. It does so once per tick, while its caches are warm.
	isApplyDue       bool
	receivedOutcomes []entryOutcomes

	recoveryState
	electionState
	diskStallState
	quorumStallState
	successionState
	catchUpState
	retentionState
	transferState
	leaseState
	proposalState
	speculationState
	snapshotState
}

// entryID identifies a log entry.
type entryID struct{ Term, Index uint64 }

// isBefore reports whether a log that ends at id is less up to date than one that ends at other.
func (id entryID) isBefore(other entryID) bool {
	return id.Term < other.Term || id.Term == other.Term && id.Index < other.Index
}

// Open loads the data directory, which must exist. The caller must call Run, which closes it.
func Open(ctx context.Context, config Config) (*Replica, error) {
	identityFile, isDamaged, err := openIdentityFile(config.State.Directory)
	if err != nil {
		return nil, err
	}
	stampHash := readStampHash(config.State.Directory)
	if stampHash == 0 || config.DistrustData || isDamaged {
		stampHash = 0
		if err := removeStamp(config.State.Directory); err != nil {
			return nil, err
		}
	}
	if err := os.RemoveAll(filepath.Join(config.State.Directory, transferDirectory)); err != nil {
		return nil, err
	}
	engine, err := state.Open(config.State)
	if err != nil {
		return nil, err
	}
	replica := &Replica{
		Engine: engine, config: config, parent: ctx, identityFile: identityFile, checkpointRequests: make(chan struct{}, 1),
		hellos: map[uint64]peer.Hello{}, links: map[uint64]*peerLink{},
	}
	log, contents, err := raftlog.Open(filepath.Join(config.State.Directory, logDirectory), engine.GetMetadata().Index)
	if err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	replica.log, replica.hardState = log, contents.HardState
	if replica.highWaterMark, err = openHighWaterMark(config); err != nil {
		return nil, errors.Join(fmt.Errorf("--runtime-dir: %w", err), log.Close(), engine.Close())
	}
	if err = checkLogStart(contents.Entries, engine.GetMetadata().Index); err == nil {
		err = replica.assessData(stampHash, contents.Entries)
	}
	if err == nil {
		err = replica.loadStorage(contents.Entries)
	}
	if err != nil {
		return nil, errors.Join(err, replica.closeFiles())
	}
	replica.ctx, replica.fail = context.WithCancelCause(ctx)
	replica.recovery = "starting"
	replica.status.Store(&Status{Recovery: replica.recovery, Changed: make(chan struct{})})
	return replica, nil
}

// Run serves peers on listener until the context of Open ends or a fatal error occurs. It passes the connections with
// forwarded requests to serveRequests, which must not block.
func (replica *Replica) Run(listener net.Listener, serveRequests func(net.Conn)) error {
	replica.serveRequests = serveRequests
	replica.workers.Go(func() { replica.acceptPeers(listener) })
	err := replica.recoverIdentity()
	if err == nil {
		err = replica.startRaft()
	}
	if err != nil {
		replica.fail(err)
	}
	<-replica.ctx.Done()
	replica.mutex.Lock()
	replica.raw, replica.leader = nil, 0
	replica.resignLeadership()
	replica.publishStatus()
	replica.mutex.Unlock()
	err = listener.Close()
	replica.workers.Wait()
	if cause := context.Cause(replica.ctx); cause != context.Cause(replica.parent) { //nolint:errorlint // identity is intended
		err = errors.Join(err, cause)
	}
	if errors.Is(err, ErrLogRegressed) {
		err = errors.Join(err, removeStamp(replica.config.State.Directory))
	}
	if err = errors.Join(err, replica.closeFiles()); errors.Is(err, errMistakenBootstrap) && replica.Engine.GetRevision() == emptyRevision {
		err = errors.Join(err, replica.discardCluster())
	}
	return err
}

func (replica *Replica) closeFiles() error {
	return errors.Join(replica.log.Close(), replica.highWaterMark.close(), replica.Engine.Close())
}

func (replica *Replica) startRaft() error {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	replica.hardState.Commit = max(min(replica.hardState.Commit, replica.lastEntry.Index), replica.applied.Index)
	hardState := replica.hardState
	if err := replica.storage.SetHardState(&raftpb.HardState{Term: &hardState.Term, Vote: &hardState.Vote, Commit: &hardState.Commit}); err != nil {
		return err
	}
	raw, err := raft.NewRawNode(&raft.Config{
		ID: replica.id, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: raftStorage{replica.storage, replica}, Applied: replica.applied.Index,
		AsyncStorageWrites: true, MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: 4 * maxMessageBytes,
		MaxInflightMsgs: 256, MaxInflightBytes: 32 * maxMessageBytes, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true, Logger: newRaftLogger(),
	})
	if err != nil {
		return err
	}
	replica.raw, replica.voteEmbargo = raw, readBootTime()+voteEmbargoDuration
	replica.stableIndex = replica.lastEntry.Index
	replica.batches, replica.speculator = map[uint64]*batch{}, newMailbox[*batch]()
	replica.setMembers(replica.members)
	replica.publishStatus()
	replica.loggedState = hardState
	replica.appendQueue = storageQueue{process: replica.appendGroup, worker: newMailbox[[]*raftpb.Message]()}
	replica.applyQueue = storageQueue{process: replica.applyGroup, worker: newMailbox[[]*raftpb.Message]()}
	replica.appenderStopped.Add(1)
	replica.startWorker(func() error {
		defer replica.appenderStopped.Done()
		return replica.runQueueWorker(&replica.appendQueue)
	})
	replica.startWorker(func() error { return replica.runQueueWorker(&replica.applyQueue) })
	replica.startWorker(replica.runSpeculator)
	replica.startWorker(replica.runCheckpointer)
	replica.workers.Go(func() { replica.storage.LoadEntries(replica.ctx, replica.readLog) })
	replica.startWorker(replica.runPeerChecker)
	replica.startWorker(replica.runDelayMeter)
	replica.startWorker(func() error {
		ticker := time.NewTicker(tickInterval)
		defer ticker.Stop()
		for ; replica.ctx.Err() == nil; <-ticker.C {
			replica.driveRaft(func() {
				replica.countStalledTick()
				replica.countQuorumTick()
				replica.isApplyDue = true
				replica.tickRaft()
				replica.updateLease()
				replica.reconcileMembers()
				if replica.hasUnsavedMembers() {
					signalChannel(replica.checkpointRequests)
				}
				replica.finishRecovery()
			})
		}
		return nil
	})
	slog.Info("replica started", "name", replica.config.Name, "id", fmt.Sprintf("%x", replica.id), "applied_index", replica.applied.Index, "last_index", replica.lastEntry.Index)
	return nil
}

func (replica *Replica) startWorker(work func() error) {
	replica.workers.Go(func() {
		if err := work(); err != nil {
			replica.fail(err)
		}
	})
}

// GetStatus returns the current status without locking.
func (replica *Replica) GetStatus() *Status { return replica.status.Load() }

// GetProgress returns the commit index and the applied index.
func (replica *Replica) GetProgress() (commitIndex, appliedIndex uint64) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	return replica.hardState.Commit, replica.applied.Index
}

// publishStatus replaces the status if it has changed. The caller holds mutex.
func (replica *Replica) publishStatus() {
	previous := replica.status.Load()
	next := Status{
		ClusterID: replica.clusterID, ID: replica.id, Term: replica.hardState.Term, Leader: replica.leader,
		LeaderPeerAddress: replica.hellos[replica.leader].PeerAddress, Recovery: replica.recovery, Changed: previous.Changed,
		Serving: replica.isLeader() && replica.applied.Term == replica.hardState.Term,
	}
	if next.Term != replica.successorTerm {
		next.InheritingTerm = next.Term
	}
	if next == *previous {
		return
	}
	if next.Leader != previous.Leader {
		slog.Info("leader changed", "leader", fmt.Sprintf("%x", next.Leader), "term", next.Term)
		leaderChanges.Inc()
	}
	next.Changed = make(chan struct{})
	replica.status.Store(new(next))
	close(previous.Changed)
}

func (replica *Replica) isLeader() bool { return replica.leader != 0 && replica.leader == replica.id }
