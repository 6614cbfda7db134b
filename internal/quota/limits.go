package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// SetLimits applies update to the limits of account. It returns after the time in which nodes read them.
func SetLimits(ctx context.Context, client *kv.Client, account meta.Account, update func(*meta.Limits)) error {
	state, _, err := meta.ReadVolumeState(ctx, client)
	if err != nil {
		return err
	} else if version := state.Volume.FormatVersion; version < meta.FormatVersion {
		return fmt.Errorf("the volume has format version %d, whose nodes may ignore quotas; mount it with this version first", version)
	}
	for key := account.GetKey(meta.ClassLimits); ; {
		snapshot, err := client.Read(ctx, kv.Get(key))
		if err != nil {
			return err
		}
		limits := decodeLimits(snapshot.Results[0])[account]
		var operation kv.Operation
		operation.RequireRevision(key, snapshot.Results[0].GetFirst().ModRevision)
		operation.Put(meta.ClassLimits.Key(), nil)
		if update(&limits); limits == (meta.Limits{}) {
			operation.Delete(key)
		} else {
			operation.Put(key, limits.Encode())
		}
		if _, err := state.Commit(ctx, &operation); err == nil {
			return wait.Sleep(ctx, 2*pollInterval)
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

func decodeLimits(result kv.Result) map[meta.Account]meta.Limits {
	byAccount := map[meta.Account]meta.Limits{}
	for _, pair := range result.Pairs {
		if account, limits, _ := meta.DecodeLimits(pair); limits != (meta.Limits{}) {
			byAccount[account] = limits
		}
	}
	return byAccount
}

func readLimits(ctx context.Context, client *kv.Client) (map[meta.Account]meta.Limits, error) {
	snapshot, err := client.ReadAlone(ctx, kv.List(meta.ClassLimits.Key()))
	if err != nil {
		return nil, err
	}
	return decodeLimits(snapshot.Results[0]), nil
}

// AccountReport is the usage and the limits of a user or group. A limit of 0 means none.
type AccountReport struct {
	ID         uint32 `json:"id"`
	Bytes      int64  `json:"bytes"`
	ByteLimit  int64  `json:"byte_limit"`
	Inodes     int64  `json:"inodes"`
	InodeLimit int64  `json:"inode_limit"`
	// UnlinkedBytes is the part of Bytes in unlinked files that are open or not yet reclaimed.
	UnlinkedBytes int64 `json:"unlinked_bytes"`
}

// Report lists the accounts that have an inode or a limit, in descending order of bytes.
type Report struct {
	Users  []AccountReport `json:"users"`
	Groups []AccountReport `json:"groups"`
	// IsComplete is Usage.IsComplete.
	IsComplete bool `json:"complete"`
}

// ReadReport returns the current Report.
func ReadReport(ctx context.Context, client *kv.Client) (Report, error) {
	if _, _, err := meta.ReadVolume(ctx, client); err != nil {
		return Report{}, err
	}
	usage, err := ReadUsage(ctx, client)
	if err != nil {
		return Report{}, err
	}
	limits, err := readLimits(ctx, client)
	if err != nil {
		return Report{}, err
	}
	accounts := slices.AppendSeq(slices.Collect(maps.Keys(limits)), maps.Keys(usage.Counters))
	slices.SortFunc(accounts, func(x, y meta.Account) int {
		return cmp.Or(cmp.Compare(x.Kind, y.Kind), cmp.Compare(usage.Counters[y].Blocks, usage.Counters[x].Blocks), cmp.Compare(x.ID, y.ID))
	})
	rows := map[meta.AccountKind][]AccountReport{meta.AccountUser: {}, meta.AccountGroup: {}}
	for _, account := range slices.Compact(accounts) {
		if used, limit := usage.Counters[account], limits[account]; used.Inodes != 0 || limit != (meta.Limits{}) {
			rows[account.Kind] = append(rows[account.Kind],
				AccountReport{account.ID, used.Blocks * disk.BlockSize, limit.Bytes, used.Inodes, limit.Inodes, used.OrphanBlocks * disk.BlockSize})
		}
	}
	return Report{rows[meta.AccountUser], rows[meta.AccountGroup], usage.IsComplete}, nil
}
