package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	opInit = 26
	// openNoFlush is FOPEN_NOFLUSH of linux/fuse.h.
	openNoFlush = 1 << 5
)

// syncPage reports sync(2) and syncfs(2) on a kernel that sends no FUSE_SYNCFS. Both write back the dirty pages of a mount's block device,
// and wait for that. So the device's only page is always dirty, and its backing file is the root of a second FUSE connection, which has no
// mount point. A WRITE on that connection is the request. The kernel's periodic writeback sends one too, about every 30 s.
//
// The page is made dirty again before the node saves its buffers. A sync that finds it clean has therefore begun before that save, and waits for
// the running writeback. Any other starts a new one.
type syncPage struct {
	connection *os.File
	// abortFile is for another process. The close of the loop device and an unmount wait uninterruptibly for the page, also in a killed node.
	abortFile *os.File
	// save is nil until the mount serves requests.
	save atomic.Pointer[func() error]
	// stopped is closed when serve returns. It is nil in an imported page until the mount serves requests.
	stopped chan struct{}

	// mutex guards device, which is nil unless the page is kept dirty.
	mutex  sync.Mutex
	device *os.File
}

// createSyncPage also returns a descriptor of the backing file.
func createSyncPage() (_ *syncPage, backingFile int, err error) {
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, fmt.Errorf("open /dev/fuse: %w", err)
	}
	options := []string{fmt.Sprint("fd=", descriptor), fmt.Sprintf("rootmode=%o", unix.S_IFREG), "user_id=0", "group_id=0", allowOtherOption}
	root, err := createDetachedMount("fuse", options, 0)
	if err != nil {
		return nil, 0, errors.Join(err, unix.Close(descriptor))
	}
	defer unix.Close(root)
	p := &syncPage{connection: os.NewFile(uintptr(descriptor), "/dev/fuse")} // Only a mounted connection can be polled.
	p.startServing()
	var status unix.Stat_t
	err = os.NewSyscallError("fstat", unix.Fstat(root, &status)) // It also gives the kernel the size, which the loop device copies.
	if err == nil {
		p.abortFile, err = openAbortFile(status.Dev)
	}
	if err == nil {
		backingFile, err = unix.Open(fmt.Sprint("/proc/self/fd/", root), unix.O_RDWR|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return nil, 0, errors.Join(fmt.Errorf("create the file of the loop device: %w", err), p.close())
	}
	return p, backingFile, nil
}

// start takes over device. It must follow the creation of the mount, which can discard the device's pages.
func (p *syncPage) start(device *os.File) error {
	p.mutex.Lock()
	p.device = device
	p.mutex.Unlock()
	return p.markDirty()
}

func (p *syncPage) markDirty() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.device != nil {
		_, err = p.device.WriteAt(make([]byte, loopDeviceBytes), 0)
	}
	return err
}

// close leaves the page dirty if the mount still exists, so that its next syncfs fails.
func (p *syncPage) close() error {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	device := p.device
	p.device = nil
	p.mutex.Unlock()
	_, _ = device.Close(), p.abortFile.Close() // Either can be nil, and neither has data to lose.
	return p.connection.Close()
}

func (p *syncPage) startServing() {
	p.stopped = make(chan struct{})
	go p.serve()
}

func (p *syncPage) serve() {
	defer close(p.stopped)
	buffer := make([]byte, 4*loopDeviceBytes)
	for {
		length, err := p.connection.Read(buffer)
		if err != nil {
			return
		}
		request := Request(buffer[:length])
		if header := request.GetHeader(); header.Opcode != OpInterrupt {
			content, errno := p.answer(request)
			reply := fuse.OutHeader{Length: uint32(ReplyHeaderBytes + len(content)), Status: -int32(errno), Unique: header.Unique}
			_, _ = p.connection.Write(append(viewBytes(&reply), content...)) // It fails only if the connection has ended.
		}
	}
}

func (p *syncPage) answer(r Request) (content []byte, errno syscall.Errno) {
	switch r.GetHeader().Opcode {
	case opInit:
		return viewBytes(&fuse.InitOut{Major: protocolMajor, Minor: protocolMinor, MaxWrite: loopDeviceBytes}), 0
	case OpGetAttributes:
		return viewBytes(&fuse.AttrOut{Attr: fuse.Attr{Ino: 1, Size: loopDeviceBytes, Mode: unix.S_IFREG | 0o600, Nlink: 1}}), 0
	case OpOpen:
		return viewBytes(&fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO | openNoFlush}), 0
	case OpRead:
		return make([]byte, CastPrefix[fuse.ReadIn](r).Size), 0
	case OpWrite:
		err := p.markDirty()
		if save := p.save.Load(); err == nil && save != nil {
			err = (*save)()
		}
		if err != nil {
			slog.Warn("cannot save the writes to open files; syncfs will report EIO", "error", err)
			return nil, syscall.EIO
		}
		return viewBytes(&fuse.WriteOut{Size: CastPrefix[fuse.WriteIn](r).Size}), 0
	}
	return nil, syscall.ENOSYS
}

func viewBytes[Message fuse.OutHeader | fuse.InitOut | fuse.AttrOut | fuse.OpenOut | fuse.WriteOut](message *Message) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(message)), unsafe.Sizeof(*message))
}

// Syncer is a Handler that buffers writes.
type Syncer interface {
	// SyncAll answers a sync(2) or syncfs(2) that the kernel reports by no request. cancel is closed when the device stops.
	SyncAll(cancel <-chan struct{}) error
}

func (d *Device) forwardSyncs(handler Handler) {
	if syncer, isSyncer := handler.(Syncer); isSyncer && d.syncPage != nil {
		save := func() error { return syncer.SyncAll(d.stopped) }
		if d.syncPage.save.Store(&save); d.syncPage.stopped == nil {
			d.syncPage.startServing()
		}
	}
}

// GetSyncAbortFile returns nil, or a file whose write ends the waits for the Syncer. It is open until Close.
func (d *Device) GetSyncAbortFile() *os.File {
	if d.syncPage == nil {
		return nil
	}
	return d.syncPage.abortFile
}
