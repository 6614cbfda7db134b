package faults

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// All processes stop for longer than a lease lasts, as on a machine that stalls.
func TestStallOfAllProcessesKeepsTheLease(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"builtin", "etcd"} {
		t.Run(store, func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			c := startCluster(t, clusterOptions{nodeCount: 2, store: store})
			file := testfs.OpenFile(t, c.nodes[0].getPath("locked"), unix.O_RDWR|unix.O_CREAT)
			require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
			resumeStore, err := stopReplicas(c, []int{0, 1, 2})
			require.NoError(t, cmp.Or(err, c.nodes[0].pause()))
			time.Sleep(8 * time.Second)
			require.NoError(t, cmp.Or(c.nodes[0].resume(), resumeStore(), c.recoverAll()))
			time.Sleep(2 * time.Second) // A revocation can follow the first heartbeat.

			_, err = file.WriteString("data")
			require.NoError(t, cmp.Or(err, file.Close()))
		})
	}
}
