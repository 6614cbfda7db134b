package transport

// The opcodes of linux/fuse.h that a node serves. go-fuse does not export them.
const (
	OpLookup           = 1
	OpForget           = 2
	OpGetAttributes    = 3
	OpSetAttributes    = 4
	OpReadLink         = 5
	OpSymlink          = 6
	OpMakeNode         = 8
	OpMakeDirectory    = 9
	OpUnlink           = 10
	OpRemoveDirectory  = 11
	OpRename           = 12
	OpLink             = 13
	OpOpen             = 14
	OpRead             = 15
	OpWrite            = 16
	OpStatFS           = 17
	OpRelease          = 18
	OpFsync            = 20
	OpSetXattr         = 21
	OpGetXattr         = 22
	OpListXattr        = 23
	OpRemoveXattr      = 24
	OpFlush            = 25
	OpOpenDirectory    = 27
	OpReadDirectory    = 28
	OpReleaseDirectory = 29
	OpGetLock          = 31
	OpSetLock          = 32
	OpSetLockWait      = 33
	OpCreate           = 35
	OpInterrupt        = 36
	OpDestroy          = 38
	OpPoll             = 40
	OpNotifyReply      = 41
	OpBatchForget      = 42
	OpFallocate        = 43
	OpRename2          = 45
	OpLseek            = 46
	OpSyncFS           = 50
	OpTemporaryFile    = 51
)
