package check

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// phase is the state of one name of the Archives workload. It never decreases.
type phase int

const (
	absent phase = iota
	incomplete
	extracted
	protected
	removed
)

// phaseAfter has the result of each change.
var phaseAfter = map[history.Action]phase{
	history.Mkdir: extracted, history.Write: extracted, history.Chmod: protected, history.Unlink: removed, history.Rmdir: removed,
}

// checkArchives checks P1 to P3 for the names, sizes, times, modes and content of extracted files.
func checkArchives(operations []operation) *Violation {
	changes, reads, listings := map[string][]operation{}, map[string][]operation{}, map[string][]operation{}
	names := map[string]bool{}
	for _, o := range operations {
		switch _, isChange := phaseAfter[o.Action]; {
		case isChange:
			changes[o.Name], names[o.Name] = append(changes[o.Name], o), true
		case o.HasFailed():
		case o.Action == history.List:
			listings[o.Name] = append(listings[o.Name], o)
			for _, entry := range o.Entries {
				names[path.Join(o.Name, entry.Name)] = true
			}
		default:
			reads[o.Name], names[o.Name] = append(reads[o.Name], o), true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if violation := checkPhases(name, changes[name], slices.Concat(reads[name], listings[path.Dir(name)])); violation != nil {
			return violation
		}
	}
	return nil
}

// checkPhases checks that no read shows a phase before the call that starts it, or after any
// operation that proves a later phase has returned.
func checkPhases(name string, changes, reads []operation) *Violation {
	var proofs [removed + 1]*operation
	addProof := func(proven phase, o *operation) {
		if proofs[proven] == nil || o.Return < proofs[proven].Return {
			proofs[proven] = o
		}
	}
	var creation operation
	for index, change := range slices.Backward(changes) {
		if creation = change; !change.HasFailed() {
			addProof(phaseAfter[change.Action], &changes[index])
		}
	}
	latestPhases := make([]phase, len(reads))
	for index, read := range reads {
		started := absent
		for _, change := range changes {
			if change.Call <= read.Return {
				started = phaseAfter[change.Action]
			}
		}
		earliest, latest := findPhases(name, read, creation, started)
		if earliest > started {
			return newViolation(fmt.Sprintf("%q had a state that no call had set", name), append(changes, read)...)
		}
		if creation.HasFailed() {
			creation.Return = history.Never // No later write of this file shows the end of its buffer.
		}
		if isUnpublishedFor(creation, read) {
			earliest = min(earliest, incomplete)
		} else if read.Action == history.Read && earliest >= extracted && !slices.Equal(read.Runs, []history.Run{{Stamp: creation.Stamp, Length: creation.Length}}) {
			return newViolation("a file does not hold the data that was written to it", creation, read)
		}
		addProof(earliest, &reads[index])
		latestPhases[index] = latest
	}
	for index, read := range reads {
		for _, proof := range proofs[latestPhases[index]+1:] {
			if proof != nil && proof.Return < read.Call {
				return newViolation(fmt.Sprintf("a call returned an outdated state of %q", name), creation, *proof, read)
			}
		}
	}
	return nil
}

// findPhases returns the bounds of the phases in which name gives the result of read. started is the
// last phase whose change was called before read returned.
func findPhases(name string, read, creation operation, started phase) (earliest, latest phase) {
	isListed := slices.ContainsFunc(read.Entries, func(entry history.Entry) bool { return entry.Name == path.Base(name) })
	isWritten := read.Size == creation.Length && read.Stamp == creation.Stamp
	isMissing := read.Answer != "" || read.Action == history.List
	switch {
	case isListed:
		return incomplete, protected
	case isMissing && started == removed:
		return absent, removed
	case isMissing:
		return absent, absent
	case isWritten && read.Mode == history.ExtractedMode:
		return extracted, extracted
	case isWritten && read.Mode == history.ProtectedMode:
		return protected, protected
	}
	return incomplete, incomplete
}
