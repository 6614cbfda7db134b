package records

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrVolumeInUse reports that an offline change lost its exclusive access.
var ErrVolumeInUse = errors.New("a node joined the volume or another command changed it; run the command again")

// Offline changes a volume that has no members. It is not safe for concurrent use.
//
// A node rewrites the incarnation counter before it joins. Every commit requires the counter's
// revision and rewrites it too, so none takes effect after a join, after a commit of another Offline,
// or twice. A retry therefore conflicts with its own first attempt; a random token tells that case apart.
type Offline struct {
	// LastIncarnation is the value that each commit stores in the counter. It must never be lowered.
	LastIncarnation uint64

	client   *kv.Client
	revision int64
}

// StartOffline fails if the volume has a member, alive or not yet fenced. A counter that does not
// decode counts as 0.
func StartOffline(ctx context.Context, client *kv.Client) (*Offline, error) {
	snapshot, err := client.ReadAlone(ctx, kv.Get(meta.ClassIncarnation.Key()), kv.List(meta.ClassMember.Key()))
	if err != nil {
		return nil, err
	}
	if members := snapshot.Results[1].Pairs; len(members) > 0 {
		member, _ := meta.DecodeMember(members[0]) // The name only improves the message.
		return nil, fmt.Errorf("the volume has %d members, such as node %q; unmount all nodes, and run 'leasefs fence' for those that are dead", len(members), member.NodeName)
	}
	counter := snapshot.Results[0].GetFirst()
	lastIncarnation, _ := meta.DecodeNumber(counter.Value)
	return &Offline{LastIncarnation: lastIncarnation, client: client, revision: counter.ModRevision}, nil
}

// Commit applies operation, which must leave room for two conditions and two writes. It aborts the
// creation of snapshots, because an offline change can free blocks at once.
func (o *Offline) Commit(ctx context.Context, operation *kv.Operation) error {
	if err := operation.CheckValues(meta.CheckRecord); err != nil {
		return err
	}
	token := rand.Text()
	operation.RequireRevision(meta.ClassIncarnation.Key(), o.revision)
	operation.RequireEmpty(kv.Prefix(meta.ClassMember.Key()))
	operation.Put(meta.ClassIncarnation.Key(), meta.EncodeNumber(o.LastIncarnation))
	operation.Put(meta.ClassCommitToken.Key(), []byte(token))
	operation.DeleteSpan(meta.ClassSnapshotCreator.GetSpan())
	revision, err := o.client.Apply(ctx, operation)
	if errors.Is(err, kv.ErrConflict) {
		revision, err = o.findCommit(ctx, token)
	}
	if err == nil {
		o.revision = revision
	}
	return err
}

// GetRevision returns the revision of the last commit.
func (o *Offline) GetRevision() int64 { return o.revision }

// findCommit returns the revision of the commit that stored token, or ErrVolumeInUse.
func (o *Offline) findCommit(ctx context.Context, token string) (revision int64, err error) {
	pair, err := o.client.ReadKey(ctx, meta.ClassCommitToken.Key())
	if err == nil && string(pair.Value) != token {
		err = ErrVolumeInUse
	}
	return pair.ModRevision, err
}
