package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// rsync opens no file whose size and time equal those of its copy.
func TestStatAloneShowsTheFailedWriterOfUnsavedBytes(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	for name, isFenced := range map[string]bool{"fenced": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
			runUntilPause(t, `perl -e 'syswrite(STDOUT, "unsaved"); syswrite(STDERR, "."); <STDIN>' 2>&4 > "$0"`, cluster.GetMount(0, "output"))
			require.NoError(t, os.Chmod(cluster.GetMount(1, "output"), 0o600), "the change that publishes the buffer")
			require.EqualValues(t, len("unsaved"), testfs.GetStat(t, cluster.GetMount(1, "output")).Size)
			client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.GetState().Endpoints})
			require.NoError(t, err)
			defer client.Close()
			pair, err := client.ReadKey(t.Context(), meta.ClassInode.Key(testfs.GetStat(t, cluster.GetMount(1, "output")).Ino))
			require.NoError(t, err)
			record, err := meta.DecodeInode(pair)
			require.NoError(t, err)
			writer := record.UnfinishedWriters[0].Incarnation

			cluster.GetNode(0).Kill()
			if isFenced {
				cluster.Run("fence", cluster.GetState().Nodes[0].Name).RequireSuccess(t)
			}
			require.Eventually(t, func() bool {
				snapshot, err := client.Read(t.Context(), kv.Get(meta.ClassAlive.Key(writer)), kv.Get(meta.ClassSilence.Key(writer)))
				return err == nil && (!snapshot.Results[0].GetFirst().Exists() || meta.IsSilenceConfirmed(snapshot.Results[1].GetFirst()))
			}, time.Minute, 100*time.Millisecond)
			for _, node := range []int{2, 1} {
				require.EqualValues(t, len("unsaved")+1, testfs.GetStat(t, cluster.GetMount(node, "output")).Size, "node %d", node)
			}
		})
	}
}

func TestStatOfUnsavedBytesFencesNoPausedWriter(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_FENCE_GRACE=2m"}})
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "output"), unix.O_WRONLY|unix.O_CREAT)
	writer.Require(newWriteCall([]byte("unsaved")))
	harness.WaitUntil(t, "the publication", func() bool { return testfs.GetStat(t, cluster.GetMount(1, "output")).Size > 0 })
	cluster.GetNode(0).Pause()
	for range 10 {
		time.Sleep(time.Second)
		testfs.GetStat(t, cluster.GetMount(1, "output"))
	}
	cluster.GetNode(0).Resume()
	writer.Require(newWriteCall([]byte(" rest")))
	writer.Require(closeCall)
	testfs.RequireContent(t, cluster.GetMount(1, "output"), "unsaved rest")
}

// compatStatSource calls stat64 of the i386 ABI for the file "output". Its exit code is the low byte of the size.
const compatStatSource = `
.globl _start
_start:	mov $195, %eax; mov $path, %ebx; mov $status, %ecx; int $0x80
	mov $status, %ecx; mov 44(%ecx), %ebx; mov $1, %eax; int $0x80
.data
path:	.asciz "output"
status:	.zero 128
`

func TestStatOfThe32BitABICountsTheUnreadableByte(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "gcc")
	programs := map[string]string{}
	for _, mode := range []string{"-m32", "-m64"} {
		programs[mode] = filepath.Join(t.TempDir(), "stat")
		compiler := exec.CommandContext(t.Context(), "gcc", mode, "-static", "-nostdlib", "-x", "assembler", "-o", programs[mode], "-")
		compiler.Stdin = strings.NewReader(compatStatSource)
		if output, err := compiler.CombinedOutput(); err != nil {
			t.Skipf("cannot build a program for x86 with %s: %s", mode, output)
		} else if err := exec.CommandContext(t.Context(), programs[mode]).Run(); err != nil {
			t.Skipf("the kernel lacks i386 emulation: %v", err)
		}
	}
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	runUntilPause(t, `{ env printf saved; pause; } > "$0"`, cluster.GetMount(0, "output"))
	cluster.GetNode(0).Kill()
	_, err := os.ReadFile(cluster.GetMount(1, "output"))
	require.Error(t, err)
	for mode, program := range programs {
		t.Run(mode, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), program)
			command.Dir = cluster.GetMount(1)
			require.Error(t, command.Run())
			require.Equal(t, len("saved")+1, command.ProcessState.ExitCode())
		})
	}
}

func TestReaderClosesAnOutputThatAnotherNodeHasAccepted(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	runUntilPause(t, `{ env printf saved; pause; } > "$0"`, cluster.GetMount(0, "output"))
	cluster.GetNode(0).Kill()
	_, err := os.ReadFile(cluster.GetMount(1, "output"))
	require.Error(t, err)
	reader, err := os.Open(cluster.GetMount(1, "output"))
	require.NoError(t, err)
	_, err = reader.Read(make([]byte, len("saved")))
	require.NoError(t, err)
	require.NoError(t, syscall.Removexattr(cluster.GetMount(2, "output"), meta.LostWritesXattr))
	require.NoError(t, reader.Close())
}
