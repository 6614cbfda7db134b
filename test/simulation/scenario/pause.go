package scenario

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/test/simulation/random"
)

const (
	statementsPerLongPause = 24
	maxShortPause          = 20 * time.Millisecond
	// maxShortPauseCount keeps a pause in a loop from acting as a long one.
	maxShortPauseCount = 24
)

type statementState struct {
	isSeen              bool
	remainingPauseCount int
	// longPause delays the next goroutine that reaches the statement.
	longPause time.Duration
	// revokesLeases ends every incarnation, and so that of the paused goroutine, when the pause begins.
	revokesLeases bool
}

// pauseSchedule delays single goroutines between two statements of the file system, also while
// they hold a mutex. Statements are reported only in the deterministic build, which has one thread,
// so enterStatement takes no lock.
type pauseSchedule struct {
	atHooks        condition
	longPauseCount atomic.Int32
	// isSuspended is set while the store's own goroutine decodes records with the file system's code.
	isSuspended bool

	// mutex guards the fields below among faults.
	mutex       sync.Mutex
	statements  []statementState
	seenIndexes []int
}

func (s *simulation) enterStatement(index int, location string) {
	p := &s.pauses
	if index >= len(p.statements) {
		p.statements = append(p.statements, make([]statementState, index+1-len(p.statements))...)
	}
	switch state := &p.statements[index]; {
	case p.isSuspended:
	case !state.isSeen:
		if state.isSeen, p.seenIndexes = true, append(p.seenIndexes, index); s.random.DrawBool(s.shortPauseRate) {
			state.remainingPauseCount = maxShortPauseCount
			s.enterStatement(index, location)
		}
	case state.longPause > 0:
		duration := state.longPause
		if state.longPause = 0; state.revokesLeases {
			for _, n := range s.nodes {
				n.revokeLease()
			}
		}
		s.pauseForLong(location, duration)
	case state.remainingPauseCount > 0 && s.random.DrawBool(0.4):
		state.remainingPauseCount--
		duration := s.random.DrawDuration(50*time.Microsecond, maxShortPause)
		s.logf("short pause at %s for %s", location, duration)
		time.Sleep(duration)
	}
}

func (s *simulation) enterHook(name string) {
	if s.pauses.atHooks.isActive() && s.random.DrawBool(0.1) {
		s.pauseForLong(name, s.random.DrawDuration(100*time.Millisecond, 12*time.Second))
	}
}

func (s *simulation) pauseForLong(location string, duration time.Duration) {
	s.logf("PAUSE at %s for %s", location, duration)
	s.pauses.longPauseCount.Add(1)
	defer s.pauses.longPauseCount.Add(-1)
	time.Sleep(duration)
}

// pauseStatements draws uniformly from the statements seen so far, which favours rare paths.
func (s *simulation) pauseStatements(duration time.Duration, revokesLeases bool) {
	p := &s.pauses
	p.mutex.Lock()
	var indexes []int
	for range min(statementsPerLongPause, len(p.seenIndexes)) {
		index := random.Choose(s.random, p.seenIndexes...)
		indexes = append(indexes, index)
		p.statements[index].longPause, p.statements[index].revokesLeases = duration, revokesLeases && s.random.DrawBool(0.3)
	}
	p.mutex.Unlock()
	time.Sleep(duration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, index := range indexes {
		p.statements[index].longPause = 0
	}
}

func (s *simulation) describeLongPauses() string {
	if s.pauses.longPauseCount.Load() > 0 {
		return "a goroutine is still paused"
	}
	return ""
}
