package store

import (
	"context"
	"encoding/json"
	"time"

	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/wait"
)

// Renewals are not replicated. So each follower asks the leader which leases are overdue, and keeps reporting their
// age if it is elected. They expire only a whole TTL after the election, because a renewal can have followed the report.
const (
	leaseServiceName  = "leasefs.Leases"
	listOverdueMethod = "ListOverdue"

	// maxRenewalInterval is the age from which a lease is overdue.
	maxRenewalInterval  = time.Second
	overduePollInterval = 200 * time.Millisecond
	// maxOverdueReportAge excludes a long outage, after which clients need their whole TTL to find the leader.
	maxOverdueReportAge = 3 * time.Second
	// minInheritedTime lets the holder of an overdue lease find the new leader.
	minInheritedTime = 1500 * time.Millisecond
)

// overdueReport has the remaining time of each overdue lease.
type overdueReport map[int64]time.Duration

// getReportedRemaining returns a lower bound of getRemaining, from which nodes compute the age of a lease.
func (leases *leaseDeadlines) getReportedRemaining(term uint64, id, ttl int64) time.Duration {
	remaining := leases.getRemaining(term, id, ttl, false)
	leases.mutex.Lock()
	defer leases.mutex.Unlock()
	if deadline, isInherited := leases.inherited[id]; isInherited {
		return min(remaining, time.Until(deadline))
	}
	return remaining
}

// listOverdue returns nothing if all leases are overdue, because the leader is then the likely cause.
func (leases *leaseDeadlines) listOverdue(term uint64, ttls map[int64]int64) overdueReport {
	report := overdueReport{}
	for id, ttl := range ttls {
		if remaining := leases.getReportedRemaining(term, id, ttl); remaining < time.Duration(ttl)*time.Second-maxRenewalInterval {
			report[id] = remaining
		}
	}
	if len(report) == len(ttls) {
		return nil
	}
	return report
}

func (leases *leaseDeadlines) setReport(report overdueReport) {
	leases.mutex.Lock()
	defer leases.mutex.Unlock()
	leases.report, leases.reportedAt = report, time.Now()
}

// inheritDeadlines returns the inherited deadlines of a new term, and requires mutex.
func (leases *leaseDeadlines) inheritDeadlines(now time.Time) map[int64]time.Time {
	deadlines := map[int64]time.Time{}
	if now.Sub(leases.reportedAt) <= maxOverdueReportAge {
		for id, remaining := range leases.report {
			deadlines[id] = now.Add(max(remaining, minInheritedTime))
		}
	}
	leases.report = nil
	return deadlines
}

func (current *server) registerOverdueService(rpcServer grpc.ServiceRegistrar) {
	rpcServer.RegisterService(&grpc.ServiceDesc{ServiceName: leaseServiceName, Methods: []grpc.MethodDesc{{
		MethodName: listOverdueMethod,
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			if err := decode(&rawMessage{}); err != nil {
				return nil, err
			} else if err := current.replica.ConfirmLeadership(ctx); err != nil {
				return nil, err
			}
			data, err := json.Marshal(current.leases.listOverdue(current.replica.GetStatus().Term, current.replica.Engine.ListLeases()))
			return &rawMessage{data}, err
		},
	}}}, nil)
}

// pollOverdueLeases ignores errors, because a missing report only delays a takeover.
func (current *server) pollOverdueLeases(ctx context.Context) {
	wait.Repeat(ctx, overduePollInterval, func() {
		replicaStatus := current.replica.GetStatus()
		if replicaStatus.Leader == replicaStatus.ID || replicaStatus.LeaderPeerAddress == "" {
			return
		}
		connection, err := current.leader.getConnection(replicaStatus, &current.config)
		if err != nil {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, maxRenewalInterval)
		defer cancel()
		var response rawMessage
		var report overdueReport
		err = connection.Invoke(ctx, "/"+leaseServiceName+"/"+listOverdueMethod, &rawMessage{}, &response, grpc.ForceCodecV2(newCodec()))
		if err == nil && json.Unmarshal(response.data, &report) == nil {
			current.leases.setReport(report)
		}
	})
}
