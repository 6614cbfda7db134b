package wire

// FieldReadLease extends three of etcd's messages for package readlease. In a TxnRequest it is the
// client's holder id, in a RangeRequest it asks for a lease on the key, and in a TxnResponse it is the
// duration of the granted leases in nanoseconds.
const FieldReadLease = 15

// Field numbers of TxnResponse, RangeResponse and KeyValue.
const (
	fieldResponses  = 3
	fieldPairs      = 2
	fieldAttachedTo = 6
)

// AppendLeasableKeys appends the keys for which a transaction without comparisons asks for a read
// lease, and which exist in its encoded response. It returns nil if one of them is attached to an
// etcd lease, whose end deletes it without a request.
func AppendLeasableKeys(keys []string, request *Operation, response []byte) []string {
	if len(request.Compares) > 0 {
		return nil
	}
	remaining := request.Success
	for field := (FieldReader{Remaining: ViewAsString(response)}); len(remaining) > 0 && field.ReadNext(); {
		if field.Number != fieldResponses {
			continue
		}
		if query := &remaining[0]; query.AsksForLease && query.End == "" {
			pair := findField(findField(field.Bytes, uint64(KindRange)).Bytes, fieldPairs).Bytes
			if findField(pair, fieldAttachedTo).Integer != 0 {
				return nil
			} else if pair != "" {
				keys = append(keys, query.Key)
			}
		}
		remaining = remaining[1:]
	}
	return keys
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
