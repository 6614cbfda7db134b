package transport

import (
	"encoding/binary"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

// startRelay returns a relay that writes to a pipe, and sleeps at the normal priority on the CPU of the main thread.
func startRelay(t *testing.T) (relay *replyRelay, output, input *os.File) {
	if os.Geteuid() != 0 || hasRaceDetector() {
		t.Skip("the relay needs CAP_SYS_NICE and a build without -race")
	}
	output, input, err := os.Pipe()
	require.NoError(t, err)
	relay, exited := new(replyRelay), make(chan struct{})
	go func() {
		defer close(exited)
		runtime.LockOSThread()
		relay.run(input.Fd())
	}()
	t.Cleanup(func() {
		relay.stop()
		<-exited
		_, _ = output.Close(), input.Close()
	})
	require.Eventually(t, func() bool {
		relay.pinToCallerCPU(uint32(os.Getpid()), wait.GetMonotonicTime())
		return atomic.LoadUint32(&relay.command) == relayPolls
	}, time.Minute, time.Millisecond)
	relay.suspend()
	return relay, output, input
}

// offerReply is tryWrite for a loaded machine. It wakes a relay that has stopped polling because its senders had no CPU,
// and leaves it at the normal priority, because any busy thread starves one under SCHED_IDLE.
func offerReply(relay *replyRelay, parts ...unix.Iovec) bool {
	if relay.tryChangeCommand(relaySleeps, relayPolls) {
		relay.wakeThread()
	}
	return relay.tryWrite(parts...)
}

func TestEachReplyIsWrittenOnceByTheRelayOrItsSender(t *testing.T) {
	const senderCount, minRelayedCount, replyBytes = 2, 20, 16
	relay, output, _ := startRelay(t)
	var lastID, relayedCount atomic.Uint64
	var expectedIDs [senderCount][]uint64
	var senders sync.WaitGroup
	startTime := time.Now()
	needsMoreReplies := func() bool {
		count, elapsed := relayedCount.Load(), time.Since(startTime)
		return (count < minRelayedCount && elapsed < time.Minute) || (count < 100*minRelayedCount && elapsed < time.Second)
	}
	for index := range senderCount {
		senders.Go(func() {
			for needsMoreReplies() {
				id := lastID.Add(1)
				if half := binary.LittleEndian.AppendUint64(nil, id); offerReply(relay, NewPart(half), NewPart(half)) {
					expectedIDs[index] = append(expectedIDs[index], id)
					relayedCount.Add(1)
					clear(half)
				}
			}
		})
	}
	senders.Wait()
	require.GreaterOrEqual(t, relayedCount.Load(), uint64(minRelayedCount), "replies that the relay took within a minute")
	require.NoError(t, output.SetReadDeadline(time.Now().Add(time.Minute)))
	var writtenIDs []uint64
	for reply := make([]byte, replyBytes); len(writtenIDs) < int(relayedCount.Load()); {
		_, err := io.ReadFull(output, reply)
		require.NoError(t, err)
		require.Equal(t, reply[:8], reply[8:])
		writtenIDs = append(writtenIDs, binary.LittleEndian.Uint64(reply))
	}
	require.ElementsMatch(t, append(expectedIDs[0], expectedIDs[1]...), writtenIDs)
}

func TestStalledRelayDeclinesRepliesAndFinishesAtNormalPriority(t *testing.T) {
	relay, output, input := startRelay(t)
	capacity, err := unix.FcntlInt(input.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = input.Write(make([]byte, capacity))
	require.NoError(t, err)
	for deadline := time.Now().Add(time.Minute); !offerReply(relay, NewPart([]byte("taken"))); {
		require.True(t, time.Now().Before(deadline), "the relay took no reply within a minute")
	}
	relay.suspend()
	relay.pinToCallerCPU(uint32(os.Getpid()), wait.GetMonotonicTime())
	require.Equal(t, relayPolls, atomic.LoadUint32(&relay.command))
	require.False(t, relay.tryWrite(NewPart([]byte("other"))))

	getPolicy := func() uint32 {
		attributes, err := unix.SchedGetAttr(int(relay.thread.Load()), 0)
		require.NoError(t, err)
		return attributes.Policy
	}
	require.EqualValues(t, unix.SCHED_IDLE, getPolicy())
	relay.suspend()
	require.EqualValues(t, unix.SCHED_NORMAL, getPolicy())
	content := make([]byte, capacity+len("taken"))
	_, err = io.ReadFull(output, content)
	require.NoError(t, err)
	require.Equal(t, "taken", string(content[capacity:]))
}

func TestReplyThatTheRelayDoesNotTakeIsWithdrawn(t *testing.T) {
	relay := &replyRelay{command: relayPolls}
	require.False(t, relay.tryWrite(NewPart([]byte("reply"))))
	require.Equal(t, slotEmpty, relay.slot)
}
