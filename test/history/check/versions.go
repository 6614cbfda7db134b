package check

import (
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// version is one state that a file had on its only writer.
type version struct {
	runs []history.Run
	// change is the operation that produced the state.
	change operation
}

// lowerBound says that the file was at least at version index when proof returned.
type lowerBound struct {
	index int
	proof operation
}

// checkVersions checks P1 and P2 for a file with one writer. Each read and size is that of one
// state that the file had on the writer. That state is no older than the last fsync or close that
// returned before, nor than any that an earlier reader on another node than the writer's saw.
func checkVersions(operations []operation) *Violation {
	versions := []version{{}}
	var bounds []lowerBound
	writerNode := history.AllNodes
	for _, o := range selectOperations(operations, history.Write, history.Truncate, history.Commit) {
		writerNode = o.Node
		if o.Action != history.Commit {
			versions = append(versions, version{applyChange(versions[len(versions)-1].runs, o), o})
		} else if !o.HasFailed() {
			bounds = append(bounds, lowerBound{len(versions) - 1, o})
		}
	}

	var lowest lowerBound
	for _, read := range selectReads(operations) {
		// Reads are in call order, so a bound that applies to this one applies to all later ones.
		bounds = slices.DeleteFunc(bounds, func(bound lowerBound) bool {
			if bound.proof.Return < read.Call && bound.index > lowest.index {
				lowest = bound
			}
			return bound.proof.Return < read.Call
		})
		end := lowest.index + 1
		for end < len(versions) && versions[end].change.Call <= read.Return {
			end++
		}
		offset := slices.IndexFunc(versions[lowest.index:end], func(v version) bool { return v.isSeenBy(read) })
		if offset < 0 {
			return explainVersion(versions[:end], lowest, read)
		}
		if read.Node != writerNode {
			bounds = append(bounds, lowerBound{lowest.index + offset, read})
		}
	}
	return nil
}

func (v version) isSeenBy(read operation) bool {
	if read.Action == history.Stat {
		return read.Size == history.SumLengths(v.runs)
	}
	return slices.Equal(read.Runs, history.SliceRuns(v.runs, read.Offset, read.Length))
}

func applyChange(before []history.Run, change operation) []history.Run {
	end := change.Offset
	if change.Action == history.Truncate {
		end = change.Size
	}
	after := history.SliceRuns(before, 0, end)
	after = history.AppendRun(after, history.Run{Stamp: history.HoleStamp, Length: end - history.SumLengths(after)})
	if change.Action == history.Write {
		after = history.AppendRun(after, history.Run{Stamp: change.Stamp, Length: change.Length})
		for _, run := range history.SliceRuns(before, change.Offset+change.Length, history.SumLengths(before)) {
			after = history.AppendRun(after, run)
		}
	}
	return after
}

func explainVersion(versions []version, lowest lowerBound, read operation) *Violation {
	for index := lowest.index - 1; index >= 0; index-- {
		if versions[index].isSeenBy(read) {
			message := fmt.Sprintf("stale answer: it matches version %d, but version %d was published before the call", index, lowest.index)
			return newViolation(message, versions[index].change, versions[lowest.index].change, lowest.proof, read)
		}
	}
	var evidence []operation
	for _, v := range versions[lowest.index:min(len(versions), lowest.index+10)] {
		evidence = append(evidence, v.change)
	}
	oldest := versions[lowest.index].runs
	message := fmt.Sprintf("the answer matches no state that the file had; the oldest allowed has size %d and runs %s in that range",
		history.SumLengths(oldest), history.FormatRuns(history.SliceRuns(oldest, read.Offset, read.Length)))
	return newViolation(message, append(evidence, read)...)
}
