package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/test/harness"
)

const leaseIDCount = 3

// requestGenerator produces seeded random requests on a small key space.
type requestGenerator struct {
	*rand.Rand
	revision int64
}

func (generator *requestGenerator) generateKey() []byte {
	key := make([]byte, 1+generator.IntN(3))
	for index := range key {
		key[index] = "\x00abcd\xff"[generator.IntN(6)]
	}
	if generator.IntN(300) == 0 {
		return nil
	}
	return key
}

func (generator *requestGenerator) generateSpan() (key, end []byte) {
	key = generator.generateKey()
	switch choice := generator.IntN(40); {
	case choice < 24:
		return key, nil
	case choice < 37:
		return key, append(slices.Clone(key), 0xff)
	case choice < 39:
		return key, generator.generateKey()
	}
	return key, []byte{0}
}

func (generator *requestGenerator) generateValue() []byte {
	return make([]byte, []int{0, 1, 2, 130, 300}[generator.IntN(5)])
}

func (generator *requestGenerator) generateRevision() int64 {
	return max(generator.revision-generator.Int64N(200), 0) * generator.Int64N(2)
}

func (generator *requestGenerator) generateRange() *pb.RangeRequest {
	request := &pb.RangeRequest{Limit: generator.Int64N(4), KeysOnly: generator.IntN(4) == 0, CountOnly: generator.IntN(6) == 0}
	request.Key, request.RangeEnd = generator.generateSpan()
	switch generator.IntN(8) {
	case 0:
		request.SortOrder = pb.RangeRequest_SortOrder(generator.IntN(4))
	case 1:
		request.MinModRevision, request.MaxModRevision = generator.generateRevision(), generator.generateRevision()
	case 2:
		request.MinCreateRevision, request.MaxCreateRevision = generator.generateRevision(), generator.generateRevision()
	case 3:
		// etcd's order of equal sort values is stable only when ascending and for at most 12 keys.
		request.Key = append(generator.generateKey(), 'a')
		request.RangeEnd = append(slices.Clone(request.Key), 0xff)
		request.SortOrder, request.SortTarget = pb.RangeRequest_ASCEND, pb.RangeRequest_SortTarget(1+generator.IntN(3))
	}
	return request
}

func (generator *requestGenerator) generatePut() *pb.PutRequest {
	request := &pb.PutRequest{Key: generator.generateKey(), Value: generator.generateValue(), PrevKv: generator.IntN(2) == 0}
	if generator.IntN(8) == 0 {
		request.Lease = 1 + generator.Int64N(leaseIDCount)
	}
	return request
}

func (generator *requestGenerator) generateDelete() *pb.DeleteRangeRequest {
	key, end := generator.generateSpan()
	return &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: generator.IntN(2) == 0}
}

func (generator *requestGenerator) generateCompare() *pb.Compare {
	compare := &pb.Compare{Result: pb.Compare_CompareResult(generator.IntN(4)), Target: pb.Compare_CompareTarget(generator.IntN(5))}
	compare.Key, compare.RangeEnd = generator.generateSpan()
	operandTarget := compare.Target
	if generator.IntN(20) == 0 {
		operandTarget = pb.Compare_MOD
	}
	switch operandTarget {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: generator.Int64N(3)}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: generator.generateRevision()}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: generator.generateRevision()}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: generator.generateValue()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: generator.Int64N(leaseIDCount)}
	}
	return compare
}

func (generator *requestGenerator) generateTxn(depth int) *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for range generator.IntN(3) {
		txn.Compare = append(txn.Compare, generator.generateCompare())
	}
	for _, branch := range []*[]*pb.RequestOp{&txn.Success, &txn.Failure} {
		for range generator.IntN(5 - depth) {
			operation := &pb.RequestOp{}
			switch choice := generator.IntN(10); {
			case choice < 2:
				operation.Request = &pb.RequestOp_RequestRange{RequestRange: generator.generateRange()}
			case choice < 3:
				operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: generator.generateDelete()}
			case choice < 7 || depth == 2:
				operation.Request = &pb.RequestOp_RequestPut{RequestPut: generator.generatePut()}
			default:
				operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: generator.generateTxn(depth + 1)}
			}
			*branch = append(*branch, operation)
		}
	}
	return txn
}

func (generator *requestGenerator) generateCall() (method string, request, response proto.Message) {
	leaseID := 1 + generator.Int64N(leaseIDCount)
	switch choice := generator.IntN(100); {
	case choice < 20:
		return pb.KV_Range_FullMethodName, generator.generateRange(), &pb.RangeResponse{}
	case choice < 35:
		return pb.KV_Put_FullMethodName, generator.generatePut(), &pb.PutResponse{}
	case choice < 40:
		return pb.KV_DeleteRange_FullMethodName, generator.generateDelete(), &pb.DeleteRangeResponse{}
	case choice < 44:
		return pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: leaseID, TTL: 3600}, &pb.LeaseGrantResponse{}
	case choice < 45:
		return pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: leaseID}, &pb.LeaseRevokeResponse{}
	case choice < 47:
		return pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: leaseID, Keys: true}, &pb.LeaseTimeToLiveResponse{}
	}
	return pb.KV_Txn_FullMethodName, generator.generateTxn(0), &pb.TxnResponse{}
}

