package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/test/history"
)

// In the Owned workload each node changes values of its own, which it keeps cached by rereading them. Further
// threads of that node read a value during each change, and so does another node. That shows a cache which
// outlives the commit of its own node's change, even if it is dropped before the call returns.

const (
	ownersPerGroup = 2
	// stepsPerValue is the mean number of steps after which an owner and its observer turn to the next value.
	stepsPerValue = 12
	// concurrentReaderCount is the number of threads that read on the owner during a change.
	concurrentReaderCount = 2
)

func formatOwnedPath(owner int, value OwnedValue) string {
	return fmt.Sprintf("%s/%s", formatGroup(history.Owned, owner), value.Name)
}

func prepareOwned(directory string, group int) error {
	for index := range ownersPerGroup {
		for _, value := range OwnedValues {
			path := filepath.Join(directory, formatOwnedPath(group*ownersPerGroup+index, value))
			if err := os.MkdirAll(path, 0o755); err != nil {
				return err
			}
			if err := value.Create(path); err != nil {
				return fmt.Errorf("create %q: %w", path, err)
			}
		}
	}
	return nil
}

// ownedClient is a client of the Owned workload.
type ownedClient struct {
	*client
	// lastRead and lastWritten hold the latest stamps by object.
	lastRead, lastWritten map[string]uint64
	lastListing           []history.Entry
	// now is the recorder's time after the latest call. All nodes share that clock, so it selects the value.
	now time.Duration
}

func newOwnedClient(c *client) *ownedClient {
	return &ownedClient{client: c, lastRead: map[string]uint64{}, lastWritten: map[string]uint64{}}
}

func newOwnedStep(base *client) func() {
	c, ownerCount := newOwnedClient(base), min(base.NodeCount, base.getGroupCount()*ownersPerGroup)
	owner, stepInterval := (c.Node+c.index)%ownerCount, time.Duration(float64(time.Second)/c.Rate)
	isOwner := c.index == 0 && owner == c.Node
	return func() {
		value := OwnedValues[(int(c.now/(stepsPerValue*stepInterval))+owner)%len(OwnedValues)]
		object := formatOwnedPath(owner, value)
		for count := 0; count < 3 && !c.hasFailed; count++ {
			time.Sleep(stepInterval / 8)
			if isOwner || !value.changesListing || c.hasListingChanged(object) {
				c.readValue(object, value)
			}
		}
		if isOwner && !c.hasFailed && c.chooseOneIn(3) && c.lastWritten[object] < maxOwnedStamp {
			c.changeValue(object, value)
		}
	}
}

// hasListingChanged lets an observer wait for a change without a lock on the value. The recall of that lock
// would delay the change until the owner's own caches had expired.
func (c *ownedClient) hasListingChanged(object string) bool {
	result := c.recordList(operation{Name: object})
	hasChanged := !slices.Equal(result.Entries, c.lastListing)
	c.lastListing, c.now = result.Entries, time.Duration(result.Return)
	return hasChanged && !result.HasFailed()
}

// getPath returns a path that leads through the client's root descriptor.
func (c *ownedClient) getPath(object string) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", c.root, object)
}

func (c *ownedClient) readValue(object string, value OwnedValue) {
	result := c.recordTransfer(operation{Object: object, Action: history.Read}, func(result *operation) error {
		stamp, err := value.Read(c.getPath(object), c.lastRead[object])
		if err == nil {
			result.Runs, c.lastRead[object] = []history.Run{{Stamp: stamp}}, stamp
		}
		return err
	})
	c.now = time.Duration(result.Return)
}

func (c *ownedClient) changeValue(object string, value OwnedValue) {
	var readers sync.WaitGroup
	returned := make(chan struct{})
	for index := range concurrentReaderCount {
		reader := newOwnedClient(&client{Config: c.Config, workload: c.workload, recorder: c.recorder, root: c.root})
		reader.lastRead[object] = c.lastRead[object]
		readers.Go(func() { reader.readUntil(returned, object, value, time.Duration(2+index)*500*time.Microsecond) })
	}
	stamp := max(c.lastWritten[object], history.InitialStamp) + 1
	c.lastWritten[object] = stamp
	c.recordTransfer(operation{Object: object, Action: history.Write, Stamp: stamp}, func(*operation) error {
		return value.Write(c.getPath(object), stamp)
	})
	close(returned)
	readers.Wait()
}

// readUntil reads at growing intervals, which bounds the number of reads during a slow change.
func (c *ownedClient) readUntil(done <-chan struct{}, object string, value OwnedValue, interval time.Duration) {
	for ; !c.hasFailed; interval += interval / 2 {
		select {
		case <-done:
			return
		case <-time.After(interval):
			c.readValue(object, value)
		}
	}
}

func auditOwned(base *client) {
	c := newOwnedClient(base)
	for owner := range c.getGroupCount() * ownersPerGroup {
		for _, value := range OwnedValues {
			c.readValue(formatOwnedPath(owner, value), value)
		}
	}
}
