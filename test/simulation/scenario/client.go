package scenario

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// client is a single-threaded program. Its id as a process and lock owner is index+1.
type client struct {
	*simulation
	index int
	// current is the process that serves the running action.
	current *process
	// workingDirectory may have been moved or removed since it was looked up.
	workingDirectory uint64
	files            []*openFile
	isVerifier       bool
}

type action struct {
	weight int
	run    func(*client)
}

var actions = []action{
	{2, (*client).statPath},
	{1, (*client).statRepeatedly},
	{1, func(c *client) { c.listDirectory(c.drawDirectory()) }},
	{1, (*client).scanDirectory},
	{2, (*client).pollDirectory},
	{2, (*client).makeDirectory},
	{1, (*client).makeSymbolicLink},
	{1, (*client).linkPath},
	{2, (*client).removePath},
	{3, (*client).renamePath},
	{1, (*client).publishUnsavedFile},
	{1, (*client).watchKernelSize},
	{1, (*client).watchBroadcasts},
	{1, (*client).changeMode},
	{1, (*client).changeXattr},
	{1, (*client).getXattr},
	{2, func(c *client) { c.openPath() }},
	{2, useFile((*client).closeFile)},
	{5, useFile((*client).readRandomRange)},
	{1, useFile((*client).readRepeatedly)},
	{1, useFile((*client).seekBoundary)},
	{4, useFile(func(c *client, f *openFile) { c.writeBatch(f, model.Write) })},
	{4, useFile(func(c *client, f *openFile) { c.writeBatch(f, model.Append) })},
	{2, useFile(func(c *client, f *openFile) { c.truncateFile(f, nil) })},
	{1, useFile((*client).allocateRange)},
	{1, useFile((*client).loadFromMapping)},
	{1, useFile((*client).storeToMapping)},
	{1, useFile((*client).recallBusyMapping)},
	{2, useFile((*client).writeUnderLock)},
	{1, useFile((*client).lockRepeatedly)},
}

func (c *client) runActions() {
	for range c.actionsPerRound {
		c.waitBetweenCalls()
		n := c.nodes[c.index%c.nodeCount]
		if c.isSequential {
			n = random.Choose(c.random, c.nodes...)
		}
		if c.current = n.process.Load(); c.current == nil {
			time.Sleep(time.Second)
		} else if c.hasFollower && n.index == 0 {
			if c.random.DrawBool(0.3) {
				c.followChanges()
			}
		} else if c.overwriteRate > 0 && c.random.DrawBool(c.overwriteRate) {
			c.overwriteRepeatedly()
		} else {
			actions[drawIndex(c.random, c.actionWeights)].run(c)
		}
	}
}

// waitBetweenCalls is sometimes long enough for locks, hints and buffers to time out.
func (c *client) waitBetweenCalls() {
	if c.random.DrawBool(0.005) {
		time.Sleep(c.random.DrawDuration(time.Second, 12*time.Second))
	}
	time.Sleep(c.random.DrawDuration(c.maxThinkTime/100, c.maxThinkTime))
}

// errInterruptedAfterChange replaces a vfs.ErrNotificationPending that an interruption explains.
var errInterruptedAfterChange = errors.New("interrupted after the change")

// invoke makes a call, which a signal may interrupt, and sets its interval.
func (c *client) invoke(interval *model.Interval, call func(context.Context) error) error {
	ctx := context.Background()
	if !c.isVerifier && c.random.DrawBool(c.interruptRate) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.random.DrawDuration(c.maxStoreLatency/20, 20*c.maxStoreLatency))
		defer cancel()
	}
	interval.Call = c.advanceTime()
	c.logf("client%d on %s calls at %d", c.index, c.current.name, interval.Call)
	err := call(ctx)
	interval.Return = c.advanceTime()
	if ctx.Err() != nil && errors.Is(err, vfs.ErrNotificationPending) {
		return errInterruptedAfterChange
	}
	return err
}

// backOffAfterFailure keeps a client from spending all its actions on a node that is down.
func (c *client) backOffAfterFailure() {
	time.Sleep(c.random.DrawDuration(10*time.Millisecond, time.Second))
}
