package kv

import (
	"encoding/binary"
	"slices"

	"github.com/leasefs/leasefs/internal/kvproto/readers"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// Readers is the result of Operation.GetReaders.
type Readers = readers.Report

// subjectRequest is the part of an Operation for package readers. All operations of a Committer must have the same keyPrefix.
type subjectRequest struct {
	keyPrefix string
	// newSubject is 0 if the operation introduces none.
	newSubject      uint64
	queriedSubjects []uint64
	// reports is set by a commit. It has one element for each of queriedSubjects, or none.
	reports []readers.Report
}

// TrackReaders asks the store to record the members that read or write a key with keyPrefix whose value begins with the varint subject. No
// such value may have existed before. An operation can introduce one subject.
func (o *Operation) TrackReaders(keyPrefix string, subject uint64) {
	o.subjects.keyPrefix, o.subjects.newSubject = keyPrefix, subject
}

// AskForReaders adds a query for the members that the store has recorded since TrackReaders.
func (o *Operation) AskForReaders(keyPrefix string, subject uint64) {
	o.subjects.keyPrefix, o.subjects.queriedSubjects = keyPrefix, append(slices.Clip(o.subjects.queriedSubjects), subject)
}

// GetReaders follows a commit. A member that the result omits has no value with subject from before that commit, other than through a
// Query with IsUntracked. The result is empty if the readers are unknown, as on etcd, after a change of leader, or after a lost response.
func (o *Operation) GetReaders(subject uint64) Readers {
	if index := slices.Index(o.subjects.queriedSubjects, subject); index >= 0 && index < len(o.subjects.reports) {
		return o.subjects.reports[index]
	}
	return nil
}

// CopyReaders follows the commit of a Clone of o, and makes GetReaders return its result.
func (o *Operation) CopyReaders(clone *Operation) { o.subjects.reports = clone.subjects.reports }

func (b *batch) appendSubjects(request *txnEncoder) {
	var keyPrefix string
	var newSubjects, queriedSubjects []byte
	for _, s := range b.submissions {
		subjects := &s.operation.subjects
		if subjects.reports = nil; subjects.keyPrefix != "" {
			keyPrefix = subjects.keyPrefix
		}
		if subjects.newSubject != 0 {
			newSubjects = binary.AppendUvarint(newSubjects, subjects.newSubject)
		}
		for _, subject := range subjects.queriedSubjects {
			queriedSubjects = binary.AppendUvarint(queriedSubjects, subject)
		}
	}
	if keyPrefix != "" {
		request.AppendSubjectRequest(wire.SubjectRequest{
			Prefix: request.prefix + keyPrefix, NewSubjects: wire.ViewAsString(newSubjects), QueriedSubjects: wire.ViewAsString(queriedSubjects),
		})
	}
}

// setReaders distributes wire.FieldReaders of the response, which may be empty.
func (b *batch) setReaders(encodedReports string) {
	reports := readers.DecodeReports(encodedReports)
	for _, s := range b.submissions {
		count := min(len(s.operation.subjects.queriedSubjects), len(reports))
		s.operation.subjects.reports, reports = reports[:count], reports[count:]
	}
}
