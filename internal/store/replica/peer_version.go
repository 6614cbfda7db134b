package replica

import (
	"slices"

	"github.com/leasefs/leasefs/internal/store/state"
)

// DoAllMembersCheckReadTerm reports whether each other member has connected with peer.Hello.ChecksReadTerm.
func (replica *Replica) DoAllMembersCheckReadTerm() bool {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	return !slices.ContainsFunc(replica.members, func(member state.Member) bool {
		return member.ID != replica.id && !replica.hellos[member.ID].ChecksReadTerm
	})
}
