package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/migrate"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// predecessorTimeout is long enough for the lease of a crashed predecessor to expire.
	predecessorTimeout = 3 * leaseTTL
	// maxIssueBackoff is long enough for hundreds of nodes to get their ids one after another.
	maxIssueBackoff = 4 * time.Second
)

// Member is a member record and whether its lease is unexpired. Only the deletion of the alive key is final.
type Member struct {
	meta.Member
	IsAlive bool
	// IsSilent means that it is not alive, but continues as a member if it returns before another node needs what it holds.
	IsSilent bool

	alive, silence kv.Pair
}

// ListMembers returns the members that are not yet recorded as fenced, oldest first.
func ListMembers(ctx context.Context, client *kv.Client) ([]Member, error) {
	members, err := readMembers(ctx, client)
	if err != nil {
		return nil, err
	}
	return members, markExpiredMembers(ctx, client, members)
}

// readMembers returns all members, or the one with id. IsAlive is the presence of the alive key.
func readMembers(ctx context.Context, client *kv.Client, id ...uint64) ([]Member, error) {
	snapshot, err := client.ReadAlone(ctx, kv.List(meta.ClassMember.Key(id...)), kv.List(meta.ClassAlive.Key(id...)), kv.List(meta.ClassSilence.Key(id...)))
	if err != nil {
		return nil, err
	}
	return decodeMembers(snapshot.Results[0].Pairs, snapshot.Results[1].Pairs, snapshot.Results[2].Pairs)
}

// readMemberPage is readMembers for at most limit members with ids from firstID until before endID. nextID continues the listing.
func readMemberPage(ctx context.Context, client *kv.Client, firstID, endID uint64, limit int) (members []Member, nextID uint64, err error) {
	var queries []kv.Query
	for _, class := range []meta.Class{meta.ClassMember, meta.ClassAlive, meta.ClassSilence} {
		queries = append(queries, kv.Query{Span: kv.Span{Start: class.Key(firstID), End: class.Key(endID)}, Limit: limit})
	}
	snapshot, err := client.ReadAlone(ctx, queries...)
	if err != nil {
		return nil, 0, err
	}
	nextID = endID
	for _, result := range snapshot.Results {
		if result.More {
			nextID = min(nextID, meta.GetKeyNumber(result.Pairs[len(result.Pairs)-1].Key, 0)+1)
		}
	}
	members, err = decodeMembers(snapshot.Results[0].Pairs, snapshot.Results[1].Pairs, snapshot.Results[2].Pairs)
	return slices.DeleteFunc(members, func(member Member) bool { return member.Incarnation >= nextID }), nextID, err
}

func decodeMembers(memberPairs, alivePairs, silencePairs []kv.Pair) ([]Member, error) {
	aliveByID := map[uint64]kv.Pair{}
	for _, pair := range alivePairs {
		aliveByID[meta.GetKeyNumber(pair.Key, 0)] = pair
	}
	silences := map[uint64]kv.Pair{}
	for _, pair := range silencePairs {
		silences[meta.GetKeyNumber(pair.Key, 0)] = pair
	}
	var members []Member
	for _, pair := range memberPairs {
		record, err := meta.DecodeMember(pair)
		if err != nil {
			return nil, err
		}
		alive := aliveByID[record.Incarnation]
		members = append(members, Member{Member: record, IsAlive: alive.Exists(), alive: alive, silence: silences[record.Incarnation]})
	}
	return members, nil
}

