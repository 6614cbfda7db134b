// Package memdisk is an in-memory shared disk with a fence, for use under testing/synctest.
package memdisk

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/straggler"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/wait"
)

const drainPoll = 20 * time.Millisecond

// ErrInjected is the error of a request whose Plan fails it.
var ErrInjected = errors.New("injected disk error")

// Request is the kind of a call on a Port.
type Request int

// The kinds of requests.
const (
	Read Request = iota
	Write
	Fence
)

// Plan is what happens to one request.
type Plan struct {
	// Latency is the time in flight, which a fence of the writer has to wait out.
	Latency time.Duration
	// Fails a read or a fence without effect, and a write after its first block.
	Fails bool
	// IsRefused fails the request before it starts.
	IsRefused bool
}

// Disk holds the blocks, and the access rights of all incarnations. The zero value is ready for use.
type Disk struct {
	// OnWrite, if set, is called when a write reaches the medium.
	OnWrite func(incarnation, firstBlock, blockCount uint64)
	// Stripes, if set, is the result of each writer's GetStripeMonitor. The disk reports no request to it.
	Stripes *straggler.Monitor

	mutex          sync.Mutex
	blocks         map[uint64]*[disk.BlockSize]byte
	isFenced       map[uint64]bool
	inFlightCounts map[uint64]int
	// ports has the Port through which each incarnation has attached.
	ports map[uint64]*Port
}

func (d *Disk) lock() {
	if d.mutex.Lock(); d.blocks == nil {
		d.blocks, d.isFenced, d.inFlightCounts = map[uint64]*[disk.BlockSize]byte{}, map[uint64]bool{}, map[uint64]int{}
		d.ports = map[uint64]*Port{}
	}
}

// ReadAt reads without latency or faults.
func (d *Disk) ReadAt(buffer []byte, offset int64) error {
	d.lock()
	defer d.mutex.Unlock()
	for index := uint64(offset / disk.BlockSize); len(buffer) > 0; index, buffer = index+1, buffer[disk.BlockSize:] {
		if block := d.blocks[index]; block != nil {
			copy(buffer, block[:])
		} else {
			clear(buffer[:disk.BlockSize])
		}
	}
	return nil
}

// WriteAt writes as incarnation 0, which no member has.
func (d *Disk) WriteAt(buffer []byte, offset int64) error {
	err := d.startWrite(0)
	if err == nil {
		d.finishWrite(0, uint64(offset/disk.BlockSize), [][]byte{buffer})
	}
	return err
}

func (d *Disk) startWrite(incarnation uint64) error {
	d.lock()
	defer d.mutex.Unlock()
	if d.isFenced[incarnation] {
		return fence.ErrFenced
	}
	d.inFlightCounts[incarnation]++
	return nil
}

func (d *Disk) finishWrite(incarnation, firstBlock uint64, segments [][]byte) {
	d.lock()
	defer d.mutex.Unlock()
	index := firstBlock
	for _, data := range segments {
		for ; len(data) > 0; index++ {
			if d.blocks[index] == nil {
				d.blocks[index] = new([disk.BlockSize]byte)
			}
			length := copy(d.blocks[index][:], data)
			clear(d.blocks[index][length:])
			data = data[length:]
		}
	}
	if d.inFlightCounts[incarnation]--; d.OnWrite != nil {
		d.OnWrite(incarnation, firstBlock, index-firstBlock)
	}
}

func (d *Disk) revokeAccess(ctx context.Context, incarnation uint64) error {
	for {
		d.lock()
		d.isFenced[incarnation] = true
		isDrained := d.inFlightCounts[incarnation] == 0
		d.mutex.Unlock()
		if isDrained {
			return nil
		} else if err := wait.Sleep(ctx, drainPoll); err != nil {
			return err
		}
	}
}

// Port is one process's access to a Disk. It is a fence.Method and a chunkio.Disk.
type Port struct {
	Disk *Disk
	// PlanRequest is called before each request, and may block. Without it requests take 1 ms.
	PlanRequest func(Request) Plan
	// OnAttach, if set, receives each incarnation of the process.
	OnAttach func(incarnation uint64)
	// HasExited, if set, reports whether the process is gone.
	HasExited func() bool
}

func (p *Port) planRequest(request Request) Plan {
	if p.PlanRequest == nil {
		return Plan{Latency: time.Millisecond}
	}
	return p.PlanRequest(request)
}

// ReadAt implements chunkio.Disk. A fence does not stop it.
func (p *Port) ReadAt(buffer []byte, offset int64) error {
	plan := p.planRequest(Read)
	if time.Sleep(plan.Latency); plan.Fails || plan.IsRefused {
		return ErrInjected
	}
	return p.Disk.ReadAt(buffer, offset)
}

// Attach implements fence.Method.
func (p *Port) Attach(_ context.Context, incarnation uint64) (fence.Writer, error) {
	if p.OnAttach != nil {
		p.OnAttach(incarnation)
	}
	p.Disk.lock()
	defer p.Disk.mutex.Unlock()
	p.Disk.ports[incarnation] = p
	return &writer{p, incarnation}, nil
}

// InspectLiveness implements fence.LivenessInspector. Like the file fence, the fence of a Disk cannot miss.
func (p *Port) InspectLiveness(victim fence.Identity) fence.Liveness {
	incarnation, _ := strconv.ParseUint(string(victim), 10, 64)
	p.Disk.lock()
	port := p.Disk.ports[incarnation]
	p.Disk.mutex.Unlock()
	return fence.Liveness{MayRejoin: port != nil && (port.HasExited == nil || !port.HasExited())}
}

// CheckPeer implements fence.Method.
func (p *Port) CheckPeer(fence.Identity) error { return nil }

// Fence implements fence.Method.
func (p *Port) Fence(ctx context.Context, victim fence.Identity) error {
	incarnation, err := strconv.ParseUint(string(victim), 10, 64)
	if err != nil {
		return err
	}
	plan := p.planRequest(Fence)
	if time.Sleep(plan.Latency); plan.Fails || plan.IsRefused {
		return ErrInjected
	}
	return p.Disk.revokeAccess(ctx, incarnation)
}

// Close implements fence.Method.
func (p *Port) Close() error { return nil }

type writer struct {
	port        *Port
	incarnation uint64
}

func (w *writer) Identity() fence.Identity { return strconv.AppendUint(nil, w.incarnation, 10) }

func (w *writer) FindHole(offset int64) int64 {
	d := w.port.Disk
	d.lock()
	defer d.mutex.Unlock()
	for d.blocks[uint64(offset/disk.BlockSize)] != nil {
		offset += disk.BlockSize
	}
	return offset
}

func (w *writer) Write(offset int64, segments [][]byte) (err error) {
	plan := w.port.planRequest(Write)
	if plan.IsRefused {
		return ErrInjected
	}
	if err := w.port.Disk.startWrite(w.incarnation); err != nil {
		return err
	}
	if time.Sleep(plan.Latency); plan.Fails {
		segments, err = [][]byte{segments[0][:min(len(segments[0]), disk.BlockSize)]}, ErrInjected
	}
	w.port.Disk.finishWrite(w.incarnation, uint64(offset/disk.BlockSize), segments)
	return err
}

func (w *writer) Close() error { return w.port.Disk.revokeAccess(context.Background(), w.incarnation) }

func (w *writer) GetStripeMonitor() *straggler.Monitor { return w.port.Disk.Stripes }
