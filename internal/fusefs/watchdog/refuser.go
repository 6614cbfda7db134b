package watchdog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/lockholder"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/readfailure"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/meta"
)

const refusalPollInterval = 20 * time.Millisecond

// refuser fails the requests of a mount whose node has ended. No program sees a write, truncation or close fail before the
// store has the mark that the handle's completeness.Exposure asks for.
type refuser struct {
	state  *mountstate.State
	killer *lockholder.Killer
	marker marker
	// holdersKilled is closed after the search for lock holders with a descriptor, and takeoverEnded after all of the takeover.
	holdersKilled, takeoverEnded chan struct{}
	// heldCount counts the requests that wait, and markingCount the running marks.
	heldCount, markingCount atomic.Int64

	mutex sync.Mutex
	// marks has a channel for each mark that has been started, which its end closes.
	marks map[handleMark]chan struct{}
}

type handleMark struct {
	handle uint64
	kind   meta.WriterKind
}

// answer takes a request that has arrived through connection. It does not block.
func (f *refuser) answer(connection *transport.Clone, r transport.Request) {
	header := *r.GetHeader()
	refuse := func() { connection.WriteReply(transport.EncodeStatus(header.Unique, fuse.Status(unix.ENOTCONN))) }
	if reply := f.killer.TryAnswer(r); reply != nil {
		connection.WriteReply(reply)
		return
	}
	switch header.Opcode {
	case transport.OpForget, transport.OpBatchForget, transport.OpInterrupt, transport.OpNotifyReply:
		return
	case transport.OpStatFS: // The next node replaces the mount as soon as that call fails.
		go func() {
			<-f.takeoverEnded
			refuse()
		}()
		return
	case transport.OpSetLock, transport.OpSetLockWait: // A holder that ignores the error of its unlock would report its changes as saved.
		f.refuseAfter(func() { waitUnlessKilled(f.holdersKilled, header) }, refuse)
		return
	case transport.OpRead:
		if in := *transport.CastPrefix[fuse.ReadIn](r); readfailure.MayCutStream(&in) {
			f.refuseAfter(func() { readfailure.SignalReader(context.Background(), procinfo.Host, &in) }, refuse)
			return
		}
	}
	file, kind, sufficientKind := f.findRequiredMark(r)
	if kind <= file.Exposure.Committed {
		refuse()
		return
	}
	f.refuseAfter(func() {
		// The call of a killed thread need not have started, and no program sees its result.
		if !waitUnlessKilled(f.holdersKilled, header) || f.killer.IsKilled(header.Pid) {
			return
		}
		if marked := f.startMark(file, kind); sufficientKind > file.Exposure.Committed {
			waitUnlessKilled(marked, header)
		}
	}, refuse)
}

func (f *refuser) refuseAfter(prepare, refuse func()) {
	f.heldCount.Add(1)
	go func() {
		defer f.heldCount.Add(-1)
		prepare()
		refuse()
	}()
}

// noteRelease must not see a RELEASE that the node has read, because the node may have reused its handle.
func (f *refuser) noteRelease(r transport.Request) {
	if r.GetHeader().Opcode != transport.OpRelease {
		return
	} else if file, isOpen := f.state.FindFile(transport.CastPrefix[fuse.ReleaseIn](r).Fh); isOpen {
		f.state.GetEntry(file).Remove()
	}
}

// findRequiredMark returns the mark that the failure of r needs, and the weakest one that may precede its reply.
func (f *refuser) findRequiredMark(r transport.Request) (file mountstate.File, kind, sufficientKind meta.WriterKind) {
	if r.GetHeader().Opcode == transport.OpFlush {
		file, _ = f.state.FindFile(transport.CastPrefix[fuse.FlushIn](r).Fh)
		return file, file.Exposure.Close, file.Exposure.Close
	}
	handle, isChange := r.FindUncheckedChange()
	if !isChange {
		return file, meta.Finished, meta.Finished
	}
	file, _ = f.state.FindFile(handle)
	return file, file.Exposure.Write, min(file.Exposure.Write, GetSufficientMark(r))
}

