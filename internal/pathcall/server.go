package pathcall

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// channelLifetime bounds a call, the resources of a thread that has exited, and the use of a directory or security label that it has given up.
	channelLifetime = time.Second
	// A channel has two descriptors, one mapping and up to maxStartCount directories.
	maxChannelCount     = 512
	maxUserChannelCount = 128
	// minEvictionIdleTime is how long a channel has to be unused before it makes room for another of its user.
	minEvictionIdleTime = 20 * time.Millisecond
)

var errUnusableMount = errors.New("the mount is in another namespace, is id-mapped, or has a mount below it")

// Server answers the calls of all channels of one mount.
type Server struct {
	fs     FileSystem
	pacer  Pacer
	mounts mountTable

	lifetime context.Context
	end      context.CancelFunc
	// polled is set with each of pollerWakeups, and cleared by the poller.
	polled        atomic.Pointer[channel]
	pollerWakeups chan struct{}
	startPoller   sync.Once

	mutex sync.Mutex
	// latest has the latest channel of each thread, and unreleased each channel that may have resources or a running call.
	latest      map[uint32]*channel
	unreleased  map[*channel]struct{}
	isSuspended bool
}

// NewServer returns the server for the mounts of the FUSE connection with the number device.
func NewServer(fs FileSystem, pacer Pacer, device uint64) *Server {
	s := &Server{
		fs: fs, pacer: pacer, mounts: mountTable{device: device}, pollerWakeups: make(chan struct{}, 1),
		latest: map[uint32]*channel{}, unreleased: map[*channel]struct{}{},
	}
	s.lifetime, s.end = context.WithCancel(context.Background())
	return s
}

// HandleRequest serves a GETXATTR for which IsRequest. If it reports true, the thread's channel has the reply to its call.
func (s *Server) HandleRequest(thread Thread, name string) (isAnswered bool) {
	var c *channel
	if suffix, isAttach := strings.CutPrefix(name, attachXattr); isAttach {
		var err error
		if c, err = s.attachChannel(thread, suffix); err != nil {
			slog.Debug("a thread of 'leasefs exec' has to use the mount", "thread", thread.ID, "error", err)
		}
	} else if name == submitXattr {
		s.mutex.Lock()
		c = s.latest[thread.ID]
		s.mutex.Unlock()
	}
	if c == nil {
		return false
	} else if c.thread != thread {
		c.end()
		return false
	}
	c.hasWaitingRequest.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasWaitingRequest.Store(false); c.isOpen() && c.hasCall() {
		c.answerCall(true)
	}
	if !c.isOpen() {
		return false
	}
	s.offerPolling(c)
	return true
}

func (s *Server) attachChannel(thread Thread, descriptorText string) (*channel, error) {
	descriptor, err := strconv.ParseUint(descriptorText, 10, 31)
	if err != nil {
		return nil, err
	}
	c, err := s.addChannel(thread)
	if err != nil {
		return nil, err
	}
	s.startPoller.Do(func() { go s.runPoller() })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	context.AfterFunc(c.lifetime, func() { s.removeChannel(c) })
	if err := c.open(int32(descriptor)); err != nil {
		c.end()
		return nil, err
	}
	return c, nil
}

// addChannel counts a channel before it has any resource.
func (s *Server) addChannel(thread Thread) (*channel, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isSuspended || s.lifetime.Err() != nil {
		return nil, errors.New("the node is reloading or stopping")
	} else if previous := s.latest[thread.ID]; previous != nil {
		previous.end()
	}
	now, userCount := wait.GetMonotonicTime(), 0
	for c := range s.unreleased {
		if c.thread.UID != thread.UID {
			continue
		} else if userCount++; userCount > maxUserChannelCount/2 && now-time.Duration(c.usedAt.Load()) > minEvictionIdleTime {
			c.end()
		}
	}
	if userCount >= maxUserChannelCount || len(s.unreleased) >= maxChannelCount {
		return nil, fmt.Errorf("user %d has %d of the node's %d channels", thread.UID, userCount, len(s.unreleased))
	}
	c := &channel{server: s, thread: thread}
	c.lifetime, c.end = context.WithTimeout(s.lifetime, channelLifetime)
	c.usedAt.Store(int64(now))
	s.latest[thread.ID], s.unreleased[c] = c, struct{}{}
	return c, nil
}

func (s *Server) removeChannel(c *channel) {
	c.release()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.unreleased, c); s.latest[c.thread.ID] == c {
		delete(s.latest, c.thread.ID)
	}
}

// SetSuspended ends all channels and refuses new ones, or ends that state.
func (s *Server) SetSuspended(isSuspended bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isSuspended = isSuspended; isSuspended {
		for c := range s.unreleased {
			c.end()
		}
	}
}

// IsIdle reports whether there is no channel, and so no running call.
func (s *Server) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unreleased) == 0
}

// Close ends all channels, and does not wait for their calls.
func (s *Server) Close() { s.end() }
