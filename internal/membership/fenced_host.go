package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// attachToDisk attaches unless that would restore the disk access of another host, which has been fenced
// but may only be paused. The caller must have checked the members before, because a fence turns a member
// into a fenced host.
func attachToDisk(ctx context.Context, config Config, id uint64) (fence.Writer, error) {
	hosts, err := checkFencedHosts(ctx, config)
	if err != nil {
		return nil, err
	}
	writer, err := config.Fence.Attach(ctx, id)
	if err != nil {
		return nil, err
	}
	// Attach has proven that no earlier process of this host is left.
	if _, err := deleteFencedHosts(ctx, config.Client, hosts, config.isOwnHost); err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	return writer, nil
}

// CheckInitiators precedes an attach without a join. It fails if another host that is a member, or has been fenced, has
// an initiator name of this one.
func CheckInitiators(ctx context.Context, config Config) error {
	members, err := ListMembers(ctx, config.Client)
	if err != nil {
		return err
	}
	for _, member := range members {
		if err := checkPeer(config, member); errors.Is(err, fence.ErrSharedInitiator) {
			return err
		}
	}
	_, err = checkFencedHosts(ctx, config)
	return err
}

// checkFencedHosts returns the fenced hosts, or an error if one is another host with an initiator name of this one.
func checkFencedHosts(ctx context.Context, config Config) ([]meta.Member, error) {
	hosts, err := listFencedHosts(ctx, config.Client)
	checker, isChecker := config.Fence.(fence.FencedHostChecker)
	// Of any two fenced hosts, one has attached while the other was a member or was fenced.
	isChecker = isChecker && !slices.ContainsFunc(hosts, config.isOwnHost)
	for _, host := range hosts {
		err := checkPeer(config, Member{Member: host})
		if err == nil && isChecker {
			if err = checker.CheckFencedHost(host.FenceIdentity); err != nil && !errors.Is(err, fence.ErrSharedInitiator) {
				return nil, err
			}
		}
		if errors.Is(err, fence.ErrSharedInitiator) {
			return nil, fmt.Errorf("%w, or, if that host is off for good, run 'leasefs fence --force' for its node", err)
		}
	}
	return hosts, err
}

func (c Config) isOwnHost(host meta.Member) bool {
	return errors.Is(c.Fence.CheckPeer(host.FenceIdentity), fence.ErrIdentityInUse)
}

// ReleaseInitiators lets other hosts use the initiator names of a fenced node, which must be powered off
// or detached. It reports whether the store had any.
func ReleaseInitiators(ctx context.Context, client *kv.Client, nodeName string) (bool, error) {
	hosts, err := listFencedHosts(ctx, client)
	if err != nil {
		return false, err
	}
	return deleteFencedHosts(ctx, client, hosts, func(host meta.Member) bool { return host.NodeName == nodeName })
}

func listFencedHosts(ctx context.Context, client *kv.Client) ([]meta.Member, error) {
	snapshot, err := client.ReadAlone(ctx, kv.List(meta.ClassFencedHost.Key()))
	if err != nil {
		return nil, err
	}
	hosts := make([]meta.Member, len(snapshot.Results[0].Pairs))
	for index, pair := range snapshot.Results[0].Pairs {
		if hosts[index], err = meta.DecodeMember(pair); err != nil {
			return nil, err
		}
	}
	return hosts, nil
}

func deleteFencedHosts(ctx context.Context, client *kv.Client, hosts []meta.Member, isSelected func(meta.Member) bool) (hasDeleted bool, err error) {
	for _, host := range hosts {
		if err == nil && isSelected(host) {
			var operation kv.Operation
			operation.Delete(meta.ClassFencedHost.Key(host.Incarnation))
			_, err = client.Apply(ctx, &operation)
			hasDeleted = true
		}
	}
	return hasDeleted, err
}
