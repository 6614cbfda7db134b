// Package memstore is an in-memory key store with etcd's semantics and default limits, and a
// kv.Backend that reaches it over a faulty network. It blocks only on timers and channels, so it
// runs under testing/synctest.
package memstore

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/leasefs/leasefs/internal/kvproto/readers"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
)

// Change is the put or deletion of a key.
type Change struct {
	*mvccpb.KeyValue
	IsDelete bool
}

// Store is the replicated state machine. Create it with New.
type Store struct {
	// OnCommit, if set, receives the changes of each revision. It must not call the Store.
	OnCommit func(revision int64, changes []Change)
	// OnCompare, if set, receives each comparison that is evaluated. It must not call the Store.
	OnCompare func(*pb.Compare)
	// OnRange, if set, receives each query. It must not call the Store.
	OnRange func(*pb.RangeRequest)
	// OnInvalidRequest, if set, receives the error for a request that breaks one of etcd's rules.
	OnInvalidRequest func(error)

	readLeases *readlease.Table
	readers    readers.Table
	// historyTerm counts the calls of ForgetReadLeases.
	historyTerm atomic.Uint64

	mutex    sync.Mutex
	revision int64
	// pairs is sorted by key. Its elements are never modified.
	pairs   []*mvccpb.KeyValue
	changes []Change

	leases      map[int64]*lease
	lastLeaseID int64
	term        uint64
	outageEnd   time.Time
	isFull      bool

	history         []*mvccpb.KeyValue
	compactRevision int64
	watchers        []*watcher
}

// New returns an empty store.
func New() *Store {
	return &Store{readLeases: readlease.NewTable(), revision: 1, leases: map[int64]*lease{}}
}

// List returns the pairs whose key starts with prefix.
func (s *Store) List(prefix string) []*mvccpb.KeyValue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := s.findKey([]byte(prefix))
	end := first
	for end < len(s.pairs) && bytes.HasPrefix(s.pairs[end].Key, []byte(prefix)) {
		end++
	}
	return slices.Clone(s.pairs[first:end])
}

// StartOutage makes the store drop all requests for duration. Like an election, it extends leases
// and starts a new term.
func (s *Store) StartOutage(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.term++
	s.outageEnd = time.Now().Add(max(duration, time.Until(s.outageEnd)))
	for _, l := range s.leases {
		l.expiry = s.outageEnd.Add(l.ttl)
	}
}

func (s *Store) isAvailable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !time.Now().Before(s.outageEnd)
}

// SetFull raises or clears the quota alarm, under which every transaction with a put is rejected.
func (s *Store) SetFull(isFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFull = isFull
}

// Txn applies a transaction. Every comparison, also a nested one, precedes every write.
func (s *Store) Txn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writes, err := validateRequest(request)
	if err != nil {
		if s.OnInvalidRequest != nil {
			s.OnInvalidRequest(err)
		}
		return nil, err
	}
	if s.isFull && len(writes.puts) > 0 {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	response, err := s.chooseBranches(request)
	if err != nil {
		return nil, err
	}
	s.execute(request, response)
	s.commit()
	response.Header = &pb.ResponseHeader{Revision: s.revision, RaftTerm: s.term}
	return response, nil
}

func getBranch(request *pb.TxnRequest, response *pb.TxnResponse) []*pb.RequestOp {
	if response.Succeeded {
		return request.Success
	}
	return request.Failure
}

func (s *Store) chooseBranches(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response := &pb.TxnResponse{Succeeded: !slices.ContainsFunc(request.Compare, s.isViolated)}
	for _, operation := range getBranch(request, response) {
		answer := &pb.ResponseOp{}
		if nested := operation.GetRequestTxn(); nested != nil {
			nestedResponse, err := s.chooseBranches(nested)
			if err != nil {
				return nil, err
			}
			answer.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: nestedResponse}
		} else if id := operation.GetRequestPut().GetLease(); id != 0 && s.leases[id] == nil {
			return nil, rpctypes.ErrGRPCLeaseNotFound
		}
		response.Responses = append(response.Responses, answer)
	}
	return response, nil
}

