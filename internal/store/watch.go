package store

import (
	"errors"
	"io"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/state"
)

const (
	progressInterval = 5 * time.Second
	// noWatchID is the ID of a rejected watch, and of a progress response for all watches.
	noWatchID = -1
	// watchResponseBytes is the size after which a response ends at the next revision boundary.
	watchResponseBytes = 1 << 20
)

type streamWatch struct {
	state.Watch
	span           wire.Span
	progressNotify bool
}

// watchStream serves the watches of one gRPC stream from the local state, on one goroutine.
type watchStream struct {
	server  *server
	history *state.History
	stream  pb.Watch_WatchServer
	watches map[int64]*streamWatch
	nextID  int64
	ready   chan struct{}
}

func (current *server) Watch(stream pb.Watch_WatchServer) error {
	ctx := stream.Context()
	// A serving leader is up to date even if its recovery has not been recorded yet.
	if err := current.checkRecovered(); err != nil && !current.replica.GetStatus().Serving {
		return err
	}
	watching := &watchStream{server: current, history: current.replica.Engine.History, stream: stream, watches: map[int64]*streamWatch{}, ready: make(chan struct{}, 1)}
	defer func() {
		for _, watch := range watching.watches {
			watching.history.RemoveWatch(&watch.Watch)
		}
	}()
	requests, receiveErrors := make(chan *pb.WatchRequest), make(chan error, 1)
	go receiveWatchRequests(stream, requests, receiveErrors)
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	requiresLeader := len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)) > 0
	for {
		var err error
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case err = <-receiveErrors:
		case request := <-requests:
			err = watching.handleRequest(request)
		case <-watching.ready:
			err = watching.sendEvents(math.MaxInt64, false)
		case <-ticker.C:
			if requiresLeader && current.replica.GetStatus().Leader == 0 {
				return rpctypes.ErrGRPCNoLeader
			}
			err = watching.sendEvents(math.MaxInt64, true)
		}
		if err != nil {
			return err
		}
	}
}

func receiveWatchRequests(stream pb.Watch_WatchServer, requests chan<- *pb.WatchRequest, receiveErrors chan<- error) {
	for {
		request, err := stream.Recv()
		if err != nil {
			if !errors.Is(err, io.EOF) {
				receiveErrors <- err
			}
			return
		}
		select {
		case requests <- request:
		case <-stream.Context().Done():
			return
		}
	}
}

func (watching *watchStream) sendResponse(revision int64, response *pb.WatchResponse) error {
	response.Header = watching.server.buildHeader()
	response.Header.Revision = revision
	return watching.stream.Send(response)
}

func (watching *watchStream) handleRequest(request *pb.WatchRequest) error {
	revision := watching.history.GetRevision()
	switch typed := request.RequestUnion.(type) {
	case *pb.WatchRequest_CreateRequest:
		return watching.createWatch(typed.CreateRequest, revision)
	case *pb.WatchRequest_CancelRequest:
		if id := typed.CancelRequest.WatchId; watching.watches[id] != nil {
			return watching.cancelWatch(id, revision, 0)
		}
	case *pb.WatchRequest_ProgressRequest:
		if err := watching.sendEvents(revision, false); err != nil {
			return err
		}
		for _, watch := range watching.watches {
			if watch.StartRevision > revision+1 {
				return nil // the client would resume that watch before its start revision
			}
		}
		return watching.sendResponse(revision, &pb.WatchResponse{WatchId: noWatchID})
	}
	return nil
}

func (watching *watchStream) createWatch(request *pb.WatchCreateRequest, revision int64) error {
	span := wire.Span{Key: max(string(request.Key), "\x00"), End: string(request.RangeEnd)}
	watch := &streamWatch{Watch: state.Watch{StartRevision: request.StartRevision, PrevKV: request.PrevKv, Ready: watching.ready}, span: span, progressNotify: request.ProgressNotify}
	watch.Start, watch.End = span.Bounds()
	for _, filter := range request.Filters {
		watch.NoPut = watch.NoPut || filter == pb.WatchCreateRequest_NOPUT
		watch.NoDelete = watch.NoDelete || filter == pb.WatchCreateRequest_NODELETE
	}
	id, rejection := request.WatchId, ""
	switch {
	case request.StartRevision < 0:
		rejection = rpctypes.ErrCompacted.Error()
	case watch.End != "" && watch.Start >= watch.End:
		rejection = "mvcc: watcher range is empty"
	case id != 0 && watching.watches[id] != nil:
		rejection = "mvcc: duplicate watch ID provided on the WatchStream"
	case id == 0:
		for watching.watches[watching.nextID] != nil {
			watching.nextID++
		}
		id = watching.nextID
		watching.nextID++
	}
	if rejection != "" {
		return watching.sendResponse(revision, &pb.WatchResponse{WatchId: noWatchID, Created: true, Canceled: true, CancelReason: rejection})
	}
	watching.watches[id] = watch
	return watching.sendResponse(watching.history.AddWatch(&watch.Watch), &pb.WatchResponse{WatchId: id, Created: true})
}

func (watching *watchStream) cancelWatch(id, revision, compactRevision int64) error {
	watching.history.RemoveWatch(&watching.watches[id].Watch)
	delete(watching.watches, id)
	return watching.sendResponse(revision, &pb.WatchResponse{WatchId: id, Canceled: true, CompactRevision: compactRevision})
}

// sendEvents sends the queued events up to maxRevision and, if withProgress is set, the due progress notifications.
func (watching *watchStream) sendEvents(maxRevision int64, withProgress bool) error {
	for id, watch := range watching.watches {
		events, revision, compactRevision := watching.history.TakeEventsUpTo(&watch.Watch, maxRevision)
		var err error
		if compactRevision != 0 {
			err = watching.cancelWatch(id, revision, compactRevision)
		} else if len(events) == 0 && withProgress && watch.progressNotify && watch.StartRevision <= revision+1 {
			err = watching.sendResponse(revision, &pb.WatchResponse{WatchId: id})
		}
		for len(events) > 0 && err == nil {
			count, size := 0, 0
			for ; count < len(events) && (size < watchResponseBytes || events[count].Kv.ModRevision == events[count-1].Kv.ModRevision); count++ {
				size += proto.Size(events[count])
			}
			err = watching.sendResponse(events[count-1].Kv.ModRevision, &pb.WatchResponse{WatchId: id, Events: events[:count]})
			events = events[count:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}
