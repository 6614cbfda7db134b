// Package disk provides aligned direct I/O on the shared disk, its superblock and data checksums.
//
// No read or write passes through the page cache, so a read returns what any node last wrote.
// Writes through a Device are not fenced: members of a volume write through package fence.
//
// Lock order: ioMutex.countMutex, Device.ioMutex, then Device.writeMutex or the locks of the operation of RunAsIO.
package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/aligned"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/disk/rbd"
	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/rawio"
)

// BlockSize is the required alignment, in bytes, of every offset, length and buffer address.
const BlockSize = 4096

const openFlags = os.O_RDWR | unix.O_CLOEXEC | unix.O_DIRECT | unix.O_DSYNC

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC32C of data.
func Checksum(data []byte) uint32 {
	return crc32.Checksum(data, castagnoliTable)
}

// AllocateAligned returns a zeroed buffer of length bytes whose address is a multiple of BlockSize.
func AllocateAligned(length int) []byte { return aligned.Allocate(length, BlockSize) }

// Device is an open regular file, block device or set of NBD servers. Its methods are safe for concurrent use.
type Device struct {
	file          *os.File
	path          string
	isBlockDevice bool
	descriptor    int
	// fileSystemType is the magic number of the file system that holds the file, or 0 if unknown.
	fileSystemType int64
	queue          *rawio.Queue
	closeQueue     func() error
	// avoidsAIOWrites makes every write a pwrite(2).
	avoidsAIOWrites bool
	// writeMutex is held by each write if sharesWriteErrors.
	writeMutex sync.Mutex
	// ioMutex is held shared by each read and write, and exclusively by RunQuiesced. A Device shares it
	// with those that were reopened from it.
	ioMutex *ioMutex
	// remote, if set, holds the data instead of file.
	remote *nbdclient.Disk
}

// ioMutex is locked exclusively while quiescerCount, which countMutex guards, is positive.
type ioMutex struct {
	sync.RWMutex
	countMutex    sync.Mutex
	quiescerCount int
}

func (m *ioMutex) addQuiescers(delta int) {
	m.countMutex.Lock()
	defer m.countMutex.Unlock()
	if m.quiescerCount == 0 {
		m.Lock()
	}
	if m.quiescerCount += delta; m.quiescerCount == 0 {
		m.Unlock()
	}
}

// Open opens a regular file, a block device or nbd://host:port,...?certificate_file=path for direct, synchronous I/O.
func Open(path string) (*Device, error) {
	if strings.HasPrefix(path, remotePrefix) {
		return openRemote(path)
	}
	path, err := rbd.ResolveBase(path)
	if err != nil {
		return nil, fmt.Errorf("open disk: %w", err)
	}
	return openLocal(path)
}

// OpenDerivedMapping opens mapping itself, for which Open would select the base.
func OpenDerivedMapping(mapping rbd.Mapping) (*Device, error) { return openLocal(mapping.GetPath()) }

func openLocal(path string) (*Device, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("open disk %q: %w", path, errors.Unwrap(err))
	}
	isBlockDevice := info.Mode().Type() == fs.ModeDevice
	if !isBlockDevice && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("disk %q is neither a regular file nor a block device", path)
	}
	device := &Device{path: path, isBlockDevice: isBlockDevice, ioMutex: new(ioMutex)}
	if err := device.openFile(path, 0); err != nil {
		return nil, err
	}
	if err := device.checkSectorSize(); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return device, nil
}

// Reopen returns a Device with its own open file description of the same disk, even if the path
// has since been renamed or removed.
func (d *Device) Reopen() (*Device, error) { return d.reopen(0) }

// ReopenExclusive is Reopen with O_EXCL, for a block device. The error wraps unix.EBUSY while any
// process on this host has the device open in that mode, or a file system on it is mounted.
func (d *Device) ReopenExclusive() (*Device, error) { return d.reopen(unix.O_EXCL) }

