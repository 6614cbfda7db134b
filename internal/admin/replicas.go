package admin

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const replicaTimeout = 2 * time.Second

// Replica is the state of a member of the key store, or of an endpoint that matches none.
type Replica struct {
	Endpoint string `json:"endpoint"`
	// Name is empty if the endpoint matches no member, or no replica could list the members.
	Name string `json:"name,omitempty"`
	// State is leader, follower, learner, no-leader, waiting or unreachable.
	State string `json:"state"`
	// Version is that of the etcd API. LeasefsVersion is empty for etcd, and before 0.4.
	Version        string `json:"version,omitempty"`
	LeasefsVersion string `json:"leasefs_version,omitempty"`
	RaftTerm       uint64 `json:"raft_term"`
	AppliedIndex   uint64 `json:"applied_index"`
	DatabaseBytes  int64  `json:"database_bytes"`
	Error          string `json:"error,omitempty"`
	// Warning describes a difference between the configured endpoints and the members.
	Warning string `json:"warning,omitempty"`

	id uint64
	// members is the list that this replica reports.
	members []*pb.Member
}

// listReplicas returns the configured endpoints, and then the members that are not among them.
func listReplicas(ctx context.Context, config kv.Config) []Replica {
	var replicas []Replica
	for _, endpoint := range config.Endpoints {
		replicas = append(replicas, Replica{Endpoint: endpoint})
	}
	probeReplicas(ctx, config, replicas)
	var newest Replica
	for _, replica := range replicas {
		if replica.members != nil && replica.AppliedIndex >= newest.AppliedIndex {
			newest = replica
		}
	}
	for index, replica := range replicas {
		if position := slices.IndexFunc(newest.members, replica.isMember); position >= 0 {
			replicas[index].Name = newest.members[position].GetName()
		} else if newest.members != nil {
			replicas[index].Warning = "is in --endpoints, but no member has this address"
		}
	}
	for _, member := range newest.members {
		if !slices.ContainsFunc(replicas, func(replica Replica) bool { return replica.isMember(member) }) {
			added := Replica{Endpoint: getAddress(member.GetClientURLs()), Name: member.GetName(), Warning: "is a member, but is missing from --endpoints"}
			if added.Endpoint == "" {
				added.Warning = "is the member with the peer address " + getAddress(member.GetPeerURLs()) + ", which has never started"
			}
			replicas = append(replicas, added)
		}
	}
	probeReplicas(ctx, config, replicas[len(config.Endpoints):])
	return replicas
}

// getAddress returns the host and port of the first URL, or "".
func getAddress(urls []string) (address string) {
	if len(urls) > 0 {
		_, address, _ = strings.Cut(urls[0], "://")
	}
	return address
}

func (r *Replica) isMember(member *pb.Member) bool {
	return r.id == member.GetID() || r.Endpoint == getAddress(member.GetClientURLs()) || slices.Contains(member.GetClientURLs(), r.Endpoint)
}

func probeReplicas(ctx context.Context, config kv.Config, replicas []Replica) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for index := range replicas {
		if replicas[index].State = "unreachable"; replicas[index].Endpoint != "" {
			probes.Go(func() { replicas[index].readState(ctx, config) })
		}
	}
	probes.Wait()
}

func (r *Replica) readState(ctx context.Context, config kv.Config) {
	var response *pb.StatusResponse
	connection, err := kv.DialEndpoint(config, r.Endpoint)
	if err == nil {
		defer connection.Close()
		response, err = pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
	}
	if err != nil {
		r.Error = status.Convert(err).Message()
		if _, reason, isWaiting := strings.Cut(r.Error, wire.NotReadyText); isWaiting {
			r.State, r.Error = "waiting", reason
		}
		return
	}
	list, _ := pb.NewClusterClient(connection).MemberList(ctx, &pb.MemberListRequest{}) // Any replica's list is enough.
	r.id, r.members, r.Version, r.Error = response.GetHeader().GetMemberId(), list.GetMembers(), response.GetVersion(), strings.Join(response.GetErrors(), "; ")
	r.RaftTerm, r.AppliedIndex, r.DatabaseBytes = response.GetRaftTerm(), response.GetRaftAppliedIndex(), response.GetDbSize()
	if version, isBundled := strings.CutPrefix(response.GetStorageVersion(), wire.StorageVersionPrefix); isBundled {
		r.LeasefsVersion = version
	}
	switch {
	case response.GetLeader() == 0:
		r.State = "no-leader"
	case response.GetLeader() == r.id:
		r.State = "leader"
	case response.GetIsLearner():
		r.State = "learner"
	default:
		r.State = "follower"
	}
}
