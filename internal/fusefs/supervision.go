package fusefs

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/watchdog"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vmpause"
	"github.com/leasefs/leasefs/internal/wait"
)

const validityPublicationInterval = 100 * time.Millisecond

// startWatchdog precedes the first request.
func (s *Server) startWatchdog(mountPoint string, incarnation uint64, isStandby bool) (err error) {
	if err := s.lostLocks.predecessors.Load(mountPoint, s.device.Number, isStandby); err != nil {
		return err
	} else if s.state, err = mountstate.Create(mountPoint, s.device.Number); err != nil {
		return err
	}
	if s.state.SetStandby(isStandby); isStandby {
		s.state.NoteACLRead() // The predecessor may have answered one.
	}
	s.loadLostUpdates()
	s.state.SetIncarnation(incarnation)
	s.state.SetVolume(s.Volume.UUID)
	s.device.SetRequestLog(s.state.GetRequestLog())
	s.lostLocks.killer.Attach(s.state, killerConnection{s}, os.Getpid())
	if s.watchdog, err = watchdog.Start(s.device, s.state, s.Volume); err != nil {
		return errors.Join(err, s.state.Remove())
	}
	return nil
}

// publishValidity tells the watchdog, and any later node at the mount point, until when no process relies on a lost lock.
func (s *Server) publishValidity(ctx context.Context) {
	wait.Repeat(ctx, validityPublicationInterval, func() {
		s.state.SetIncarnation(s.operations.fs.GetIncarnation())
		resumedAt, validUntil := vmpause.GetResumeTime(), s.operations.fs.GetValidUntil()
		if validUntil <= resumedAt+membership.ValidityWindow {
			validUntil = min(validUntil, resumedAt)
		}
		if s.lostLocks.searchCount.Load() == 0 {
			s.state.ExtendValidity(validUntil)
		}
	})
}

// waitAfterMachinePause precedes each request. If a pause has stopped the boot clock, it waits until that clock too has passed the end of
// every earlier lease. None lasts longer than membership.ValidityWindow.
func waitAfterMachinePause() {
	for resumedAt := vmpause.GetResumeTime(); resumedAt != 0; resumedAt = vmpause.GetResumeTime() {
		remaining := resumedAt + membership.ValidityWindow - wait.GetBootTime()
		if remaining <= 0 {
			return
		}
		time.Sleep(remaining)
	}
}