// GetSufficientMark returns a mark with which the change r may fail, although its handle asks for a stronger one. A truncation suspends
// the writeback of its file. A thread of the node can be waiting for that, and delay the fence that the mark waits for. A file with
// dirty pages always has the mark meta.Update.
func GetSufficientMark(r transport.Request) meta.WriterKind {
	if r.GetHeader().Opcode == transport.OpSetAttributes {
		return meta.Update
	}
	return meta.Output
}

// waitUnlessKilled reports false if the caller of a request cannot see its result. The kernel lets no caller exit without a reply.
func waitUnlessKilled(event <-chan struct{}, header fuse.InHeader) (hasOccurred bool) {
	for {
		// The parent of a process whose exit closes the file would see its own status, and go on.
		if procinfo.Host.IsKilled(header.Pid) && (header.Opcode != transport.OpFlush || procinfo.Host.HasSignalInExitStatus(header.Pid)) {
			return false
		}
		select {
		case <-event:
			return true
		case <-time.After(refusalPollInterval):
		}
	}
}

// startMark marks the file once for each handle and kind, so that a program's later calls do not undo an accept or a rerun.
func (f *refuser) startMark(file mountstate.File, kind meta.WriterKind) (marked <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	key := handleMark{file.Handle, kind}
	if f.marks[key] == nil {
		finished := make(chan struct{})
		f.marks[key] = finished
		f.markingCount.Add(1)
		go func() {
			defer f.markingCount.Add(-1)
			defer close(finished)
			f.marker.mark(markrequest.Request{Inode: file.Inode, Writer: f.state.GetIncarnation(), Kind: kind})
			entry := f.state.GetEntry(file)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			current, _ := entry.Read()
			current.Exposure.Committed = max(current.Exposure.Committed, kind)
			entry.SetExposure(current.Exposure)
		}()
	}
	return f.marks[key]
}

// answerLeftRequests answers the requests that the node has read through connection, and then closes that. Threads of
// a killed node can complete a read until nodeClosed is closed, and can be waiting for these replies.
func (f *refuser) answerLeftRequests(connection *transport.Clone, nodeClosed <-chan struct{}) {
	log, isSeen := f.state.GetRequestLog(), map[uint64]bool{}
	var pending []uint64
	for isLastPass := false; !isLastPass; {
		select {
		case <-nodeClosed:
			isLastPass = true
		case <-time.After(refusalPollInterval):
		}
		for _, r := range log.List() {
			if unique := r.GetHeader().Unique; !isSeen[unique] && connection.IsPending(unique) {
				isSeen[unique], pending = true, append(pending, unique)
				f.answerLeftRequest(connection, r)
			}
		}
		if log.HasOverflowed() {
			for _, file := range f.state.ListExposedFiles() {
				f.startMark(file, file.Exposure.Write)
			}
		}
	}
	for slices.ContainsFunc(pending, connection.IsPending) || f.heldCount.Load() > 0 || (log.HasOverflowed() && f.markingCount.Load() > 0) {
		time.Sleep(refusalPollInterval)
	}
	_ = connection.Close() // It has nothing to flush.
}

// answerLeftRequest needs no mark for a close that the node was serving. Its commit has finished the file, or else the entry remains.
func (f *refuser) answerLeftRequest(connection *transport.Clone, r transport.Request) {
	if header := r.GetHeader(); header.Opcode == transport.OpFlush {
		connection.WriteReply(transport.EncodeStatus(header.Unique, fuse.Status(unix.ENOTCONN)))
	} else {
		f.answer(connection, r)
	}
}

// isNeeded reports whether the end of the connection could fail a call before its mark or signal.
func (f *refuser) isNeeded() bool {
	hasReader := slices.ContainsFunc(f.state.ListFiles(), func(file mountstate.File) bool { return file.HasStartedReading })
	return hasReader || len(f.state.ListExposedFiles()) > 0 || f.heldCount.Load() > 0 || f.markingCount.Load() > 0
}