// ReplaceDescription makes d use the open file description of the block device other, which the caller still has to close.
// Running requests keep the previous one.
func (d *Device) ReplaceDescription(other *Device) error {
	file, err := d.file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := file.Control(func(descriptor uintptr) { err = unix.Dup3(other.descriptor, int(descriptor), unix.O_CLOEXEC) })
	return errors.Join(controlErr, os.NewSyscallError("dup3", err))
}

func (d *Device) getDescriptorPath() string { return fmt.Sprintf("/proc/self/fd/%d", d.Descriptor()) }

func (d *Device) reopen(extraFlags int) (*Device, error) {
	if d.IsRemote() {
		return d.reopenRemote()
	}
	device := &Device{path: d.path, isBlockDevice: d.isBlockDevice, ioMutex: d.ioMutex}
	if err := device.openFile(d.getDescriptorPath(), extraFlags); err != nil {
		return nil, err
	}
	return device, nil
}

func (d *Device) openFile(path string, extraFlags int) error {
	descriptor, err := unix.Open(path, openFlags|extraFlags, 0)
	if errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("open disk %q: its file system does not support O_DIRECT: %w", d.path, err)
	}
	if err != nil {
		return fmt.Errorf("open disk %q: %w", d.path, err)
	}
	// The file's name appears in I/O errors, so it is quoted.
	d.file = os.NewFile(uintptr(descriptor), fmt.Sprintf("%q", d.path))
	var status unix.Statfs_t
	if unix.Fstatfs(descriptor, &status) == nil {
		d.fileSystemType = status.Type
	}
	// On ext4 a pwrite(2) into a hole locks the inode exclusively until its data and metadata are durable,
	// which stalls the I/O of all nodes, whereas io_submit(2) unlocks it after the allocation. Some other
	// file systems, such as FUSE, ignore O_DSYNC in an asynchronous write.
	if d.queue, err = rawio.NewQueue(d.fileSystemType == unix.EXT4_SUPER_MAGIC); err != nil {
		return errors.Join(fmt.Errorf("open disk %q: %w", d.path, err), d.file.Close())
	}
	d.descriptor, d.closeQueue = descriptor, sync.OnceValue(d.queue.Close)
	return nil
}

func (d *Device) checkSectorSize() error {
	if !d.isBlockDevice {
		return nil
	}
	sectorSize, err := unix.IoctlGetUint32(d.Descriptor(), unix.BLKSSZGET)
	if err != nil {
		return fmt.Errorf("get the sector size of disk %q: %w", d.path, err)
	}
	if sectorSize > BlockSize {
		return fmt.Errorf("disk %q has %d-byte logical sectors; the maximum is %d", d.path, sectorSize, BlockSize)
	}
	return nil
}

// ReadAt fills buffer from offset, or returns an error. A read past the end of the disk wraps
// io.ErrUnexpectedEOF.
func (d *Device) ReadAt(buffer []byte, offset int64) error {
	if err := checkAlignment(buffer, offset); err != nil {
		return err
	}
	d.ioMutex.RLock()
	defer d.ioMutex.RUnlock()
	if d.IsRemote() {
		return d.remote.ReadAt(buffer, offset)
	}
	if d.queue.TryRead(d.descriptor, buffer, offset) {
		return nil
	}
	defer d.prepareBlockingCall()()
	_, err := d.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
		if size, _ := d.Size(); d.isBlockDevice && size == 0 { // It was removed, and may return.
			err = unix.ENXIO
		}
	}
	if err != nil {
		return fmt.Errorf("disk read of %d bytes at offset %d: %w", len(buffer), offset, err)
	}
	return nil
}

