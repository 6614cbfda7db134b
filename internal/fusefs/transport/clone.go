package transport

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/fusefs/childcall"
)

// OpenAbortFile returns the file whose write aborts the connection. It fails once that has ended, because the kernel then
// gives the device number to another mount. An open abort file never refers to another connection.
func (d *Device) OpenAbortFile() (*os.File, error) {
	file, err := openAbortFile(d.Number)
	if err == nil && d.HasConnectionEnded() {
		return nil, errors.Join(ErrConnectionEnded, file.Close())
	}
	return file, err
}

func openAbortFile(deviceNumber uint64) (*os.File, error) {
	control, err := createDetachedMount("fusectl", nil, 0) // A container seldom has it mounted.
	if err != nil {
		return nil, err
	}
	defer unix.Close(control)
	const minorBits = 20 // The name is the kernel's own dev_t.
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%d/abort", control, unix.Major(deviceNumber)<<minorBits|unix.Minor(deviceNumber)), os.O_WRONLY, 0)
}

// CloneConnection returns a second descriptor of the connection, for NewClone in another process. The connection then outlasts
// the close of the device, which ends only the requests that the device has read.
func (d *Device) CloneConnection() (*os.File, error) {
	const cloneRequest = 0x8004e500 // FUSE_DEV_IOC_CLONE
	clone, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	err = os.ErrClosed
	d.descriptor.Use(func(number uintptr) { err = unix.IoctlSetPointerInt(clone, cloneRequest, int(number)) })
	if err != nil {
		return nil, errors.Join(fmt.Errorf("clone the FUSE connection: %w", err), unix.Close(clone))
	}
	return os.NewFile(uintptr(clone), "/dev/fuse"), nil
}

// Clone is a connection in a process other than its server. Each of its methods blocks its thread, and has no effect on an inode
// that the kernel does not have.
type Clone struct{ descriptor int }

// NewClone takes an inherited result of CloneConnection.
func NewClone(descriptor int) *Clone { return &Clone{descriptor} }

// HasEnded reports whether no further request can arrive.
func (c *Clone) HasEnded() bool { return hasEnded(c.descriptor) }

// Serve passes each request to handle, which must not retain it, until the connection ends.
func (c *Clone) Serve(handle func(Request)) {
	for buffer := make([]byte, chunkio.MessageBytes); ; {
		length, err := unix.Read(c.descriptor, buffer)
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
			continue
		} else if err != nil {
			return
		}
		r := Request(buffer[:length])
		r.resolveCaller()
		handle(r)
	}
}

// resolveCaller attributes a request from a child of childcall to the thread for which that runs.
func (r Request) resolveCaller() {
	header := r.GetHeader()
	header.Pid = childcall.ResolveThread(header.Pid)
}

// InvalidatePages writes back and drops pages.
func (c *Clone) InvalidatePages(inode uint64, offset, length int64) {
	c.notify(encodeInvalidation(fuse.NotifyInvalInodeOut{Ino: inode, Off: offset, Length: length}))
}

// RaiseSize sets the kernel's size of a file, unless that is larger.
func (c *Clone) RaiseSize(inode, size uint64) { c.notify(EncodeSizeIncrease(inode, size)...) }

func (c *Clone) notify(parts ...unix.Iovec) {
	_, _, _ = unix.Syscall(unix.SYS_WRITEV, uintptr(c.descriptor), uintptr(unsafe.Pointer(&parts[0])), uintptr(len(parts)))
}

// EncodeSizeIncrease returns a FUSE_NOTIFY_STORE for the last byte of a file, at a null address. The kernel raises the size first,
// and then fails with EFAULT. So the page cache gets no data. The write waits for the lock of that page.
func EncodeSizeIncrease(inode, size uint64) []unix.Iovec {
	type notification struct {
		fuse.OutHeader
		fuse.NotifyStoreOut
	}
	message := make([]byte, unsafe.Sizeof(notification{}))
	*CastPrefix[notification](message) = notification{
		fuse.OutHeader{Length: uint32(len(message)) + 1, Status: -fuse.NOTIFY_STORE_CACHE},
		fuse.NotifyStoreOut{Nodeid: inode, Offset: size - 1, Size: 1},
	}
	return []unix.Iovec{NewPart(message), {Len: 1}}
}

// EncodeStatus returns a reply without content.
func EncodeStatus(unique uint64, status fuse.Status) []byte {
	reply := make([]byte, ReplyHeaderBytes)
	*CastPrefix[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(len(reply)), Status: -int32(status), Unique: unique}
	return reply
}
