package mountstate

import (
	"errors"
	"slices"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
)

// SetExposure implements completeness.ExposureObserver.
func (e *Entry) SetExposure(exposure completeness.Exposure) {
	e.update(func(s *slot) {
		s.exposure.Store(uint32(exposure.Write) | uint32(exposure.Close)<<8 | uint32(exposure.Committed)<<16)
	})
}

func (s *slot) getExposure() completeness.Exposure {
	packed := s.exposure.Load()
	return completeness.Exposure{Write: meta.WriterKind(packed), Close: meta.WriterKind(packed >> 8), Committed: meta.WriterKind(packed >> 16)}
}

// FindFile reports false if handle is free.
func (s *State) FindFile(handle uint64) (file File, isOpen bool) {
	if handle >= uint64(s.shared.slotCount.Load()) {
		return File{}, false
	}
	file = s.readFile(handle)
	return file, file.Inode != 0
}

// ListExposedFiles returns the open files for which a failed call needs a mark that the store lacks.
func (s *State) ListExposedFiles() []File {
	return slices.DeleteFunc(s.ListFiles(), func(file File) bool { return !file.Exposure.IsExposed() })
}

// GetRequestLog returns the log for the node's device.
func (s *State) GetRequestLog() *transport.RequestLog { return &s.shared.requests }

// SetVolume precedes the first open.
func (s *State) SetVolume(volume uuid.UUID) { s.shared.volume = volume }

// VisitOrphans calls visit for each state of volume whose node and watchdog have exited. visit must not retain it.
func VisitOrphans(volume uuid.UUID, visit func(*State) error) error {
	paths, err := listPaths()
	for index := 0; index < len(paths) && err == nil; index++ {
		var state *State
		if state, err = openState(paths[index]); state == nil {
			continue
		} else if state.shared.volume == volume && state.IsOrphaned() && state.TryReclaim() {
			// ListOthers may skip a settled state.
			if err = visit(state); err == nil && state.GetValidUntil() == settledValidity && len(state.ListLockedFiles()) == 0 {
				err = state.Remove()
			}
		}
		err = errors.Join(err, state.unmap())
	}
	return err
}

// SetIncarnation publishes the id of one of the node's incarnations, which may lag behind its latest.
func (s *State) SetIncarnation(id uint64) { s.shared.incarnation.Store(id) }

// GetIncarnation returns the last argument of SetIncarnation.
func (s *State) GetIncarnation() uint64 { return s.shared.incarnation.Load() }
