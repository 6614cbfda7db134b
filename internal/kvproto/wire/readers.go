package wire

import "iter"

// These fields extend etcd's messages for package readers.
const (
	// FieldReaders is a SubjectRequest in a TxnRequest that writes, and has one report for each queried subject in its TxnResponse.
	FieldReaders = 9
	// FieldUntracked is 1 in a RangeRequest whose client does not become a reader of the result's subjects.
	FieldUntracked = 100
)

// SubjectRequest is a message with three fields in this order.
type SubjectRequest struct {
	// Prefix begins the keys whose values can name the subjects.
	Prefix string
	// These are lists of varints. No value has named one of NewSubjects before the transaction.
	NewSubjects, QueriedSubjects string
}

// AppendSubjectRequest appends FieldReaders, unless request has no subject.
func (encoder *Encoder) AppendSubjectRequest(request SubjectRequest) {
	if request.NewSubjects != "" || request.QueriedSubjects != "" {
		message := encoder.BeginMessage(FieldReaders)
		encoder.AppendBytes(1, request.Prefix)
		encoder.AppendBytes(2, request.NewSubjects)
		encoder.AppendBytes(3, request.QueriedSubjects)
		encoder.EndMessage(message)
	}
}

// DecodeSubjectRequest takes Operation.Subjects.
func DecodeSubjectRequest(message string) SubjectRequest {
	return SubjectRequest{findField(message, 1).Bytes, findField(message, 2).Bytes, findField(message, 3).Bytes}
}

// ListVarints yields the varints in encoded, up to the first malformed one.
func ListVarints(encoded string) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for reader := (FieldReader{Remaining: encoded}); reader.Remaining != ""; {
			if value := reader.readVarint(); reader.Err != nil || !yield(value) {
				return
			}
		}
	}
}

// DecodeFirstVarint returns the varint with which value begins, or 0.
func DecodeFirstVarint(value string) uint64 { return (&FieldReader{Remaining: value}).readVarint() }

// HasSucceeded reports whether the comparisons of an encoded TxnResponse have held.
func HasSucceeded(response []byte) bool {
	const fieldSucceeded = 2
	return findField(ViewAsString(response), fieldSucceeded).Integer != 0
}

// VisitTrackedPairs calls visit for each pair in the encoded response to request, a range or a transaction, except in the results of
// queries with FieldUntracked.
func VisitTrackedPairs(request *Operation, response string, visit func(key, value string)) {
	index := 0
	for field := (FieldReader{Remaining: response}); !request.IsUntracked && field.ReadNext(); {
		if request.Kind == KindRange && field.Number == fieldPairs {
			visitPair(field.Bytes, visit)
		} else if request.Kind == KindTxn && field.Number == fieldResponses {
			result := FieldReader{Remaining: field.Bytes}
			result.ReadNext()
			query := Operation{Kind: Kind(result.Number)}
			query.IsUntracked = len(request.Compares) == 0 && index < len(request.Success) && request.Success[index].IsUntracked
			VisitTrackedPairs(&query, result.Bytes, visit)
			index++
		}
	}
}

func visitPair(pair string, visit func(key, value string)) {
	const fieldKey = 1
	var key, value string
	for field := (FieldReader{Remaining: pair}); field.ReadNext(); {
		switch field.Number {
		case fieldKey:
			key = field.Bytes
		case fieldValue:
			value = field.Bytes
		}
	}
	visit(key, value)
}
