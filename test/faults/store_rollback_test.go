package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
)

// All replicas return with older data, so the store itself cannot notice the loss. The node's lease and keys still exist.
func TestNodeRefusesAStoreWhoseRevisionWentBackwards(t *testing.T) {
	for _, store := range []string{"etcd", localcluster.StoreBuiltin} {
		t.Run(store, func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			dataDirectory, copyDirectory := t.TempDir(), t.TempDir()
			c := startCluster(t, clusterOptions{nodeCount: 1, store: store, dataDirectory: dataDirectory})
			n := c.nodes[0]
			restartWithCopy := func(source, target string) {
				require.NoError(t, killDaemons(c.replicas))
				for _, replica := range c.replicas {
					require.NoError(t, os.RemoveAll(filepath.Join(target, replica.name)))
					require.NoError(t, os.CopyFS(filepath.Join(target, replica.name), os.DirFS(filepath.Join(source, replica.name))))
				}
				require.NoError(t, c.recoverStore())
			}
			require.NoError(t, os.WriteFile(n.getPath("file"), []byte("old"), 0o644))
			restartWithCopy(dataDirectory, copyDirectory)
			for range 100 {
				require.NoError(t, os.WriteFile(n.getPath("file"), []byte("new"), 0o644))
			}

			for _, replica := range c.replicas {
				if store == localcluster.StoreBuiltin {
					replica.arguments = append(replica.arguments, "--trust-data")
				}
			}
			restartWithCopy(copyDirectory, dataDirectory)
			require.ErrorIs(t, startCall(func() error { return os.Mkdir(n.getPath("directory"), 0o755) }).wait(), syscall.EIO)
			// Any lost incarnation fails calls for a moment. This one must not be replaced.
			require.NoError(t, waitUntil("the refusal to join again", waitTimeout, func() bool {
				log, _ := os.ReadFile(n.logPath)
				return bytes.Contains(log, []byte(`"cannot join the volume again"`)) && bytes.Contains(log, []byte("revision went backwards"))
			}))
			require.ErrorIs(t, startCall(func() error {
				_, err := os.ReadFile(n.getPath("file"))
				return err
			}).wait(), syscall.EIO)
		})
	}
}
