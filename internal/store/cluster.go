package store

import (
	"context"
	"net"
	"net/url"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

func (current *server) formatURLs(address string) []string {
	switch {
	case address == "":
		return nil
	case current.config.ServerTLS != nil:
		return []string{"https://" + address}
	}
	return []string{"http://" + address}
}

func (current *server) listMembers() (members []*pb.Member) {
	for _, member := range current.replica.Engine.GetMetadata().Members {
		members = append(members, &pb.Member{
			ID: member.ID, Name: member.Name, IsLearner: member.IsLearner,
			PeerURLs: current.formatURLs(member.PeerAddress), ClientURLs: current.formatURLs(member.ClientAddress),
		})
	}
	return members
}

func (current *server) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	serve := func() (*pb.MemberListResponse, error) {
		return &pb.MemberListResponse{Header: current.buildHeader(), Members: current.listMembers()}, nil
	}
	if !request.Linearizable && current.checkRecovered() == nil {
		return serve()
	}
	return serveOnLeader(ctx, current, pb.Cluster_MemberList_FullMethodName, request, serve)
}

// MemberAdd always adds a learner. Unless the request asks for one, the leader promotes it as soon
// as it has caught up, so that adding a member never reduces availability.
func (current *server) MemberAdd(ctx context.Context, request *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	if len(request.PeerURLs) != 1 {
		return nil, rpctypes.ErrGRPCMemberBadURLs
	}
	peerURL, err := url.Parse(request.PeerURLs[0])
	if err == nil {
		_, _, err = net.SplitHostPort(peerURL.Host)
	}
	if err != nil {
		return nil, rpctypes.ErrGRPCMemberBadURLs
	}
	return serveOnLeader(ctx, current, pb.Cluster_MemberAdd_FullMethodName, request, func() (*pb.MemberAddResponse, error) {
		id, err := current.replica.AddMember(ctx, peerURL.Host, !request.IsLearner)
		added := &pb.Member{ID: id, PeerURLs: current.formatURLs(peerURL.Host), IsLearner: true}
		return &pb.MemberAddResponse{Header: current.buildHeader(), Member: added, Members: current.listMembers()}, err
	})
}

func (current *server) MemberRemove(ctx context.Context, request *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	return serveOnLeader(ctx, current, pb.Cluster_MemberRemove_FullMethodName, request, func() (*pb.MemberRemoveResponse, error) {
		err := current.replica.RemoveMember(ctx, request.ID)
		return &pb.MemberRemoveResponse{Header: current.buildHeader(), Members: current.listMembers()}, err
	})
}

func (current *server) MemberPromote(ctx context.Context, request *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	return serveOnLeader(ctx, current, pb.Cluster_MemberPromote_FullMethodName, request, func() (*pb.MemberPromoteResponse, error) {
		err := current.replica.PromoteMember(ctx, request.ID)
		return &pb.MemberPromoteResponse{Header: current.buildHeader(), Members: current.listMembers()}, err
	})
}

// Status reports the version of the etcd API whose semantics the store follows, and that it has the frame protocol.
func (current *server) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	replicaStatus, diskBytes := current.replica.GetStatus(), int64(current.replica.Engine.GetStatistics().DiskBytes)
	response := &pb.StatusResponse{
		Header: current.buildHeader(), Version: version.Version + "+" + frame.VersionMetadata, DbSize: diskBytes, DbSizeInUse: diskBytes,
		Leader: replicaStatus.Leader, RaftTerm: replicaStatus.Term, StorageVersion: wire.StorageVersionPrefix + current.config.Version,
	}
	response.RaftIndex, response.RaftAppliedIndex = current.replica.GetProgress()
	for _, member := range current.replica.Engine.GetMetadata().Members {
		response.IsLearner = response.IsLearner || member.ID == replicaStatus.ID && member.IsLearner
	}
	if replicaStatus.ID == 0 {
		return nil, current.describeRecovery(replicaStatus) // Leader == MemberId == 0 would look like a leader
	}
	if replicaStatus.Recovery != "" {
		response.Errors = append(response.Errors, replicaStatus.Recovery)
	}
	if err := current.replica.CheckProgress(); err != nil {
		response.Errors = append(response.Errors, err.Error())
	}
	if replicaStatus.Leader == 0 {
		response.Errors = append(response.Errors, rpctypes.ErrNoLeader.Error())
	}
	return response, nil
}

// Alarm reports no alarms: the store has no quota. `etcdctl endpoint health` calls it.
func (current *server) Alarm(_ context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action != pb.AlarmRequest_GET {
		return nil, status.Error(codes.Unimplemented, "leasefs store: alarms cannot be set or cleared")
	}
	return &pb.AlarmResponse{Header: current.buildHeader()}, nil
}
