package vfs

import (
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/splitwrite"
)

// table is the metacache.Table of a FileSystem, with the state that this package keeps for each inode.
type table struct{ *metacache.Table }

func newInode() (*metacache.Inode, metacache.File) {
	n := new(inode)
	n.contents.Initialize(&n.Inode)
	n.pin.Initialize(&n.Inode)
	n.subscription.Initialize(&n.Inode, &n.pin)
	n.kernel.Initialize(&n.Inode, &n.subscription, fileContent{n})
	n.appends.Initialize(&n.Inode, &n.completeness)
	n.lock.Initialize(&n.Inode, &n.subscription, &n.kernel, &n.appends, fileContent{n})
	n.data.Initialize(filedata.Parts{Inode: &n.Inode, Lock: &n.lock, Kernel: &n.kernel, Appends: &n.appends, Contents: &n.contents, Completeness: &n.completeness}, fileContent{n})
	n.split.Initialize(splitwrite.Parts{Inode: &n.Inode, Lock: &n.lock, Kernel: &n.kernel, Data: &n.data, Subscription: &n.subscription})
	return &n.Inode, n
}

// getInode accepts nil.
func getInode(cached *metacache.Inode) *inode {
	if cached == nil {
		return nil
	}
	return cached.GetFile().(*inode)
}

func getInodes(cached []*metacache.Inode) []*inode {
	inodes := make([]*inode, len(cached))
	for index, n := range cached {
		inodes[index] = getInode(n)
	}
	return inodes
}

func (t table) acquire(number uint64) *inode { return getInode(t.Acquire(number)) }
func (t table) find(number uint64) *inode    { return getInode(t.Find(number)) }
func (t table) retain(n *inode)              { t.Retain(&n.Inode) }
func (t table) release(n *inode)             { t.Release(&n.Inode) }
func (t table) listAll() []*inode            { return getInodes(t.ListAll()) }

// NoteVersions implements metacache.File.
func (n *inode) NoteVersions(known, record *meta.Inode) { n.kernel.NoteVersions(known, record) }

// IsBusy implements metacache.File.
func (n *inode) IsBusy() bool {
	return n.lock.HasPageLock() || n.appends.HasAppenderKey() || n.kernel.MayHaveStalePages() || !n.completeness.IsIdle()
}

// HotInode is metacache.HotInode.
type HotInode = metacache.HotInode

// ListHotInodes returns up to limit inodes with the most requests.
func (fs *FileSystem) ListHotInodes(limit int) []HotInode { return fs.table.ListHotInodes(limit) }
