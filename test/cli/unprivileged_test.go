package cli

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

func TestUpAsUnprivilegedUser(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("every other test already runs as an unprivileged user")
	}
	const nobodyID = 65534
	binary := filepath.Join(harness.CreateDirectory(t), "leasefs")
	harness.RunProgram(t, nil, "install", harness.GetBinary(t), binary).RequireSuccess(t)
	cluster := harness.NewCluster(t)
	require.NoError(t, os.Chown(cluster.Directory, nobodyID, nobodyID))
	runAsNobody := func(arguments ...string) harness.Result {
		return harness.RunProgram(t, nil, "setpriv", append([]string{"--reuid=65534", "--regid=65534", "--clear-groups"}, arguments...)...)
	}

	result := runAsNobody(binary, "up", "--detach", "--dir", cluster.Directory, "--nodes", "2", "--replicas", "1")
	if runAsNobody("test", "-w", "/dev/fuse").ExitCode != 0 {
		result.RequireFailure(t, "access to /dev/fuse")
		t.Skip("only root can open /dev/fuse on this machine")
	}
	result.RequireSuccess(t)
	runAsNobody("sh", "-c", `echo content > "$0"`, cluster.GetMount(0, "file")).RequireSuccess(t)
	// The opener exits, so node 1 finds no descriptor of the file, which has no name either. 0x541B is FIONREAD.
	const printKernelSizes = `open(R, "+>", $ARGV[1]) or die; $opener = $$; exit if fork; select(undef, undef, undef, 0.01) while getppid == $opener;
		sub print_size { ioctl(R, 0x541B, $size = "") or die; print unpack("i", $size) }
		open(T, ">>", $ARGV[0]) and open(W, ">>", $ARGV[0]) and unlink $ARGV[0] or die;
		print W "abc"; close W or die; print_size; truncate(T, 1) or die; print_size`
	require.Equal(t, "31", runAsNobody("perl", "-e", printKernelSizes, cluster.GetMount(0, "log"), cluster.GetMount(1, "log")).RequireSuccess(t))
	// The last step is an io_submit of 4096 bytes from an invalid address, after which the kernel truncates the file to its own size.
	const printRemoteSizes = `($local, $remote, $setup, $submit, $direct) = @ARGV; sysopen(W, $local, 0101 | $direct) or die;
		sub append { open(A, ">>", $remote) or die; print A "abc"; close A or die }
		append; print sysseek(W, 0, 2); truncate($remote, 1) or die; print sysseek(W, 0, 2); append;
		syscall(0 + $setup, 1, $context = pack("Q", 0)) == 0 or die; $block = pack("x16 S S L Q Q Q x16", 1, 0, fileno W, 4096, 4096, 0);
		syscall(0 + $submit, unpack("Q", $context), 1, $list = pack("P", $block)) == 1 or die; close W; print -s $remote`
	require.Equal(t, "314", runAsNobody("perl", "-e", printRemoteSizes, cluster.GetMount(1, "sizes"), cluster.GetMount(0, "sizes"),
		strconv.Itoa(unix.SYS_IO_SETUP), strconv.Itoa(unix.SYS_IO_SUBMIT), strconv.Itoa(unix.O_DIRECT)).RequireSuccess(t))
	cluster.GetNode(1).Kill()
	runAsNobody(binary, "up", "--detach", "--dir", cluster.Directory).RequireSuccess(t)
	require.Equal(t, "content\n", runAsNobody("cat", cluster.GetMount(1, "file")).RequireSuccess(t))
	runAsNobody(binary, "down", "--dir", cluster.Directory).RequireSuccess(t)
	requireNoMounts(t, cluster.Directory)
}
