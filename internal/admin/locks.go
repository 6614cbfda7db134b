package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// Lock is something that a member holds or waits for on an inode.
type Lock struct {
	// Kind is inode for the locks that keep caches coherent, children for such a lock on all inodes in
	// the parent directory, pin for a file that is open, flock, fcntl, execution for a running program, or
	// delegation for a member that keeps its flock and fcntl locks in memory.
	Kind string `json:"kind"`
	// Mode is shared or exclusive. It is empty for a pin, a delegation, and for a wait for the inode lock.
	Mode      string `json:"mode,omitempty"`
	IsWaiting bool   `json:"waiting"`
	// IsRecalled means that another member has asked for this inode lock.
	IsRecalled bool   `json:"recalled"`
	Holder     Member `json:"holder"`
	// PID is in the holder's PID namespace. Start and End are the first and last byte.
	PID   uint32 `json:"pid,omitempty"`
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// FileLocks lists the locks of an inode: the held ones, then the waiters in queue order. The
// locks of revoked incarnations are left out.
type FileLocks struct {
	Path  string `json:"path"`
	Inode uint64 `json:"inode"`
	// IsSharedAppend means that members append without any inode lock.
	IsSharedAppend bool   `json:"shared_append"`
	Locks          []Lock `json:"locks"`
}

// ReadLocks returns the locks of the inode at a path from the root of the volume.
func ReadLocks(ctx context.Context, client *kv.Client, volumePath string) (*FileLocks, error) {
	number, err := resolvePath(ctx, client, volumePath)
	if err != nil {
		return nil, err
	}
	snapshot, err := client.ReadAlone(ctx, kv.Get(meta.ClassInode.Key(number)), kv.List(meta.ClassLock.Key(number)),
		kv.List(meta.ClassPin.Key(number)), kv.List(meta.ClassAdvisory.Key(number)), kv.List(meta.ClassAdvisoryWait.Key(number)),
		kv.List(meta.ClassLock.Key(meta.GetTimeLease(number))))
	if err != nil {
		return nil, err
	}
	inode, err := decodeExistingInode(snapshot.Results[0].GetFirst(), volumePath)
	if err != nil {
		return nil, err
	}
	lockNumbers := map[string]uint64{"inode": number, "children": meta.GetChildrenLock(inode.Parent), "times": meta.GetTimeLease(number)}
	if inode.IsCoverable() {
		children, err := client.Read(ctx, kv.List(meta.ClassLock.Key(lockNumbers["children"])))
		if err != nil {
			return nil, err
		}
		snapshot.Results[1].Pairs = append(snapshot.Results[1].Pairs, children.Results[0].Pairs...)
	}
	locks, err := decodeLocks(inode, snapshot.Results[1:])
	if err != nil {
		return nil, err
	}
	members, err := membership.ListMembers(ctx, client)
	if err != nil {
		return nil, err
	}
	result := &FileLocks{Path: volumePath, Inode: number, IsSharedAppend: inode.SharedAppend, Locks: []Lock{}}
	for _, lock := range locks {
		index := slices.IndexFunc(members, func(member membership.Member) bool { return member.Incarnation == lock.Holder.Incarnation })
		if index < 0 {
			continue
		}
		if lock.Holder = describeMember(members[index]); lockNumbers[lock.Kind] != 0 && !lock.IsWaiting {
			recall, err := client.ReadKey(ctx, meta.ClassRecall.Key(lock.Holder.Incarnation, lockNumbers[lock.Kind]))
			if lock.IsRecalled = recall.Exists(); err != nil {
				return nil, err
			}
		}
		result.Locks = append(result.Locks, lock)
	}
	return result, nil
}

// decodeLocks sets only the Incarnation of each Holder.
func decodeLocks(inode *meta.Inode, results []kv.Result) ([]Lock, error) {
	held := []Lock{{Kind: "inode", Mode: "exclusive", Holder: Member{Incarnation: inode.Writer}}}
	var waiting []Lock
	pairs := slices.Concat(results[0].Pairs, results[1].Pairs, results[2].Pairs, results[3].Pairs, results[4].Pairs)
	slices.SortStableFunc(pairs, func(x, y kv.Pair) int { return cmp.Compare(x.CreateRevision, y.CreateRevision) })
	for _, pair := range pairs {
		kind := "inode"
		if number := meta.GetKeyNumber(pair.Key, 0); number == meta.GetTimeLease(inode.Number) {
			kind = "times"
		} else if number != inode.Number {
			kind = "children"
		}
		switch class, second := meta.Class(pair.Key[:1]), meta.GetKeyNumber(pair.Key, 1); {
		case class == meta.ClassLock && second == meta.LockShared:
			held = append(held, Lock{Kind: kind, Mode: "shared", Holder: Member{Incarnation: meta.GetKeyNumber(pair.Key, 2)}})
		case class == meta.ClassLock:
			waiting = append(waiting, Lock{Kind: kind, IsWaiting: true, Holder: Member{Incarnation: meta.GetKeyNumber(pair.Key, 2)}})
		case class == meta.ClassPin:
			held = append(held, Lock{Kind: "pin", Holder: Member{Incarnation: second}})
		default:
			advisoryLocks, err := meta.DecodeAdvisoryLocks(pair)
			if err != nil {
				return nil, err
			}
			if advisoryLocks.IsDelegation() {
				held = append(held, Lock{Kind: "delegation", Holder: Member{Incarnation: second}})
				continue
			}
			for _, advisory := range advisoryLocks {
				if lock := describeAdvisoryLock(advisory, second); class == meta.ClassAdvisory {
					held = append(held, lock)
				} else {
					lock.IsWaiting = true
					waiting = append(waiting, lock)
				}
			}
		}
	}
	return append(held, waiting...), nil
}

func describeAdvisoryLock(advisory meta.AdvisoryLock, incarnation uint64) Lock {
	lock := Lock{Kind: "fcntl", Mode: "shared", Holder: Member{Incarnation: incarnation}, PID: advisory.PID, Start: advisory.Start, End: advisory.End}
	if advisory.IsExecution() {
		return Lock{Kind: "execution", Mode: lock.Mode, Holder: lock.Holder}
	} else if advisory.IsFlock {
		lock.Kind = "flock"
	}
	if advisory.IsExclusive {
		lock.Mode = "exclusive"
	}
	return lock
}
