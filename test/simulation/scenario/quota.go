package scenario

import (
	"context"
	"maps"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
)

// groupCount is the number of groups between which changes of the mode move inodes.
const groupCount = 3

// setQuota gives half of the runs a limit that is never reached, so that their writes and creates need credits.
// They also start without counters.
func (s *simulation) setQuota(client *kv.Client) {
	if s.clientCount%2 == 0 {
		return
	}
	var operation kv.Operation
	quota.PlanRecount(&operation)
	operation.Put(meta.ClassLimits.Key(), nil)
	operation.Put(meta.Account{Kind: meta.AccountGroup}.GetKey(meta.ClassLimits), meta.Limits{Bytes: 1 << 40, Inodes: 1 << 20}.Encode())
	_, err := client.Apply(context.Background(), &operation)
	s.requireNoError(err, "set a quota")
}

// checkUsage compares the usage of each account with its inodes. It requires an idle cluster.
func (s *simulation) checkUsage(client *kv.Client) {
	expected, actual := map[meta.Account]meta.AccountUsage{}, map[meta.Account]meta.AccountUsage{}
	for _, pair := range s.listKeys(meta.ClassInode) {
		inode, err := meta.DecodeInode(decodePair(pair))
		s.requireNoError(err, "decode an inode")
		for _, account := range inode.GetOwner().ListAccounts() {
			expected[account] = expected[account].Add(inode.GetUsage())
		}
	}
	usage, err := quota.ReadUsage(context.Background(), client)
	s.requireNoError(err, "read the usage")
	for account, counter := range usage.Counters {
		if counter.AccountUsage != (meta.AccountUsage{}) {
			actual[account] = counter.AccountUsage
		}
	}
	if !usage.IsComplete || !maps.Equal(expected, actual) {
		s.failf("the usage is %+v, but the inodes add up to %+v", usage, expected)
	}
}
