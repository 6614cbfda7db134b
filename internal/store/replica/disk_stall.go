package replica

// A leader whose disk has stalled stops sending, so that a replica with a working disk is elected. It also does not campaign.
const (
	// A leader applies only what it has stored. maxStalledTicks is how much longer than a majority's its log write may take.
	maxStalledTicks = 25
	// maxLogWriteTicks applies when it cannot tell, because a follower is down or the reader of its responses is blocked.
	maxLogWriteTicks = 250
	maxReadTicks     = 40
)

// diskStallState counts the ticks for which disk accesses have been waiting.
type diskStallState struct {
	// stalledTicks counts those since the last log write at which the log was below the commit index, and
	// logWriteTicks those at which it lacked any entry.
	stalledTicks, logWriteTicks int
	readTicks                   int
}

// countStalledTick requires mutex.
func (replica *Replica) countStalledTick() {
	if replica.stableIndex < replica.hardState.Commit {
		replica.stalledTicks++
	}
	if replica.stableIndex < replica.lastEntry.Index {
		replica.logWriteTicks++
	}
	if replica.readTicks++; replica.Engine.PollDiskReads() {
		replica.readTicks = 0
	}
}

// isDiskStalled requires mutex.
func (replica *Replica) isDiskStalled() bool {
	return replica.stalledTicks > maxStalledTicks || replica.logWriteTicks > maxLogWriteTicks || replica.readTicks > maxReadTicks
}
