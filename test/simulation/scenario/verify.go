package scenario

import (
	"context"
	"fmt"
	"syscall"

	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// newVerifier returns a client on a random node of a recovered cluster.
func (s *simulation) newVerifier() *client {
	return &client{simulation: s, index: s.clientCount, current: random.Choose(s.random, s.nodes...).process.Load(), isVerifier: true}
}

// walkTree calls visit for every entry below directory, children first.
func (c *client) walkTree(directory uint64, visit func(model.Path, vfs.Attributes)) {
	for _, entry := range c.listDirectory(directory) {
		attributes, _ := c.lookUp(entry.Path)
		if isDirectory(attributes) {
			c.walkTree(entry.Inode, visit)
		}
		visit(entry.Path, attributes)
	}
}

// readTree adds every name, attribute and byte of data to the history.
func (c *client) readTree() {
	c.walkTree(meta.RootInode, func(_ model.Path, attributes vfs.Attributes) {
		if c.readXattr(attributes.Inode); attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
			return
		}
		if err := c.verifyFile(attributes.Inode); c.isRetainedStore(err) {
			c.verifyOnOtherNode(attributes.Inode)
		} else {
			c.requireNoError(err, "verification")
		}
	})
}

// verifyFile reads all data of a file. It returns the error of the accept that follows a failed read.
func (c *client) verifyFile(inode uint64) error {
	if c.tryReadFile(inode) {
		return nil
	}
	// The published bytes of an incomplete file must match the model too.
	if err := c.current.fs.RemoveXattr(context.Background(), inode, meta.LostWritesXattr, nil); err != nil {
		return fmt.Errorf("accept of the unreadable file %x: %w", inode, err)
	}
	if !c.tryReadFile(inode) {
		c.failf("file %x is unreadable after its accept", inode)
	}
	return nil
}

// tryReadFile reports whether the open and all reads have succeeded.
func (c *client) tryReadFile(inode uint64) bool {
	f := c.openInode(inode, vfs.OpenOptions{})
	if f == nil {
		return false
	}
	defer c.closeFile(f)
	c.readAllData(f)
	return !f.hasFailed
}

// readAllData has a limit, because a sparse file with uncompacted appends reports all of itself as data.
func (c *client) readAllData(f *openFile) {
	const length, maxReadCount = 4 * meta.ChunkSize, 256
	for offset, readCount := uint64(0), 0; readCount < maxReadCount; offset, readCount = offset+length, readCount+1 {
		if offset = c.findBoundary(f, model.SeekData, offset); offset == model.NoOffset {
			return
		}
		c.readRange(f, offset, length, f.handle.Read)
	}
}

func (c *client) removeTree() {
	c.walkTree(meta.RootInode, func(path model.Path, attributes vfs.Attributes) { c.removeEntry(path, isDirectory(attributes)) })
	c.endRound()
}

// describeLeftoverKeys names a key that an idle cluster without open files must eventually delete.
func (s *simulation) describeLeftoverKeys() string {
	for _, class := range []meta.Class{
		meta.ClassTombstone, meta.ClassAppend, meta.ClassAppendGate, meta.ClassCompactionOwner, meta.ClassOrphan, meta.ClassLock,
		meta.ClassPin, meta.ClassSubscription, meta.ClassUnsavedAppend, meta.ClassRecall, meta.ClassAdvisory, meta.ClassAdvisoryWait, meta.ClassAreaOwner,
		meta.ClassAllocationLog, meta.ClassFreeLog, meta.ClassOrphanLog, meta.ClassAppender, meta.ClassOpenWriter, meta.ClassUsageLog, meta.ClassRetention,
		meta.ClassSilence,
	} {
		if pairs := s.listKeys(class); len(pairs) > 0 {
			return fmt.Sprintf("key %s still exists", describeKey(decodePair(pairs[0]).Key))
		}
	}
	for _, pair := range s.listKeys(meta.ClassSequence) {
		if key := decodePair(pair).Key; s.isRevoked(meta.GetKeyNumber(key, 0)) {
			return fmt.Sprintf("key %s of a revoked member still exists", describeKey(key))
		}
	}
	for _, pair := range s.listKeys(meta.ClassInode) { // An orphan can be only in an inline log.
		if record, _ := meta.DecodeInode(decodePair(pair)); record != nil && record.Links == 0 {
			return fmt.Sprintf("key %s still exists without a link", describeKey(decodePair(pair).Key))
		}
	}
	return ""
}

// checkVolume runs fsck. If isIdle, the used blocks must be exactly those that files refer to.
func (s *simulation) checkVolume(client *kv.Client, isIdle bool) {
	report, err := fsck.Check(context.Background(), client, &s.disk, fsck.Options{Checksums: true})
	s.requireNoError(err, "fsck")
	if len(report.Violations) > 0 {
		s.failf("fsck: %v", report.Violations)
	}
	if !isIdle {
		return
	}
	usage, err := s.nodes[0].process.Load().fs.GetUsage(context.Background())
	s.requireNoError(err, "statfs")
	if usage.UsedBlocks != report.ReferencedBlocks || report.UndecidedBlocks > 0 {
		s.failf("%d blocks are used, but files refer to %d", usage.UsedBlocks, report.ReferencedBlocks)
	}
}
