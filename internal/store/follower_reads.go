package store

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/store/frame"
	"github.com/leasefs/leasefs/internal/store/rpc"
	"github.com/leasefs/leasefs/internal/store/wire"
)

// maxAdmissionWait is how long a follower waits for entries before it refers a read to the leader.
const maxAdmissionWait = 40 * time.Millisecond

var (
	errNoFollowerLease = status.Error(codes.Unavailable, "leasefs store: this replica has no lease for follower reads")
	errFollowerBehind  = status.Error(codes.Aborted, "leasefs store: this follower has not applied a write that the read must see")
	errFollowerWrite   = status.Error(codes.InvalidArgument, "leasefs store: a follower read has a put or a delete")
)

func (current *server) tryServeFollowerRead(call *frame.Call) bool {
	if len(call.Request.Payload) > maxPooledBytes {
		return false
	}
	request := acquireInlineRequest()
	defer request.release()
	response, err := current.readAsFollower(context.Background(), &request.parser, call.Request, request.response, false)
	if err == nil {
		request.response = response
		call.Respond(current.buildFollowerResponse(response[rpc.PrefixSize:], nil))
	}
	return err == nil
}

func (current *server) serveFollowerRead(ctx context.Context, request frame.Message) frame.Message {
	ctx, cancel := context.WithTimeout(ctx, maxAdmissionWait)
	defer cancel()
	return current.buildFollowerResponse(current.readAsFollower(ctx, &wire.Parser{}, request, nil, true))
}

func (current *server) buildFollowerResponse(response []byte, err error) frame.Message {
	message := buildFrameResponse(response, current.replica.GetStatus(), err)
	if err == nil {
		message.Kind = frame.KindFollowerRead
		followerReads.Inc()
	} else {
		refusedFollowerReads.Inc()
	}
	return message
}

// readAsFollower appends the response to buffer.
func (current *server) readAsFollower(ctx context.Context, parser *wire.Parser, request frame.Message, buffer []byte, mayBlock bool) ([]byte, error) {
	operation, err := parser.Parse(wire.KindTxn, request.Payload)
	if err != nil {
		return nil, err
	} else if parser.HasWrites {
		return nil, errFollowerWrite
	}
	mark, minRevision, offset := current.readLeases.GetMark(), int64(request.Argument), len(buffer)
	admission, isReady, isAdmitted := current.replica.AdmitFollowerRead(operation, minRevision)
	switch {
	case !isAdmitted:
		err = errNoFollowerLease
	case !mayBlock && isReady:
		buffer, err = current.replica.Engine.TryRead(operation, buffer)
	case mayBlock && current.replica.WaitForAdmission(ctx, admission, minRevision):
		buffer, err = current.replica.Engine.Read(operation, buffer)
	default:
		err = cmp.Or(ctx.Err(), errFollowerBehind) // After a timeout, the client avoids this follower.
	}
	if err == nil && !current.replica.ConfirmAdmission(admission) {
		err = errNoFollowerLease
	} else if err == nil && admission.MayLeaseKeys {
		buffer = current.readLeases.Grant(operation, mark, buffer, offset)
	}
	return buffer, err
}

// waitUntilRevealed follows a look at the keys of span, and returns once no write that it may have seen is hidden.
func (current *server) waitUntilRevealed(span wire.Span) {
	if current.config.FollowerReads {
		time.Sleep(current.replica.GetHiddenDelay(&wire.Operation{Kind: wire.KindRange, Span: span}))
	}
}