// WriteAt writes all of buffer at offset. The data is durable when it returns nil.
func (d *Device) WriteAt(buffer []byte, offset int64) error {
	if err := checkAlignment(buffer, offset); err != nil {
		return err
	}
	d.ioMutex.RLock()
	defer d.ioMutex.RUnlock()
	if d.IsRemote() {
		return d.remote.WriteAt(buffer, offset)
	}
	if d.sharesWriteErrors() {
		d.writeMutex.Lock()
		defer d.writeMutex.Unlock()
	}
	if !d.avoidsAIOWrites {
		if isWritten, errno := d.queue.TryWrite(d.descriptor, buffer, offset); isWritten {
			return nil
		} else if errno != 0 && d.isUnsettled(errno) { // A successful pwrite(2) would hide this attempt.
			return d.describeWriteError(fmt.Errorf("write %q: %w", d.path, errno), len(buffer), offset)
		}
	}
	defer d.prepareBlockingCall()()
	_, err := d.file.WriteAt(buffer, offset)
	return d.describeWriteError(err, len(buffer), offset)
}

// sharesWriteErrors reports whether a direct write can go through the page cache, as on Btrfs. Linux reports a failed
// writeback once for each open file description, so one of two concurrent writes could take the error of the other.
func (d *Device) sharesWriteErrors() bool {
	return !d.isBlockDevice && d.fileSystemType != unix.EXT4_SUPER_MAGIC && d.fileSystemType != unix.XFS_SUPER_MAGIC && d.fileSystemType != unix.TMPFS_MAGIC
}

// prepareBlockingCall keeps the process running during a pread(2) or pwrite(2). On tmpfs those only copy.
func (d *Device) prepareBlockingCall() (finish func()) {
	if d.fileSystemType == unix.TMPFS_MAGIC {
		return func() {}
	}
	eventloop.ReserveProcessors()
	return eventloop.ReleaseProcessors
}

// DisableAIOWrites makes WriteAt stay in one system call until its write completes. It must precede
// the first write.
func (d *Device) DisableAIOWrites() { d.avoidsAIOWrites = true }

// RunQuiesced calls operation while no ReadAt or WriteAt is running on d or on a reopened copy.
// Concurrent calls do not exclude each other.
func (d *Device) RunQuiesced(operation func() error) error {
	d.ioMutex.addQuiescers(1)
	defer d.ioMutex.addQuiescers(-1)
	return operation()
}

// RunAsIO calls operation, which sends a command to the disk, with the exclusion from RunQuiesced that a read has.
func (d *Device) RunAsIO(operation func() error) error {
	d.ioMutex.RLock()
	defer d.ioMutex.RUnlock()
	return operation()
}

func checkAlignment(buffer []byte, offset int64) error {
	misalignment := 0
	if len(buffer) > 0 {
		misalignment = aligned.GetMisalignment(buffer, BlockSize)
	}
	if offset%BlockSize != 0 || len(buffer)%BlockSize != 0 || misalignment != 0 {
		return fmt.Errorf("disk I/O is not aligned to %d bytes: offset %d, length %d, buffer address remainder %d",
			BlockSize, offset, len(buffer), misalignment)
	}
	return nil
}

// Size returns the current size of the disk in bytes.
func (d *Device) Size() (int64, error) {
	if d.IsRemote() {
		return d.remote.Size(), nil
	}
	size, err := d.file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, fmt.Errorf("get the disk size: %w", err)
	}
	return size, nil
}

// FindHole returns the first offset from offset on that a sparse file has never stored, or a value
// that is not below the size of the disk. It reports no holes on tmpfs, where a write into one is cheap
// and a search visits every page under the inode lock.
func (d *Device) FindHole(offset int64) int64 {
	if !d.isBlockDevice && !d.IsRemote() && d.fileSystemType != unix.TMPFS_MAGIC {
		if hole, err := d.file.Seek(offset, unix.SEEK_HOLE); err == nil {
			return hole
		}
	}
	return math.MaxInt64
}

// Path returns the path that was passed to Open.
func (d *Device) Path() string { return d.path }

// IsBlockDevice reports whether the disk is a block device rather than a regular file.
func (d *Device) IsBlockDevice() bool { return d.isBlockDevice }

// Descriptor returns the file descriptor, which is valid until Close.
func (d *Device) Descriptor() int { return int(d.file.Fd()) }

// Close closes the disk.
func (d *Device) Close() error { return errors.Join(d.closeQueue(), d.file.Close()) }
