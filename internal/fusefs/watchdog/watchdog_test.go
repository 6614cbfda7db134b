package watchdog

import (
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

func mountDevice(t *testing.T) *transport.Device {
	if os.Geteuid() != 0 {
		t.Skip("a node needs root")
	}
	device, err := transport.Mount("test", t.TempDir(), nil, 1<<20)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = device.Unmount(), device.Close() })
	return device
}

// The kernel gives the device number of a removed mount to the next mount. The test simulates that with the number of another one.
func TestWatchdogSparesAMountThatReusesTheDeviceNumber(t *testing.T) {
	removed, successor := mountDevice(t), mountDevice(t)
	state, err := mountstate.Create(t.TempDir(), successor.Number)
	require.NoError(t, err)
	watchdog, err := Start(removed, state, Volume{})
	require.NoError(t, err)
	require.NoError(t, removed.Unmount())
	removed.Number = successor.Number
	watchdog.Finish()
	require.True(t, removed.HasEnded())
	require.False(t, successor.HasEnded())
	require.NoFileExists(t, state.GetFile().Name())
}

// fakePageCache has the pages of one file, and blocks an invalidation at a locked one until unlocked is closed.
type fakePageCache struct {
	mutex        sync.Mutex
	isLocked     map[int64]bool
	unlocked     chan struct{}
	isPresent    []bool
	blockedCount int
}

func (c *fakePageCache) invalidate(_ uint64, offset, length int64) {
	pageBytes := int64(os.Getpagesize())
	for page := offset / pageBytes; page < min((offset+length)/pageBytes, int64(len(c.isPresent))); page++ {
		c.mutex.Lock()
		if c.isPresent[page] = false; c.isLocked[page] {
			c.blockedCount++
			c.mutex.Unlock()
			<-c.unlocked
			continue
		}
		c.mutex.Unlock()
	}
}

func TestDropPassesLockedPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := fakePageCache{isLocked: map[int64]bool{0: true, 77777: true, 99999: true}, unlocked: make(chan struct{}), isPresent: make([]bool, 100000)}
		for page := range cache.isPresent {
			cache.isPresent[page] = true
		}
		for page := range int64(32) { // A readahead.
			cache.isLocked[5003+page] = true
		}
		defer close(cache.unlocked)
		var backlog backlog
		go dropPages(cache.invalidate, map[uint64]bool{2: true}, func() bool { return true }, &backlog)
		time.Sleep(time.Second)
		require.Empty(t, backlog.listInodes())
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		require.NotContains(t, cache.isPresent, true)
		t.Logf("%d blocked calls for %d locked pages", cache.blockedCount, len(cache.isLocked))
	})
}