func (s *Store) isViolated(compare *pb.Compare) bool {
	if s.OnCompare != nil {
		s.OnCompare(compare)
	}
	first, end := s.findRange(compare.Key, compare.RangeEnd)
	pairs := s.pairs[first:end]
	if compare.Target == pb.Compare_VALUE && compare.Result == pb.Compare_LESS {
		return len(pairs) == 0 || bytes.Compare(pairs[0].Value, compare.GetValue()) >= 0
	} else if compare.Target == pb.Compare_VALUE && compare.Result == pb.Compare_EQUAL {
		return len(pairs) == 0 || slices.ContainsFunc(pairs, func(pair *mvccpb.KeyValue) bool { return !bytes.Equal(pair.Value, compare.GetValue()) })
	} else if compare.Target != pb.Compare_MOD {
		panic("memstore: comparison " + compare.String() + " is not implemented")
	}
	if len(pairs) == 0 {
		pairs = []*mvccpb.KeyValue{nil}
	}
	return slices.ContainsFunc(pairs, func(pair *mvccpb.KeyValue) bool {
		switch order := cmp.Compare(pair.GetModRevision(), compare.GetModRevision()); compare.Result {
		case pb.Compare_EQUAL:
			return order != 0
		case pb.Compare_GREATER:
			return order <= 0
		case pb.Compare_LESS:
			return order >= 0
		default:
			return order == 0
		}
	})
}

func (s *Store) execute(request *pb.TxnRequest, response *pb.TxnResponse) {
	for index, operation := range getBranch(request, response) {
		switch answer := response.Responses[index]; typed := operation.Request.(type) {
		case *pb.RequestOp_RequestTxn:
			s.execute(typed.RequestTxn, answer.GetResponseTxn())
		case *pb.RequestOp_RequestRange:
			answer.Response = &pb.ResponseOp_ResponseRange{ResponseRange: s.readRange(typed.RequestRange)}
		case *pb.RequestOp_RequestPut:
			s.put(typed.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			s.deleteRange(typed.RequestDeleteRange.Key, typed.RequestDeleteRange.RangeEnd)
		}
	}
}

func (s *Store) findKey(key []byte) int {
	index, _ := slices.BinarySearchFunc(s.pairs, key, func(pair *mvccpb.KeyValue, key []byte) int { return bytes.Compare(pair.Key, key) })
	return index
}

func (s *Store) findRange(key, rangeEnd []byte) (first, end int) {
	first = s.findKey(key)
	if len(rangeEnd) > 0 {
		return first, max(first, s.findKey(rangeEnd))
	}
	if first < len(s.pairs) && bytes.Equal(s.pairs[first].Key, key) {
		return first, first + 1
	}
	return first, first
}

func (s *Store) readRange(request *pb.RangeRequest) *pb.RangeResponse {
	if s.OnRange != nil {
		s.OnRange(request)
	}
	first, end := s.findRange(request.Key, request.RangeEnd)
	response := &pb.RangeResponse{Count: int64(end - first)}
	if request.CountOnly {
		return response
	}
	if response.More = request.Limit > 0 && response.Count > request.Limit; response.More {
		end = first + int(request.Limit)
	}
	for _, pair := range s.pairs[first:end] {
		if request.KeysOnly {
			pair = &mvccpb.KeyValue{Key: pair.Key, CreateRevision: pair.CreateRevision, ModRevision: pair.ModRevision}
		}
		response.Kvs = append(response.Kvs, pair)
	}
	return response
}

func (s *Store) put(request *pb.PutRequest) {
	pair := &mvccpb.KeyValue{
		Key: bytes.Clone(request.Key), Value: bytes.Clone(request.Value), Lease: request.Lease,
		CreateRevision: s.revision + 1, ModRevision: s.revision + 1,
	}
	first, end := s.findRange(request.Key, nil)
	if end > first {
		pair.CreateRevision = s.pairs[first].CreateRevision
	}
	s.pairs = slices.Replace(s.pairs, first, end, pair)
	s.changes = append(s.changes, Change{KeyValue: pair})
}

func (s *Store) deleteRange(key, rangeEnd []byte) {
	first, end := s.findRange(key, rangeEnd)
	for _, pair := range s.pairs[first:end] {
		s.changes = append(s.changes, Change{pair, true})
	}
	s.pairs = slices.Delete(s.pairs, first, end)
}

// commit ends a revision, if anything changed.
func (s *Store) commit() {
	if len(s.changes) == 0 {
		return
	}
	s.revision++
	for _, change := range s.changes {
		if !change.IsDelete {
			s.notifyWatchers(change.KeyValue)
		}
	}
	if s.OnCommit != nil {
		s.OnCommit(s.revision, s.changes)
	}
	s.changes = nil
}
