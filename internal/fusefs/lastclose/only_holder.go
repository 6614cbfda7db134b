package lastclose

import "github.com/leasefs/leasefs/internal/fusefs/procinfo"

// HasNoInheritor is true only if closer belongs to the opener's process, and no descendant of that can have inherited the file.
// A search by that closer would then find no new holder, so later searches stay exact without it.
func (f *File) HasNoInheritor(proc *procinfo.Reader, closer uint32) bool {
	if f.openerProcess == 0 || proc.ReadProcessID(closer) != f.openerProcess {
		return false
	}
	descendants, isListed := proc.TryListNewDescendants(f.openerProcess, f.idsAtOpen)
	return isListed && len(descendants) == 0
}
