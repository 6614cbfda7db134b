package lock_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// A sender takes an unknown revision of its broadcast key for an adopted one, and notifies all members.
func TestDelayedReleaseExtendsNoBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		member := v.Join(v.NewConfig(nil, nil))
		recallKey := meta.ClassRecall.Key(member.ID, meta.RootInode)
		broadcastKey := meta.Broadcast{Recipient: member.ID, Inode: meta.RootInode, Sender: member.ID, Kind: meta.RenameBroadcast}.GetKey()
		var operation kv.Operation
		operation.Put(recallKey, nil)
		operation.Put(broadcastKey, nil)
		revision, err := member.Committer.Commit(&operation)
		require.NoError(t, err)
		lock.NewManager(member).FollowRecalls(func(kv.Pair) {}, func() bool { return true })
		time.Sleep(5 * time.Second)
		snapshot, err := v.Client.Read(t.Context(), kv.Get(recallKey), kv.Get(broadcastKey))
		require.NoError(t, err)
		require.Greater(t, snapshot.Results[0].GetFirst().ModRevision, revision)
		require.Equal(t, revision, snapshot.Results[1].GetFirst().ModRevision)
	})
}
