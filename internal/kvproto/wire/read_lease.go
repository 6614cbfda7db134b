package wire

import "iter"

// These fields extend etcd's messages for package readlease. In a TxnRequest and a TxnResponse, the numbers 13 and 14 are reserved for 0.4, whose nodes
// and replicas thus take a peer of this version for one of 0.3, which records no leases.
const (
	// FieldReadLease is the client's holder id in a TxnRequest, a LeaseScope in a RangeRequest or PutRequest, and
	// the duration of the granted leases in a TxnResponse, in nanoseconds.
	FieldReadLease = 15
	// FieldLeaseSubject in a RangeRequest implies LeaseIfPresent, and replaces the subject that DecodeSubject returns. It is sent without
	// FieldReadLease, so a replica that does not know it grants no lease.
	FieldLeaseSubject = 14
	// FieldLeaseDuration is the requested duration in a TxnRequest, in nanoseconds.
	FieldLeaseDuration = 12
	// FieldLeasedQueries is a bitmap of the queries whose keys are leased, in the TxnResponse to a read.
	FieldLeasedQueries = 12
	// FieldFormerHolders has queries for the holders of unreleased leases in a TxnRequest that writes, and their groups
	// in its TxnResponse.
	FieldFormerHolders = 11
	// FieldHolderMember is the member that the holder belongs to, in a TxnRequest that reads.
	FieldHolderMember = 10
	// FieldFormerMembers has the varint members of all holders in FieldFormerHolders of a TxnResponse, if they are few and known.
	FieldFormerMembers = 10
)

// DecodeSubject returns the varint with which the value of an encoded KeyValue begins, and its revision.
func DecodeSubject(pair string) (subject uint64, modRevision int64) {
	value := FieldReader{Remaining: findField(pair, fieldValue).Bytes}
	return value.readVarint(), findField(pair, fieldModRevision).Integer
}

// DecodeRevision returns the revision of an encoded response, whose header may be in several fields.
func DecodeRevision(response []byte) (revision int64) {
	const fieldHeader, fieldRevision = 1, 3
	for field := (FieldReader{Remaining: ViewAsString(response)}); field.ReadNext(); {
		if field.Number == fieldHeader {
			revision = max(revision, findField(field.Bytes, fieldRevision).Integer)
		}
	}
	return revision
}

// LeaseScope tells in which case a key is to be leased.
type LeaseScope uint8

// The values of LeaseScope.
const (
	LeaseNever LeaseScope = iota
	LeaseIfPresent
	LeaseAlways
)

// Field numbers of TxnResponse, RangeResponse and KeyValue.
const (
	fieldResponses   = 3
	fieldPairs       = 2
	fieldModRevision = 3
	fieldValue       = 5
	fieldAttachedTo  = 6
)

// ListLeasableQueries yields the index in request.Success of each query whose LeaseScope applies to the encoded
// response, and its KeyValue or "". It yields none for a transaction with comparisons, and skips a key that is
// attached to an etcd lease, whose end deletes it without a request.
func ListLeasableQueries(request *Operation, response []byte) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		index := 0
		for field := (FieldReader{Remaining: ViewAsString(response)}); len(request.Compares) == 0 && index < len(request.Success) && field.ReadNext(); {
			if field.Number != fieldResponses {
				continue
			}
			if query := &request.Success[index]; query.LeaseScope != LeaseNever && query.End == "" {
				pair := findField(findField(field.Bytes, uint64(KindRange)).Bytes, fieldPairs).Bytes
				isAbsent := pair == "" && !query.CountOnly && query.Selection == nil
				isLeasable := (isAbsent && query.LeaseScope == LeaseAlways) || (pair != "" && findField(pair, fieldAttachedTo).Integer == 0)
				if isLeasable && !yield(index, pair) {
					return
				}
			}
			index++
		}
	}
}

// findField returns the first field of message with a number, or the zero value.
func findField(message string, number uint64) FieldReader {
	for field := (FieldReader{Remaining: message}); field.ReadNext(); {
		if field.Number == number {
			return field
		}
	}
	return FieldReader{}
}
