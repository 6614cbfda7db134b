package faults

import (
	"testing"
	"time"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
)

func TestOutageOfAllNodesFailsNoCall(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"etcd", "builtin"} {
		t.Run(store, func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			c := startCluster(t, clusterOptions{nodeCount: 3, diskSize: 256 << 20, store: store, grace: membership.DefaultGrace})
			c.checkHistoryWithFault(check.CommonOutage, history.AllNodes, func() error {
				for _, n := range c.nodes {
					defer n.proxy.Requests.Block()()
					defer n.proxy.Replies.Block()()
				}
				time.Sleep(15 * time.Second)
				return nil
			})
			c.requireNoRejoin()
		})
	}
}
