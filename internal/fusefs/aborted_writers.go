package fusefs

import (
	"errors"
	"log/slog"

	"github.com/leasefs/leasefs/internal/completeness"
)

// MarkAbortedWriters precedes the last publication of a stop, and finish follows it. Once the connection has ended, writes fail without a request.
// So each exposed file that a process has open gets its mark. The others are closed, and an unmount has discarded their RELEASE.
func (s *Server) MarkAbortedWriters() (finish func()) {
	isMarked := map[*openFile]bool{}
	s.visitAbortedWriters(func(file *openFile, isOpen bool) {
		if isMarked[file] = isOpen; isOpen {
			file.ReportFailedChange()
		}
	})
	return func() { // The next node marks the files that stay exposed.
		s.visitAbortedWriters(func(file *openFile, isOpen bool) {
			if (isMarked[file] && !file.HasUnstoredLoss()) || (!isMarked[file] && !isOpen) {
				file.state.SetExposure(completeness.Exposure{})
			}
		})
	}
}

func (s *Server) visitAbortedWriters(visit func(file *openFile, isOpen bool)) {
	inodes, isOpen := map[uint64]bool{}, map[uint64]bool{}
	for _, file := range s.state.ListExposedFiles() {
		inodes[file.Inode] = true
	}
	if len(inodes) == 0 || !s.device.HasEnded() {
		return
	}
	processes, err := s.proc.ListAllProcesses()
	for _, process := range processes {
		open, listErr := s.proc.ListOpenFiles(process, s.device.Number, inodes)
		err = errors.Join(err, listErr)
		for _, file := range open {
			isOpen[file.Inode] = true
		}
	}
	if err != nil {
		slog.Error("cannot list the open files of the mount", "error", err)
	}
	for _, file := range s.operations.files.list() {
		if state, _ := file.state.Read(); state.Exposure.IsExposed() {
			visit(file, isOpen[state.Inode] || err != nil)
		}
	}
}