// Join makes the node a member of the volume. It fails if the node and a member cannot fence each
// other, if a member runs an older release, if an offline command runs, or if the store was restored or now holds another volume.
func Join(ctx context.Context, config Config, volume meta.Volume) (*Incarnation, error) {
	peers, err := readMembers(ctx, config.Client)
	if err != nil {
		return nil, err
	}
	config.Client.NoteMemberCount(int64(len(peers)))
	// This read follows that of the peers, so if it finds an older format, all of them use it.
	current, err := readVolume(ctx, config.Client, volume)
	if err != nil {
		return nil, err
	}
	if err := waitForPredecessors(ctx, config, volume, peers, current.Volume.FormatVersion); err != nil {
		return nil, err
	}
	if err := waitForPendingFences(ctx, config); err != nil {
		return nil, err
	}
	if err := checkLivePeer(ctx, config, peers); err != nil {
		return nil, err
	}
	retentions, err := ListRetentions(ctx, config.Client)
	if err != nil {
		return nil, err
	}
	unfencedPeers := slices.DeleteFunc(slices.Clone(peers), func(peer Member) bool { // See waitForPredecessors.
		return current.Volume.FormatVersion < meta.FormatVersion || checkPeer(config, peer) != nil
	})
	id, err := issueID(ctx, config.Client, volume, findSlotUsers(config, volume, unfencedPeers, retentions))
	if err != nil {
		return nil, err
	}
	if config.NoteIncarnation != nil {
		config.NoteIncarnation(id)
	}
	incarnation := &Incarnation{Config: config, ID: id, volume: volume}
	if incarnation.Writer, err = attachToDisk(ctx, config, id); err != nil {
		return nil, fmt.Errorf("attach to the disk: %w", err)
	}
	if err := incarnation.register(ctx); err != nil {
		if config.NoteAbandonedLease != nil && incarnation.leases.joinLease != 0 {
			config.NoteAbandonedLease(incarnation.leases.joinLease)
		}
		return nil, errors.Join(err, incarnation.Writer.Close())
	}
	if incarnation.start(); config.ReadDiskBytes != nil {
		incarnation.Repeat("report the disk size", HeartbeatInterval, incarnation.reportDiskSize)
	}
	// Of two nodes that join concurrently, at least one sees the other here, before its first write.
	if err := incarnation.checkNewPeers(ctx, peers); err != nil {
		return nil, errors.Join(err, incarnation.Close(ctx))
	}
	if config.addStripeLabels != nil {
		if err := config.addStripeLabels(ctx, config.Client, incarnation.Writer); err != nil {
			return nil, errors.Join(err, incarnation.Close(ctx))
		}
	}
	// The attach is the proof that an earlier process of this host has ended.
	if _, err := releaseSelected(ctx, config.Client, retentions, config.hasEnded); err != nil {
		return nil, errors.Join(err, incarnation.Close(ctx))
	}
	slog.Info("joined the volume", "node", config.NodeName, "incarnation", id)
	return incarnation, nil
}

// waitForPredecessors fences every member that has this node's fence identity, once its lease has
// expired, because attaching would restore its access to the disk. If formatVersion is an older
// one, it treats all members so.
func waitForPredecessors(ctx context.Context, config Config, volume meta.Volume, members []Member, formatVersion uint32) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range members {
		group.Go(func() error {
			err := checkPeer(config, member)
			if err == nil && formatVersion < meta.FormatVersion {
				err = wrapPeerError(member, ErrOlderMember)
			} else if !errors.Is(err, fence.ErrIdentityInUse) {
				return err
			}
			for deadline := config.Now() + predecessorTimeout; config.Now() < deadline; {
				isAlive, err := ReadIsAlive(ctx, config.Client, member.Incarnation)
				if err != nil {
					return err
				} else if !isAlive {
					return fencePredecessor(ctx, config, volume, member)
				} else if err := wait.Sleep(ctx, HeartbeatInterval); err != nil {
					return err
				}
			}
			return err
		})
	}
	return group.Wait()
}

// fencePredecessor fences member only if the disk belongs to this store. A dead member of an outdated copy can have the
// fence identity of a running node of the recovered store.
func fencePredecessor(ctx context.Context, config Config, volume meta.Volume, member Member) error {
	checkContext, cancel := context.WithTimeout(ctx, predecessorTimeout)
	defer cancel()
	if err := CheckNotRestored(checkContext, config.Client, config.Disk, volume); err != nil {
		return fmt.Errorf("check the key store before the fence of node %q: %w", member.NodeName, err)
	}
	return FenceMember(ctx, config, member.Member)
}

func checkPeer(config Config, member Member) error {
	if member.Incarnation == config.Predecessor {
		return nil
	} else if err := config.Fence.CheckPeer(member.FenceIdentity); err != nil {
		return wrapPeerError(member, err)
	}
	return nil
}

func wrapPeerError(member Member, err error) error {
	return fmt.Errorf("cannot share the volume with node %q (incarnation %d): %w", member.NodeName, member.Incarnation, err)
}

func (i *Incarnation) checkNewPeers(ctx context.Context, checked []Member) error {
	isChecked := map[uint64]bool{}
	for _, member := range checked {
		isChecked[member.Incarnation] = true
	}
	members, err := readMembers(ctx, i.Client)
	if err != nil {
		return err
	}
	members = slices.DeleteFunc(members, func(member Member) bool { return member.Incarnation == i.ID })
	if err := i.checkSlotUnshared(ctx, members); err != nil {
		return err
	}
	members = slices.DeleteFunc(members, func(member Member) bool { return isChecked[member.Incarnation] })
	for _, member := range members {
		if err := checkPeer(i.Config, member); err != nil {
			return err
		}
	}
	return checkLivePeer(ctx, i.Config, members)
}

