package vfs

import (
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// GetKernelCopies returns the owner of what the kernel has of each file.
func (fs *FileSystem) GetKernelCopies() *kernelcopy.Table { return fs.kernelCopies }

// GetKernelCopy returns the entry of GetKernelCopies for the file of h. It is valid until Close.
func (h *Handle) GetKernelCopy() *kernelcopy.File { return &h.inode.kernel }

func (fs *FileSystem) newKernelCopies() *kernelcopy.Table {
	return kernelcopy.NewTable(kernelcopy.TableConfig{
		Inodes: fs.table.Table, Clock: &fs.clock,
		GetFile:    func(n *metacache.Inode) *kernelcopy.File { return &getInode(n).kernel },
		GetManager: func() *kernelcopy.Manager { return fs.session.Load().kernel },
	})
}
