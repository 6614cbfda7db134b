package check

import (
	"cmp"
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// section is a critical section. Its client provably held the lock from the return of lock to
// the call of lastUse, since a descriptor that has lost its lock must fail.
type section struct {
	lock, lastUse operation
}

// checkLocks checks that conflicting critical sections do not overlap, and that each one reads
// the value that the one before it wrote.
func checkLocks(operations []operation) *Violation {
	lastUses := map[uint64]operation{}
	for _, use := range selectSuccesses(operations, history.Read, history.Write) {
		lastUses[use.Section] = use
	}
	var sections []section
	for _, lock := range selectSuccesses(operations, history.LockShared, history.LockExclusive) {
		if use, isUsed := lastUses[lock.Section]; isUsed && lock.Return < use.Call {
			sections = append(sections, section{lock, use})
		}
	}
	slices.SortFunc(sections, func(a, b section) int { return cmp.Compare(a.lock.Return, b.lock.Return) })
	for index, first := range sections {
		for _, second := range sections[index+1:] {
			if second.lock.Return >= first.lastUse.Call {
				break
			}
			if first.lock.Action == history.LockExclusive || second.lock.Action == history.LockExclusive {
				return newViolation("two clients held conflicting locks", first.lock, second.lock, first.lastUse, second.lastUse)
			}
		}
	}

	// A publication that fails during the unlock may be reported only by the close.
	closeErrors := map[uint64]string{}
	for _, o := range selectOperations(operations, history.Close) {
		closeErrors[o.Section] = o.Error
	}
	operations = slices.Clone(operations)
	for index, o := range operations {
		if o.Action == history.Write {
			operations[index].Error = cmp.Or(o.Error, closeErrors[o.Section])
		}
	}
	return cmp.Or(checkRegister(operations), checkRefusals(operations))
}

// checkRefusals checks that a conflicting lock may have existed during each request that got EAGAIN.
func checkRefusals(operations []operation) *Violation {
	requests, releaseTimes := selectOperations(operations, history.LockShared, history.LockExclusive), findReleaseTimes(operations)
	for _, refused := range requests {
		if refused.Answer != "" && !slices.ContainsFunc(requests, func(other operation) bool {
			conflicts := other.Answer == "" && (other.Action == history.LockExclusive || refused.Action == history.LockExclusive)
			return conflicts && other.Call <= refused.Return && refused.Call <= releaseTimes[other.Section]
		}) {
			return newViolation("a lock was refused although no client held one in conflict", refused)
		}
	}
	return nil
}

// findReleaseTimes returns for each section a time by which its lock was free. A Write ends with an unlock or a
// close. If a section has neither, because its node or process failed, a later exclusive grant proves the release.
func findReleaseTimes(operations []operation) map[uint64]int64 {
	releaseTimes, grants := map[uint64]int64{}, selectSuccesses(operations, history.LockExclusive)
	for _, request := range selectOperations(operations, history.LockShared, history.LockExclusive) {
		releaseTimes[request.Section] = history.Never
		if index := slices.IndexFunc(grants, func(o operation) bool { return o.Answer == "" && o.Call > request.Return }); index >= 0 {
			releaseTimes[request.Section] = grants[index].Return
		}
	}
	for _, release := range selectSuccesses(operations, history.Write, history.Close) {
		releaseTimes[release.Section] = min(releaseTimes[release.Section], release.Return)
	}
	return releaseTimes
}