// issueID returns an id that no other caller gets. A lost reply only skips an id.
func issueID(ctx context.Context, client *kv.Client, volume meta.Volume, slots slotUsers) (uint64, error) {
	key := meta.ClassIncarnation.Key()
	for backoff := time.Millisecond; ; {
		start := time.Now()
		state, err := readVolume(ctx, client, volume)
		if err != nil {
			return 0, err
		}
		lastID, err := meta.DecodeCounter(state.Counter.Value)
		if err != nil {
			return 0, err
		}
		id, err := slots.selectID(lastID)
		if err != nil {
			return 0, err
		}
		var operation kv.Operation
		state.RequireUnchanged(&operation)
		operation.RequireRevision(key, state.Counter.ModRevision)
		operation.Put(key, meta.EncodeCounter(id, state.Volume.FormatVersion))
		if _, err := client.Apply(ctx, &operation); !errors.Is(err, kv.ErrConflict) {
			return id, err
		}
		// Only one of the attempts that overlap succeeds, so the backoff follows their duration.
		backoff = min(2*max(backoff, time.Since(start)), maxIssueBackoff)
		if err := wait.Sleep(ctx, rand.N(backoff)); err != nil {
			return 0, err
		}
	}
}

// register follows the attach, before which a fence agent may deny reads of the disk.
func (i *Incarnation) register(ctx context.Context) error {
	if err := CheckNotRestored(ctx, i.Client, i.Disk, i.volume); err != nil {
		return err
	}
	for tried := new(meta.VolumeState); ; {
		state, err := readVolume(ctx, i.Client, i.volume)
		switch {
		case err != nil:
			return err
		case state.VolumeRevision != tried.VolumeRevision || state.Counter.ModRevision != tried.Counter.ModRevision:
			tried = state // A concurrent upgrade, grow or offline command only causes another attempt.
		case state.Volume.FormatVersion < meta.FormatVersion:
			return fmt.Errorf("cannot share the volume with a node that has just joined: %w", ErrOlderMember)
		default:
			return kv.ErrConflict
		}
		err = migrate.ConvertKeys(ctx, i.Client, state.Volume, func(ctx context.Context, operation *kv.Operation) error {
			state.RequireUnchanged(operation)
			operation.RequireEmpty(kv.Prefix(meta.ClassMember.Key()))
			_, err := i.Client.Apply(ctx, operation)
			return err
		})
		if err == nil {
			err = i.commitJoin(ctx, state)
		}
		if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

// refreshJoinLease grants or renews the first lease. No heartbeat runs yet, so it follows every wait of the join.
func (i *Incarnation) refreshJoinLease(ctx context.Context) error {
	if i.leases.joinLease != 0 {
		return i.Client.RenewLease(ctx, i.leases.joinLease)
	}
	i.leases.term = i.Client.GetTerm()
	lease, err := i.Client.GrantLease(ctx, longLeaseTTL)
	if err == nil {
		i.leases.joinLease = lease
		i.leases.set(lease)
	}
	return err
}

// commitJoin writes the member's keys. A late duplicate of its transaction cannot revive a revoked
// member: the tombstone key stops it until its lease is revoked.
func (i *Incarnation) commitJoin(ctx context.Context, state *meta.VolumeState) error {
	if err := i.checkDiskSize(state.Volume); err != nil {
		return err
	} else if err := i.refreshJoinLease(ctx); err != nil {
		return err
	}
	memberKey := meta.ClassMember.Key(i.ID)
	var operation kv.Operation
	state.RequireUnchanged(&operation)
	operation.RequireRevision(memberKey, 0)
	operation.RequireRevision(meta.ClassTombstone.Key(i.ID), 0)
	if err := migrate.PlanUpgrade(&operation, state); err != nil {
		return err
	}
	i.putMemberKeys(&operation, i.leases.joinLease, i.getInitialAliveValue())
	operation.Put(meta.ClassHorizon.Key(i.ID), meta.EncodeNumber(uint64(i.Client.GetRevision())))
	_, err := i.Client.Apply(ctx, &operation)
	if errors.Is(err, kv.ErrConflict) {
		if member, readErr := i.Client.ReadKey(ctx, memberKey); readErr != nil || member.Exists() {
			return readErr
		}
	}
	return err
}
