package nbdclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

// Timeouts count ticks, so that a pause of this process is not taken for the server's silence.
const (
	tickInterval = time.Second
	// unhealthyTicks of silence fail CheckHealth.
	unhealthyTicks = 4
	// minReplyTimeoutTicks of silence end a link. The timeout doubles for each further link without a reply, because the disk may be slow.
	minReplyTimeoutTicks = 10
	maxReplyTimeoutTicks = 40
	// readTimeoutTicks is the age from which a read is not sent again. A write has no timeout: it could still land.
	readTimeoutTicks = 60

	resumeDelay       = 200 * time.Millisecond
	resumeDialTimeout = 4 * time.Second
)

var (
	errNoReply     = errors.New("the server does not reply")
	errReadTimeout = fmt.Errorf("a read has had no reply for %s", readTimeoutTicks*tickInterval)
)

// enforceDeadlines runs until the connection has ended.
func (c *connection) enforceDeadlines() {
	for wait.Sleep(c.lifetime, tickInterval) == nil {
		if silent := c.countTick(); silent != nil {
			silent.stream.Close(errNoReply)
		}
	}
}

// countTick returns the link if that has timed out.
func (c *connection) countTick() (silent *link) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tickCount++
	if c.link == nil {
		c.silentTicks++
		c.failExpiredReads()
	} else if len(c.pending) == 0 {
		c.silentTicks = 0
	} else if c.silentTicks, c.link.silentTicks = c.silentTicks+1, c.link.silentTicks+1; c.link.silentTicks > c.replyTimeoutTicks {
		c.replyTimeoutTicks = min(2*c.replyTimeoutTicks, maxReplyTimeoutTicks)
		return c.link
	}
	return nil
}

// failExpiredReads requires mutex, and that there is no link, which could fill their buffers.
func (c *connection) failExpiredReads() {
	for cookie, r := range c.pending {
		if r.command == commandRead && c.tickCount-r.startTick >= readTimeoutTicks {
			delete(c.pending, cookie)
			r.finish(fmt.Errorf("NBD server %s: %w", c.address, errReadTimeout))
		}
	}
}

// resumeSession replaces a lost link. It ends the connection only if the server refuses. At most one call runs at a time.
func (c *connection) resumeSession(cause error) {
	slog.Warn("resuming the connection to an NBD server", "server", c.address, "cause", cause)
	for wait.Sleep(c.lifetime, resumeDelay) == nil {
		c.session.Attempt++
		c.session.ConfirmedServerID = ""
		if serverID := c.confirmedServerID.Swap(nil); serverID != nil {
			c.session.ConfirmedServerID = *serverID
		}
		stream, export, err := c.dialExport(resumeDialTimeout)
		if errors.Is(err, errRefused) || errors.Is(err, errNoIdentity) {
			slog.Error("cannot resume the connection to an NBD server", "server", c.address, "error", err)
			c.close(err)
		} else if err != nil {
			if err.Error() != cause.Error() {
				slog.Warn("still resuming the connection to an NBD server", "server", c.address, "error", err)
			}
			cause = err
		} else if c.startLink(stream, export) {
			slog.Info("resumed the connection to an NBD server", "server", c.address, "provisional", export.isProvisional)
			return
		}
	}
}

// startLink takes over stream, and sends every pending request on it. It reports false if stream or the connection has ended.
func (c *connection) startLink(stream *rawio.Stream, export exportInfo) (isStarted bool) {
	l := &link{connection: c, stream: stream, isProvisional: export.isProvisional}
	stream.Start(eventloop.Main, l)
	c.mutex.Lock()
	if isStarted = c.err == nil && !l.isClosed; isStarted {
		c.link = l
		for _, cookie := range slices.Sorted(maps.Keys(c.pending)) {
			if r := c.pending[cookie]; !c.isWithheld(r) {
				r.queue(stream, cookie)
			}
		}
		if l.isProvisional && c.owner != nil {
			ctx, cancel := context.WithCancel(c.lifetime)
			l.cancelConfirmation = cancel
			go c.confirmAccess(ctx, l, c.owner, export.description.ServerID)
		}
	}
	if c.mutex.Unlock(); isStarted {
		stream.Flush()
	} else {
		stream.Close(ErrConnectionLost)
	}
	return isStarted
}

// isWithheld requires mutex. It reports whether r waits for a later link. Without an owner a write is sent, and rejected.
func (c *connection) isWithheld(r *request) bool {
	return c.link == nil || (r.command != commandRead && c.link.isProvisional && c.owner != nil)
}

// checkHealth returns an error if the connection has ended, has no link, or has requests without replies.
func (c *connection) checkHealth() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil && (c.link == nil || c.silentTicks > unhealthyTicks) {
		return fmt.Errorf("NBD server %s has not replied for %s", c.address, time.Duration(c.silentTicks)*tickInterval)
	}
	return c.err
}
