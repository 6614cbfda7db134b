package fusefs

import (
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/metrics"
)

var operationNames = [...]string{
	transport.OpLookup: "lookup", transport.OpGetAttributes: "getattr", transport.OpSetAttributes: "setattr", transport.OpReadLink: "readlink",
	transport.OpSymlink: "symlink", transport.OpMakeNode: "mknod", transport.OpMakeDirectory: "mkdir", transport.OpUnlink: "unlink",
	transport.OpRemoveDirectory: "rmdir", transport.OpRename: "rename", transport.OpRename2: "rename", transport.OpLink: "link",
	transport.OpOpen: "open", transport.OpCreate: "create", transport.OpTemporaryFile: "create", transport.OpRead: "read", transport.OpWrite: "write",
	transport.OpFlush: "flush", transport.OpFsync: "fsync", transport.OpRelease: "release", transport.OpFallocate: "fallocate", transport.OpLseek: "lseek",
	transport.OpSetXattr: "setxattr", transport.OpGetXattr: "getxattr", transport.OpListXattr: "listxattr", transport.OpRemoveXattr: "removexattr",
	transport.OpOpenDirectory: "opendir", transport.OpReadDirectory: "readdir", transport.OpReleaseDirectory: "releasedir", transport.OpStatFS: "statfs",
	transport.OpGetLock: "getlk", transport.OpSetLock: "setlk", transport.OpSetLockWait: "setlkw",
}

var durationObservers = func() (observers [len(operationNames)]*metrics.Histogram) {
	for opcode, name := range operationNames {
		if firstOpcode := slices.Index(operationNames[:], name); firstOpcode < opcode {
			observers[opcode] = observers[firstOpcode]
		} else if name != "" {
			observers[opcode] = metrics.NewRequestHistogram(name)
		}
	}
	return observers
}()

func observeDuration(opcode uint32, duration time.Duration) {
	if int(opcode) < len(durationObservers) && durationObservers[opcode] != nil {
		durationObservers[opcode].Observe(duration.Seconds())
	}
}
