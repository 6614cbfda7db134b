package readers

import (
	"encoding/binary"
	"slices"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// Write is the state of one write between BeginWrite and FinishWrite. It can be reused.
type Write struct {
	term            uint64
	prefix          []byte
	newSubjects     []newSubject
	queriedSubjects []uint64
}

type newSubject struct {
	subject uint64
	// page can be evicted, and its replacement lacks the readers in between.
	page *page
}

// BeginWrite precedes the proposal of request in term. With the term 0, it introduces no subject, and all its reports are unknown.
func (table *Table) BeginWrite(write *Write, term uint64, request *wire.Operation) {
	subjects := wire.DecodeSubjectRequest(request.Subjects)
	clear(write.newSubjects)
	write.term, write.newSubjects = term, write.newSubjects[:0]
	write.prefix = append(write.prefix[:0], subjects.Prefix...)
	write.queriedSubjects = slices.AppendSeq(write.queriedSubjects[:0], wire.ListVarints(subjects.QueriedSubjects))
	for subject := range wire.ListVarints(subjects.NewSubjects) {
		if term != 0 && subject >= MinSubject && request.HolderMember != 0 {
			write.newSubjects = append(write.newSubjects, newSubject{subject, table.startTracking(term, request.HolderMember, subjects.Prefix, subject)})
		}
	}
	table.recordPuts(request.HolderMember, request)
}

func (table *Table) startTracking(term, member uint64, prefix string, subject uint64) *page {
	s := table.lockShard(subject)
	defer s.mutex.Unlock()
	p := s.findPage(prefix, subject)
	if p == nil {
		p = table.addPage(s, prefix, subject, member)
	}
	if p.term < term {
		p.term = term
		for index := range p.slots {
			p.slots[index].isComplete = false
		}
	}
	table.addReader(p, subject, member)
	return p
}

func (table *Table) recordPuts(member uint64, operation *wire.Operation) {
	if operation.Kind == wire.KindPut {
		table.recordPair(member, operation.Key, operation.Value)
	}
	for index := range operation.Success {
		table.recordPuts(member, &operation.Success[index])
	}
	for index := range operation.Failure {
		table.recordPuts(member, &operation.Failure[index])
	}
}

// FinishWrite follows the apply, and appends the reports to the encoded response. A transaction whose comparisons have failed introduces
// no subject, because it may repeat one that another leader has applied.
func (table *Table) FinishWrite(write *Write, response []byte) []byte {
	if len(write.newSubjects)+len(write.queriedSubjects) == 0 || !wire.HasSucceeded(response) {
		return response
	}
	for _, added := range write.newSubjects {
		s := table.lockShard(added.subject)
		if added.page.term == write.term {
			added.page.getSlot(added.subject).isComplete = true
		}
		s.mutex.Unlock()
	}
	if len(write.queriedSubjects) == 0 {
		return response
	}
	table.mark.Add(1)
	encoder := wire.Encoder{Buffer: response}
	reports := encoder.BeginMessage(wire.FieldReaders)
	for _, subject := range write.queriedSubjects {
		encoder.Buffer = table.appendReport(encoder.Buffer, write, subject)
	}
	encoder.EndMessage(reports)
	return encoder.Buffer
}

// appendReport appends the varint of each reader and then 0. No reader means that they are unknown.
func (table *Table) appendReport(buffer []byte, write *Write, subject uint64) []byte {
	s := table.lockShard(subject)
	defer s.mutex.Unlock()
	p := s.findPage(wire.ViewAsString(write.prefix), subject)
	if p == nil || p.term != write.term {
		return append(buffer, 0)
	}
	if entry := p.getSlot(subject); entry.isComplete && !entry.hasUnknownReader {
		entry.isReported, buffer = true, binary.AppendUvarint(buffer, p.creator)
		for index := 0; index < MaxReaders && entry.members[index] != 0; index++ {
			buffer = binary.AppendUvarint(buffer, uint64(entry.members[index]))
		}
	}
	return append(buffer, 0)
}

// Report has the readers of a subject in any order. It is empty if they are unknown.
type Report []uint64

// DecodeReports takes wire.FieldReaders of a response, which is empty if the store tracks no readers.
func DecodeReports(encoded string) (reports []Report) {
	var current Report
	for member := range wire.ListVarints(encoded) {
		if member != 0 {
			current = append(current, member)
		} else {
			reports, current = append(reports, current), nil
		}
	}
	return reports
}
