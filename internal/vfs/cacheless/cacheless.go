// Package cacheless has the vfs.Kernel of a file system that is not mounted.
package cacheless

import (
	"context"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
)

// Kernel caches nothing.
type Kernel struct{}

func (Kernel) InvalidateDirectory(uint64)                     {}
func (Kernel) InvalidateAttributes(uint64)                    {}
func (Kernel) InvalidateChildren(uint64)                      {}
func (Kernel) InvalidateChild(uint64)                         {}
func (Kernel) InvalidatePages(_, _, _ uint64)                 {}
func (Kernel) NoteLostUpdate(uint64, []uint32)                {}
func (Kernel) NoteLostLocks([]vfs.LostLock)                   {}
func (Kernel) ProbeInodeLock(context.Context, uint32, uint64) {}
func (Kernel) HoldConnection(uint64, func() bool)             {}

func (Kernel) HoldLaterCalls() (release func())                                     { return func() {} }
func (Kernel) HasConnectionEnded() bool                                             { return false }
func (Kernel) RefreshAttributes(context.Context, uint32, *vfs.Attributes) bool      { return true }
func (Kernel) OpenKernelSize(context.Context, uint32, uint64) kernelcopy.KernelSize { return nil }
func (Kernel) WaitForCloses(context.Context, uint64) error                          { return nil }
func (Kernel) WaitForWriteback(context.Context, uint64) error                       { return nil }
func (Kernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool     { return true }

func (Kernel) MayHaveOldOwner(context.Context, uint64) (bool, error) { return false, nil }
func (Kernel) FollowRename(context.Context, uint64) error            { return nil }
func (Kernel) ListDirectories() []uint64                             { return nil }
func (Kernel) ListFiles(context.Context) []uint64                    { return nil }
func (Kernel) DropACLs()                                             {}
