package memstore

import (
	"bytes"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// The defaults of etcd's --max-txn-ops and --max-request-bytes.
const (
	maxOperationCount = 128
	maxRequestBytes   = 3 << 19
)

// writeSet is the writes of all branches of a transaction.
type writeSet struct {
	puts      [][]byte
	deletions []*pb.DeleteRangeRequest
	byteCount int
}

// validateRequest is stricter than etcd in one respect: a key may not be written in both branches.
func validateRequest(request *pb.TxnRequest) (writes writeSet, err error) {
	if err := writes.collect(request, maxOperationCount); err != nil {
		return writes, err
	}
	if writes.byteCount > maxRequestBytes {
		return writes, rpctypes.ErrGRPCRequestTooLarge
	}
	slices.SortFunc(writes.puts, bytes.Compare)
	for index, key := range writes.puts {
		isDeleted := slices.ContainsFunc(writes.deletions, func(deletion *pb.DeleteRangeRequest) bool {
			return isInRange(key, deletion.Key, deletion.RangeEnd)
		})
		if isDeleted || (index > 0 && bytes.Equal(key, writes.puts[index-1])) {
			return writes, fmt.Errorf("%w: %q", rpctypes.ErrGRPCDuplicateKey, key)
		}
	}
	return writes, nil
}

func isInRange(key, start, end []byte) bool {
	order := bytes.Compare(key, start)
	return order == 0 || (order > 0 && bytes.Compare(key, end) < 0)
}

func (w *writeSet) collect(request *pb.TxnRequest, operationLimit int) error {
	const overheadBytes = 16
	operationCount := max(len(request.Compare), len(request.Success), len(request.Failure))
	if operationCount > operationLimit {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, compare := range request.Compare {
		w.byteCount += overheadBytes + len(compare.Key) + len(compare.RangeEnd)
	}
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			if put := operation.GetRequestPut(); put != nil {
				w.puts = append(w.puts, put.Key)
				w.byteCount += overheadBytes + len(put.Key) + len(put.Value)
			} else if deletion := operation.GetRequestDeleteRange(); deletion != nil {
				w.deletions = append(w.deletions, deletion)
				w.byteCount += overheadBytes + len(deletion.Key) + len(deletion.RangeEnd)
			} else if nested := operation.GetRequestTxn(); nested != nil {
				if err := w.collect(nested, operationLimit-operationCount); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
