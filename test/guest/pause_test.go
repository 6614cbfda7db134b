package guest

import (
	"bufio"
	"flag"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var isPausable = flag.Bool("pausable", false, "the test runs in a guest of test/guest/run, with --accel tcg or kvm")

func readRTC(t *testing.T) time.Duration {
	seconds, err := strconv.Atoi(strings.TrimSpace(testfs.ReadText(t, "/sys/class/rtc/rtc0/since_epoch")))
	require.NoError(t, err)
	return time.Duration(seconds) * time.Second
}

// P5: the store is stopped, so any answer comes from a cache. Another machine could have changed the file during the pause.
func TestPausedMachineAnswersNothingFromItsCaches(t *testing.T) {
	if !*isPausable {
		t.Skip("-pausable is not set")
	}
	const pause = 8 * time.Second
	port := testfs.OpenFile(t, "/dev/ttyS2", unix.O_RDWR|unix.O_NOCTTY)
	settings, err := unix.IoctlGetTermios(int(port.Fd()), unix.TCGETS)
	require.NoError(t, err)
	settings.Lflag &^= unix.ECHO
	require.NoError(t, unix.IoctlSetTermios(int(port.Fd()), unix.TCSETS, settings))
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	node, replica := cluster.GetNode(0), cluster.GetReplica(0)
	reader := testfs.OpenInProcess(t, cluster.GetMount(0, "file"), unix.O_CREAT|unix.O_RDWR)
	reader.Require(testfs.Call{Operation: testfs.Write, Data: []byte("cached")})
	read := testfs.Call{Operation: testfs.Read}
	reader.FillCache(read)
	replica.Pause()
	defer replica.Resume()
	require.Equal(t, "cached", string(reader.Require(read).Data), "an answer without the store")

	start, rtcStart := time.Now(), readRTC(t)
	_, err = port.WriteString(strconv.Itoa(int(pause.Seconds())) + "\n")
	require.NoError(t, err)
	_, err = bufio.NewReader(port).ReadString('\n')
	require.NoError(t, err)
	guestTime, hostTime := time.Since(start), readRTC(t)-rtcStart
	t.Logf("the guest's clock has advanced by %v, and its RTC by %v", guestTime, hostTime)
	require.Less(t, guestTime, time.Second)
	require.GreaterOrEqual(t, hostTime, pause-time.Second)

	time.Sleep(20 * time.Millisecond) // A busy node reads its RTC only that often.
	reader.Start(read)
	reader.RequireBlocked(3 * time.Second)
	require.Contains(t, node.ReadLog(), "this machine was paused")
	replica.Resume()
	require.Equal(t, "cached", string(reader.WaitResult().Data))
	harness.WaitUntil(t, "the replica notices the pause", func() bool { return strings.Contains(replica.ReadLog(), "this machine was paused") })
	require.NoError(t, os.Remove(cluster.GetMount(0, "file")))
}
