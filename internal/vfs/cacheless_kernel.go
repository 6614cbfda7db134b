package vfs

import "context"

// CachelessKernel is the Kernel of a FileSystem that is not mounted.
type CachelessKernel struct{}

func (CachelessKernel) InvalidateDirectory(uint64)                     {}
func (CachelessKernel) InvalidateAttributes(uint64)                    {}
func (CachelessKernel) InvalidateChildren(uint64)                      {}
func (CachelessKernel) InvalidateChild(uint64)                         {}
func (CachelessKernel) InvalidatePages(_, _, _ uint64)                 {}
func (CachelessKernel) NoteLostLocks([]LostLock)                       {}
func (CachelessKernel) ProbeInodeLock(context.Context, uint32, uint64) {}
func (CachelessKernel) HoldConnection(uint64, func() bool)             {}

func (CachelessKernel) HasConnectionEnded() bool                                         { return false }
func (CachelessKernel) RefreshAttributes(context.Context, uint32, *Attributes) bool      { return true }
func (CachelessKernel) OpenKernelSize(context.Context, uint32, uint64) KernelSize        { return nil }
func (CachelessKernel) WaitForCloses(context.Context, uint64) error                      { return nil }
func (CachelessKernel) WaitForWriteback(context.Context, uint64) error                   { return nil }
func (CachelessKernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool { return true }

func (CachelessKernel) MayHaveOldOwner(context.Context, uint64) (bool, error) { return false, nil }
func (CachelessKernel) FollowRename(context.Context, uint64) error            { return nil }
func (CachelessKernel) ListDirectories() []uint64                             { return nil }
func (CachelessKernel) ListFiles(context.Context) []uint64                    { return nil }
func (CachelessKernel) DropACLs()                                             {}
