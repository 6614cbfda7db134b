package scenario

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// node is a machine, which runs at most one process at a time.
type node struct {
	*simulation
	index      int
	startCount atomic.Int32
	process    atomic.Pointer[process]

	paused, requestsDropped, repliesDropped, diskSlow, diskHung, diskFailing, fenceFailing condition
	wallClockOffset                                                                        atomic.Int64
}

// process is one run of the daemon. A goroutine cannot be killed, so a crashed process keeps
// executing, but it reaches neither the store nor the disk and its results are ignored.
type process struct {
	*node
	name       string
	fs         *vfs.FileSystem
	client     *kv.Client
	kernel     *kernel
	bootTime   time.Time
	hasCrashed atomic.Bool
	// incarnation is the latest one that attached to the disk.
	incarnation atomic.Uint64
	// latestChangeTime is the highest ctime of a file that a caller has seen.
	latestChangeTime atomic.Int64
}

// start returns once a new process serves.
func (n *node) start() {
	for {
		p := &process{node: n, name: fmt.Sprintf("node%d.%d", n.index, n.startCount.Add(1))}
		p.bootTime, p.kernel = time.Now().Add(-n.random.DrawDuration(time.Second, time.Hour)), newKernel(p)
		p.client = kv.NewClient(&memstore.Connection{Store: n.store, PlanDelivery: p.planDelivery, WaitUntilRunning: n.paused.waitUntilOver}, "")
		port := &memdisk.Port{Disk: &n.disk, PlanRequest: p.planDiskRequest, HasExited: p.hasCrashed.Load, OnAttach: func(id uint64) {
			n.logf("%s attaches as incarnation %d", p.name, id)
			p.incarnation.Store(id)
		}}
		var err error
		p.fs, err = vfs.Start(context.Background(), vfs.Config{
			Membership: membership.Config{Client: p.client, Fence: port, NodeName: p.name, Grace: n.grace, Now: p.getBootTime},
			Volume:     n.volume, Disk: port, Kernel: p.kernel, MemoryLimit: n.memoryLimit,
			WallClock: func() time.Time { return time.Now().Add(time.Duration(n.wallClockOffset.Load())) },
		})
		if err == nil {
			n.process.Store(p)
			return
		}
		n.logf("%s cannot start: %v", p.name, err)
		p.hasCrashed.Store(true)
		p.client.Close()
		time.Sleep(time.Second)
	}
}

func (p *process) getBootTime() time.Duration { return time.Since(p.bootTime) }

func (p *process) crash() {
	p.hasCrashed.Store(true)
	p.client.Close()
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	go func() { _ = p.fs.Close(ctx) }()
}

// leave stops a process as SIGTERM does, while calls may still be running.
func (p *process) leave() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	err := p.fs.Close(ctx)
	p.hasCrashed.Store(true)
	p.client.Close()
	return err
}

func (n *node) leave() error { return n.process.Swap(nil).leave() }

func (p *process) planDelivery() memstore.Delivery {
	if p.paused.waitUntilOver(); p.hasCrashed.Load() {
		return memstore.Delivery{DropsRequest: true, ResetsConnection: true}
	}
	drawLatency := func() time.Duration { return p.random.DrawDuration(p.maxStoreLatency/20, p.maxStoreLatency) }
	delivery := memstore.Delivery{
		RequestDelay: drawLatency(), ReplyDelay: drawLatency(),
		DropsRequest: p.requestsDropped.isActive(), DropsReply: p.repliesDropped.isActive(),
	}
	if (p.rareLoss.isActive() && p.random.DrawBool(0.02)) || (p.frequentLoss.isActive() && p.random.DrawBool(0.2)) {
		delivery.ResetsConnection = p.random.DrawBool(0.5)
		switch random.Choose(p.random, "request", "reply", "late") {
		case "request":
			delivery.DropsRequest = true
		case "reply":
			delivery.DropsReply = true
		case "late":
			delivery.RequestDelay = p.random.DrawDuration(5*time.Millisecond, 20*time.Second)
		}
	}
	return delivery
}

func (p *process) planDiskRequest(request memdisk.Request) memdisk.Plan {
	p.paused.waitUntilOver()
	plan := memdisk.Plan{Latency: p.random.DrawDuration(p.maxDiskLatency/20, p.maxDiskLatency), IsRefused: p.hasCrashed.Load()}
	if p.diskSlow.isActive() {
		plan.Latency = p.random.DrawDuration(10*time.Millisecond, 2*time.Second)
	}
	if plan.Latency += p.diskHung.getRemaining(); request == memdisk.Fence {
		plan.Fails = p.fenceFailing.isActive()
	} else {
		plan.Fails = p.diskFailing.isActive() && p.random.DrawBool(0.3)
	}
	return plan
}
