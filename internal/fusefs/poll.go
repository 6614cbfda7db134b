package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// pollRequest and pollReply contain fuse_poll_in and fuse_poll_out, which go-fuse does not export.
type pollRequest struct {
	fuse.InHeader
	handle, _ uint64
	_, events uint32
}

type pollReply struct{ events, _ uint32 }

var alwaysReady = pollReply{events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDNORM | unix.EPOLLWRNORM}

// tryAnswerPoll answers the POLL of a caller outside this process's PID namespace, because that is its only
// sign of io_uring, which polls before it continues a read. Any other caller gets ENOSYS, after which the
// kernel sends no POLL at all. That saves a request for each file that a Go program opens.
func (s *Server) tryAnswerPoll(in *pollRequest) (isAnswered bool) {
	if in.Pid != 0 {
		s.hasDeclinedPolls.Store(true)
		return false
	}
	history := &s.operations.files.get(in.handle).history
	if in.events&(unix.EPOLLIN|unix.EPOLLHUP) == unix.EPOLLIN { // poll, select and epoll always add EPOLLHUP.
		history.isPolledByRing.Store(true)
		if in.events != unix.EPOLLIN { // io_arm_poll_handler, and not the readiness check before each attempt.
			history.announceContinuation()
		}
	}
	sendReply(s, in.Unique, fuse.OK, alwaysReady)
	return true
}
