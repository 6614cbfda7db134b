package completeness

import "github.com/leasefs/leasefs/internal/meta"

// Exposure tells which failures of a handle the store does not yet account for. It stays true after the end of the node,
// whichever of its running commits take effect. The zero value is that of a read-only handle.
type Exposure struct {
	// Write is the mark that a failed write or truncation needs, and Close that of a failed close.
	Write, Close meta.WriterKind
	// Committed is the mark that the revocation of the incarnation leaves at least.
	Committed meta.WriterKind
}

// IsExposed reports whether the failure of some call needs a mark that the store lacks.
func (e Exposure) IsExposed() bool { return e.Write > e.Committed }

// ExposureObserver keeps an Exposure where it outlives the node. It is called under the mutex of a File.
type ExposureObserver interface{ SetExposure(Exposure) }

// Observe reports the Exposure of w to observer, now and before each event that raises it has an effect.
func (f *File) Observe(w *Writer, observer ExposureObserver) {
	f.update(w, func() { w.observer = observer })
}

func (f *File) getExposure(w *Writer) Exposure {
	if w.isReleased {
		return Exposure{}
	}
	closeKind := max(w.kind, w.closedKind)
	writeKind := max(closeKind, w.writeKind)
	if w.access.IsAppend && w.hasSeenOtherWriter { // A truncation can end the shared log before the mark.
		writeKind, closeKind = min(writeKind, meta.Update), min(closeKind, meta.Update)
	}
	return Exposure{Write: writeKind, Close: closeKind, Committed: f.committedKind}
}

func (f *File) reportExposure(w *Writer) {
	if exposure := f.getExposure(w); w.observer != nil && exposure != w.reportedExposure {
		w.reportedExposure = exposure
		w.observer.SetExposure(exposure)
	}
}

func (f *File) reportExposures() {
	for _, w := range f.writers {
		f.reportExposure(w)
	}
}

// getRevocationMark returns the kind of the mark that record would get from the revocation of incarnation.
func getRevocationMark(record *meta.Inode, incarnation uint64) meta.WriterKind {
	if record.GetMappedWriter() == incarnation {
		return max(GetEntry(record, incarnation), meta.Update)
	}
	return GetEntry(record, incarnation)
}

func (f *File) setCommittedKind(kind meta.WriterKind) {
	if f.committedKind != kind {
		f.committedKind = kind
		f.reportExposures()
	}
}

// StartCommit precedes each commit of record that Apply has not seen in its final form.
func (f *File) StartCommit(record *meta.Inode, incarnation uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.setCommittedKind(min(f.committedKind, getRevocationMark(record, incarnation)))
}

// FinishCommit follows each successful commit of record, before the next one starts.
func (f *File) FinishCommit(record *meta.Inode, incarnation uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.setCommittedKind(getRevocationMark(record, incarnation))
}

// NoteFailedChange marks the file, whatever follows, because a write or truncation through w fails.
func (f *File) NoteFailedChange(w *Writer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if w.isActive || w.reportedExposure.IsExposed() {
		f.addLoss(meta.PossibleLoss, w.reportedExposure.Write)
	}
}

// MarkFailedCall marks record for a call that has failed after the end of incarnation. kind is from an Exposure.
func MarkFailedCall(record *meta.Inode, kind meta.WriterKind, incarnation uint64) {
	AddLoss(record, meta.PossibleLoss, limitForSharedLog(record, kind), incarnation)
}
