package fusefs

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/leasefs/leasefs/internal/metrics"
)

// The opcodes of linux/fuse.h that the server treats specially. go-fuse does not export them.
const (
	opLookup           = 1
	opForget           = 2
	opGetAttributes    = 3
	opReadLink         = 5
	opMakeDirectory    = 9
	opUnlink           = 10
	opRename           = 12
	opOpen             = 14
	opRead             = 15
	opWrite            = 16
	opRelease          = 18
	opGetXattr         = 22
	opListXattr        = 23
	opInit             = 26
	opReadDirectory    = 28
	opReleaseDirectory = 29
	opSetLockWait      = 33
	opInterrupt        = 36
	opIoctl            = 39
	opPoll             = 40
	opNotifyReply      = 41
	opBatchForget      = 42
	opRename2          = 45
	opCopyFileRange    = 47
	opCopyFileRange64  = 53
)

var operationNames = [...]string{
	opLookup: "lookup", opGetAttributes: "getattr", 4: "setattr", opReadLink: "readlink", 6: "symlink", 8: "mknod",
	opMakeDirectory: "mkdir", opUnlink: "unlink", 11: "rmdir", opRename: "rename", 13: "link", opOpen: "open", opRead: "read",
	opWrite: "write", 17: "statfs", opRelease: "release", 20: "fsync", 21: "setxattr", opGetXattr: "getxattr",
	opListXattr: "listxattr", 24: "removexattr", 25: "flush", 27: "opendir", opReadDirectory: "readdir",
	opReleaseDirectory: "releasedir", 31: "getlk", 32: "setlk", opSetLockWait: "setlkw", 35: "create", 43: "fallocate",
	opRename2: "rename", 46: "lseek", 51: "create",
}

var durationObservers = func() (observers [len(operationNames)]prometheus.Observer) {
	for opcode, name := range operationNames {
		if name != "" {
			observers[opcode] = metrics.RequestDuration.WithLabelValues(name)
		}
	}
	return observers
}()

func observeDuration(opcode uint32, duration time.Duration) {
	if int(opcode) < len(durationObservers) && durationObservers[opcode] != nil {
		durationObservers[opcode].Observe(duration.Seconds())
	}
}