// normalizeResponse removes what may differ: IDs, remaining TTLs and the count of a truncated range.
func normalizeResponse(response proto.Message) {
	if withHeader, ok := response.(interface{ GetHeader() *pb.ResponseHeader }); ok && withHeader.GetHeader() != nil {
		header := withHeader.GetHeader()
		header.ClusterId, header.MemberId, header.RaftTerm = 0, 0, 0
	}
	switch typed := response.(type) {
	case *pb.RangeResponse:
		if typed.GetMore() {
			typed.Count = 0
		}
	case *pb.LeaseTimeToLiveResponse:
		typed.TTL = min(typed.TTL, 1)
		slices.SortFunc(typed.Keys, slices.Compare)
	case *pb.TxnResponse:
		for _, nested := range typed.GetResponses() {
			normalizeResponse(nested.GetResponseRange())
			normalizeResponse(nested.GetResponseTxn())
		}
	}
}

func requireEqualMessages(t *testing.T, expected, actual, request proto.Message) {
	if !proto.Equal(expected, actual) {
		require.Equal(t, prototext.Format(expected), prototext.Format(actual), "request: %v", request)
	}
}

// startWatch receives in the background. Its result returns the events, whose last one must be at lastRevision.
func startWatch(t *testing.T, connection *grpc.ClientConn, request *pb.WatchCreateRequest) (collectEvents func(lastRevision int64) *pb.WatchResponse) {
	stream, err := pb.NewWatchClient(connection).Watch(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	responses := make(chan *pb.WatchResponse, 2*differentialCallCount)
	var streamErr error
	go func() {
		defer close(responses)
		for {
			var response *pb.WatchResponse
			if response, streamErr = stream.Recv(); streamErr != nil {
				return
			}
			responses <- response
		}
	}()
	return func(lastRevision int64) *pb.WatchResponse {
		var events []*mvccpb.Event
		for len(events) == 0 || events[len(events)-1].Kv.ModRevision < lastRevision {
			response, isOpen := <-responses
			if !isOpen {
				require.NoError(t, streamErr)
			}
			require.False(t, response.Canceled, "watch response: %v", response)
			events = append(events, response.Events...)
		}
		return &pb.WatchResponse{Events: events}
	}
}

const differentialCallCount = 1500

func TestResponsesAndEventsEqualEtcd(t *testing.T) {
	t.Parallel()
	for seed, environment := range [][]string{nil, {"LEASEFS_CHECKPOINT_INTERVAL=5ms", "LEASEFS_STORE_CACHE=0"}, stressEnvironment} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			for attempt := 1; compareWithEtcd(t, seed, environment); attempt++ {
				t.Logf("an election interrupted attempt %d", attempt)
				require.Less(t, attempt, 4, "an election interrupted every attempt")
			}
		})
	}
}

// getTerm returns 0 if the replica does not answer.
func getTerm(replica *testReplica) uint64 {
	response, _ := replica.getStatus()
	return response.GetRaftTerm()
}

// compareWithEtcd stops early if a stall of the machine causes an election, which leaves a call's outcome unknown.
func compareWithEtcd(t *testing.T, seed int, environment []string) (isInterrupted bool) {
	reference := dialStore(t, harness.StartCluster(t, harness.Options{StoreOnly: true, Replicas: 1, Store: "etcd"}).GetState().Endpoints[0])
	cluster := startCluster(t, 3, environment...)
	generator := &requestGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
	initialTerm := getTerm(cluster.replicas[0])
	compareCall := func(connection *grpc.ClientConn, method string, request, expected proto.Message) {
		if isInterrupted {
			return
		}
		actual := proto.Clone(expected)
		expectedErr, actualErr := reference.Invoke(t.Context(), method, request, expected), connection.Invoke(t.Context(), method, request, actual)
		if isInterrupted = status.Code(actualErr) == codes.Unavailable; isInterrupted {
			harness.WaitUntil(t, "an election that explains "+actualErr.Error(), func() bool { return getTerm(cluster.replicas[0]) > initialTerm })
			return
		}
		requireEqualMessages(t, status.Convert(expectedErr).Proto(), status.Convert(actualErr).Proto(), request)
		normalizeResponse(expected)
		normalizeResponse(actual)
		requireEqualMessages(t, expected, actual, request)
		if txn, ok := expected.(*pb.TxnResponse); ok && expectedErr == nil {
			generator.revision = txn.Header.Revision
		}
	}
	// etcd's watches start first, because it compacts its history after a minute.
	expectedWatches := map[*pb.WatchCreateRequest]func(int64) *pb.WatchResponse{}
	for _, request := range []*pb.WatchCreateRequest{
		{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: 1, PrevKv: true},
		{Key: []byte("bb"), StartRevision: 2},
		{Key: []byte("b"), RangeEnd: []byte("c"), StartRevision: 100, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}},
	} {
		expectedWatches[request] = startWatch(t, reference, request)
	}
	for index := range differentialCallCount {
		method, request, response := generator.generateCall()
		compareCall(cluster.replicas[index%3].connection, method, request, response)
	}

	// A last put and delete in every watched range mark the end of its events.
	compareCall(cluster.replicas[0].connection, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("bb")}, &pb.PutResponse{})
	compareCall(cluster.replicas[0].connection, pb.KV_Txn_FullMethodName, &pb.TxnRequest{}, &pb.TxnResponse{})
	compareCall(cluster.replicas[0].connection, pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: []byte("bb")}, &pb.DeleteRangeResponse{})
	if isInterrupted {
		return true
	}
	require.Greater(t, generator.revision, int64(300))
	leader, _ := cluster.findRoles()
	for request, collectExpected := range expectedWatches {
		lastRevision := generator.revision + 1
		requireEqualMessages(t, collectExpected(lastRevision), startWatch(t, leader.connection, request)(lastRevision), request)
	}
	return false
}
