package pathcall

import (
	"strings"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// This file mirrors preload/library/preload.c. Any change needs a new protocolVersion, because a reload keeps the programs running.
const (
	protocolVersion = 0x6c667301

	xattrPrefix = "system.leasefs.channel."
	// attachXattr is followed by the decimal descriptor of the channel's memfd. It also submits the first call.
	attachXattr = xattrPrefix + "attach."
	submitXattr = xattrPrefix + "submit"

	channelBytes   = 8192
	maxPathBytes   = 4095
	maxXattrBytes  = 255
	textBytes      = 4560
	replyDataBytes = 3480
)

// IsRequest reports whether a GETXATTR with name is for Server.HandleRequest.
func IsRequest(name string) bool { return strings.HasPrefix(name, xattrPrefix) }

type operation uint32

const (
	operationStat operation = iota + 1
	operationAccess
	operationReadLink
	operationGetXattr
	operationListXattrs
)

// The bits of arguments.flags.
const (
	flagFollowsLink = 1 << iota
	// flagHasUnprivilegedRealUser marks an access(2) that checks a real user other than root.
	flagHasUnprivilegedRealUser
)

// The values of sharedMemory.state.
const (
	stateWaiting = iota
	statePolling
	stateClosed
)

// resultDeclined sends the caller to the mount. Other negative results are an errno.
const resultDeclined = -1 << 20

// start is the directory at which a walk begins.
type start struct{ inode, mountID uint64 }

type arguments struct {
	start start
	// startDescriptor may be AT_FDCWD. It is -1 for an absolute path, whose start is the mount point.
	startDescriptor int32
	operation       operation
	flags           uint32
	// modeOrBufferBytes is the mode of operationAccess, and otherwise the size of the caller's buffer.
	modeOrBufferBytes      uint32
	pathLength, nameLength uint16
	rootDescriptor         int32
}

// sharedMemory is the content of a channel. The thread increments callSequence after it has written a call, and the node copies that to
// replySequence after it has written the reply. The thread can change any field at any time.
type sharedMemory struct {
	version      uint32
	callSequence atomic.Uint32
	arguments    arguments
	// text is the path, and then the name of an extended attribute.
	text [textBytes]byte

	replySequence atomic.Uint32
	state         atomic.Uint32
	result        int32
	_             uint32
	attributes    fuse.Attr
	data          [replyDataBytes]byte
}

// call is a private copy of the call in a channel.
type call struct {
	arguments
	path, xattrName string
}

func (m *sharedMemory) copyCall() (_ call, isValid bool) {
	c := call{arguments: m.arguments}
	if c.pathLength > maxPathBytes || c.nameLength > maxXattrBytes {
		return c, false
	}
	text := string(m.text[:c.pathLength+c.nameLength])
	c.path, c.xattrName = text[:c.pathLength], text[c.pathLength:]
	return c, strings.IndexByte(text, 0) < 0
}
