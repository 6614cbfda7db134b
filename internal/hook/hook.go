// Package hook gives tests pause points, injected faults and switches that each remove one safety
// mechanism. Without the build tag testhooks every function is empty and compiles to nothing.
//
// With the tag, a process polls the directory named by LEASEFS_HOOK_DIR every 10 ms. A file
// <directory>/<pid>/<name> sets the hook <name> for that process, and <directory>/all/<name> for
// all of them. Create hook files by rename, so that their content is complete. The content of a
// pause point's file selects the action:
//
//	stop   remove the file, create <directory>/<pid>.<name>.reached, and send SIGSTOP to the process
//	block  create the same .reached file, and block the caller until the hook file is removed
//
// Trace appends "<CLOCK_BOOTTIME ns> <event> <incarnation>" lines to <directory>/<pid>.trace.
// Tests that run the file system in their own process call Install instead.
package hook

// Name identifies a hook and is the name of its file.
type Name string

// Pause points.
const (
	BeforeDiskWrite       Name = "before-disk-write"
	BeforeCommit          Name = "before-commit"
	BeforeDiskRead        Name = "before-disk-read"
	BeforeReply           Name = "before-reply"
	AfterCallerAttach     Name = "after-caller-attach"
	BeforeHolderSearch    Name = "before-holder-search"
	DuringHolderSearch    Name = "during-holder-search"
	BeforeDescriptorProbe Name = "before-descriptor-probe"
	BeforeCachingReply    Name = "before-caching-reply"
	BeforeEarlyReadReply  Name = "before-early-read-reply"
	BeforeRecall          Name = "before-recall"
	BeforeHandleClose     Name = "before-handle-close"
	DuringHeldClose       Name = "during-held-close"
	BeforeRejoin          Name = "before-rejoin"
	BeforeFence           Name = "before-fence"
	AfterFence            Name = "after-fence"
	BeforeFenceRecord     Name = "before-fence-record"
	BeforeSuccessorChecks Name = "before-successor-checks"
	BeforeSuccessorJoin   Name = "before-successor-join"
	AfterSuccessorJoin    Name = "after-successor-join"
	AfterHandoverCommit   Name = "after-handover-commit"
	AfterHandoverAccept   Name = "after-handover-accept"
	BeforeBroadcastUpdate Name = "before-broadcast-update"
	AfterLookupRead       Name = "after-lookup-read"
	BeforeLookupReply     Name = "before-lookup-reply"
	BeforeStripeLabels    Name = "before-stripe-labels"
	BeforeInodeLockProbe  Name = "before-inode-lock-probe"
)

// Faults. DiskDelay, LookupDelay and ClockOffset hold a duration such as "50ms" or "-1h".
const (
	DiskWriteError Name = "disk-write-error"
	DiskDelay      Name = "disk-delay"
	LookupDelay    Name = "lookup-delay"
	ClockOffset    Name = "clock-offset"
)

// LockChildrenEagerly makes a node take the children lock of any directory at its first lookup there, and
// treat every directory as quiet.
const LockChildrenEagerly Name = "lock-children-eagerly"

// HideKernelFeatures makes a node mount without the optional features that Linux 5.15 lacks.
const HideKernelFeatures Name = "hide-kernel-features"

// HideCachestat makes a node work without cachestat(2).
const HideCachestat Name = "hide-cachestat"

// AlwaysReadStatStack makes a node read the kernel stack of a stat at any latency of the store.
const AlwaysReadStatStack Name = "always-read-stat-stack"

// Switches that remove a safety mechanism, to show that a test detects its absence.
const (
	SkipFence                  Name = "skip-fence"
	SkipIncarnationGuard       Name = "skip-incarnation-guard"
	SkipRecallWait             Name = "skip-recall-wait"
	SkipChildrenLockRecall     Name = "skip-children-lock-recall"
	SkipTimeLeaseRecall        Name = "skip-time-lease-recall"
	SkipTimeLeaseExpiry        Name = "skip-time-lease-expiry"
	SkipReadHorizon            Name = "skip-read-horizon"
	SkipFinalSpill             Name = "skip-final-spill"
	SkipWatchResync            Name = "skip-watch-resync"
	SkipOutcomeResolution      Name = "skip-outcome-resolution"
	SkipReadLeaseExpiry        Name = "skip-read-lease-expiry"
	SkipPrefetchLease          Name = "skip-prefetch-lease"
	SkipLostWritesCheck        Name = "skip-lost-writes-check"
	SkipSubscriberNotification Name = "skip-subscriber-notification"
	SkipOwnerRefresh           Name = "skip-owner-refresh"
	SkipRenameBroadcast        Name = "skip-rename-broadcast"
	// SkipSync keeps each disk write in volatile memory for one second after it is acknowledged.
	SkipSync Name = "skip-sync"
)

// Trace events.
const (
	// DiskWritten follows a successful disk write, and DiskWriteStarted precedes each attempt.
	DiskWriteStarted Name = "disk-write-started"
	DiskWritten      Name = "disk-written"
	// FenceRecording precedes the transaction that revokes the incarnation's locks.
	FenceRecording Name = "fence-recording"
)

// AlwaysDeferLogCloses makes a node defer the close of a shared log with any number of delegates.
const AlwaysDeferLogCloses Name = "always-defer-log-closes"
