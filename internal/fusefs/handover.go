package fusefs

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// A handover runs Suspend and Export on the old Server, Import on the new one, OfferConnection on the old one, AcceptConnection, Activate
// and Serve on the new one, and Dismiss on the old one. Until AcceptConnection, only the old watchdog acts on the end of its node, and then only the new one.

// State is what the kernel expects a Server to know. The process that reads it may run a later release, so the zero value of a new field must be safe.
type State struct {
	Connection transport.ConnectionState
	MountPoint string
	// StatePath is the file of the mountstate.State.
	StatePath   string
	Directories nodeid.State
	// FileLookupCounts is keyed by node id.
	FileLookupCounts map[uint64]uint64
	// Files and Listings are keyed by FUSE file handle.
	Files    map[uint64]FileState
	Listings map[uint64]vfs.ListingState
	// The next three have the calls that are between two requests.
	Retries         []retry.PendingState
	RetryingThreads []uint32
	Lookups         map[uint32]*LookupState
	// CachedACLs has the inodes whose ACL the kernel may have.
	CachedACLs     []uint64
	LastMarker     uint64
	AdvancingFlags []uint32
	HasProbedRing  bool
	// HasUnreportedLoss makes the next syncfs fail.
	HasUnreportedLoss bool
	// HasMissedBroadcasts makes the successor update the paths and owners of all inodes in the kernel.
	HasMissedBroadcasts bool
	// ReportedSizes is keyed by inode, and then by process.
	ReportedSizes map[uint64]map[uint32]uint64
	// LostUpdates is keyed by inode.
	LostUpdates map[uint64][]mountstate.LostUpdate
}

// FileState is an openFile.
type FileState struct {
	Handle                                  vfs.HandleState
	Exposure                                completeness.Exposure
	DescriptorHolders                       []uint32
	HasRequestedLock, IsMapped, IsExecuting bool
}

// completeHandle adds to Handle what release 0.6.0 exports only in f. Without it, a database's descriptor would count as an ordinary one.
func (f FileState) completeHandle() vfs.HandleState {
	f.Handle.Writer.HasRequestedLock = f.Handle.Writer.HasRequestedLock || (f.HasRequestedLock && f.Handle.Options.IsWritable)
	return f.Handle
}

// LookupState is a fileLookup.
type LookupState struct {
	Entry                    nodeid.Entry
	Inode, NodeID, Directory uint64
	Preceding, Source        *LookupState
}

func (l *fileLookup) export() *LookupState {
	if l == nil {
		return nil
	}
	return &LookupState{l.entry, l.inode, l.nodeID, l.directory, l.preceding.export(), l.source.export()}
}

func (l *LookupState) toLookup() *fileLookup {
	if l == nil {
		return nil
	}
	return &fileLookup{l.Entry, l.Inode, l.NodeID, l.Directory, l.Preceding.toLookup(), l.Source.toLookup()}
}

func (l *lastLookups) export() map[uint32]*LookupState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	states := map[uint32]*LookupState{}
	for thread, lookup := range l.byThread.clone() {
		states[thread] = lookup.export()
	}
	for _, slot := range &l.recent {
		states[slot.thread] = slot.export()
	}
	return states
}

func (m *recentMap[Key, Value]) clone() map[Key]Value {
	entries := map[Key]Value{}
	maps.Copy(entries, m.older)
	maps.Copy(entries, m.current)
	return entries
}

func (t *handleTable[Open]) listByIndex() map[uint64]*Open {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	byIndex := make(map[uint64]*Open, len(t.open))
	for index, open := range t.open {
		if open != nil {
			byIndex[uint64(index)] = open
		}
	}
	return byIndex
}

// fill precedes every other call.
func (t *handleTable[Open]) fill(byIndex map[uint64]*Open) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := uint64(0); len(t.open)-len(t.freeIndexes) < len(byIndex); index++ {
		if t.open = append(t.open, byIndex[index]); byIndex[index] == nil {
			t.freeIndexes = append(t.freeIndexes, index)
		}
	}
}

// DuplicateDescriptors returns the descriptors for Import, or transport.ErrConnectionEnded.
func (s *Server) DuplicateDescriptors() (transport.Descriptors, error) {
	if s.device.HasConnectionEnded() {
		return nil, transport.ErrConnectionEnded
	}
	return s.device.DuplicateDescriptors()
}

// Export follows Suspend, and ends Serve. Dismiss or Close must follow.
func (s *Server) Export() *State {
	o := s.operations
	files := o.files.listByIndex()
	state := &State{
		Connection: s.device.Export(), MountPoint: s.mountPoint, StatePath: s.state.GetFile().Name(), Directories: s.directories.Export(),
		Files: make(map[uint64]FileState, len(files)), Listings: map[uint64]vfs.ListingState{}, HasUnreportedLoss: o.fs.HasUnreportedLoss(),
		Retries: o.retries.Export(), RetryingThreads: slices.Collect(maps.Keys(s.retryingThreads.Clone())), Lookups: s.lookups.export(),
		LastMarker: s.closes.lastMarker.Load(), FileLookupCounts: s.knownFiles.Export(), ReportedSizes: o.reportedSizes.exportSizes(),
		LostUpdates: s.lostUpdates.export(), HasMissedBroadcasts: o.fs.HasMissedBroadcasts(),
	}
	for index, file := range files {
		shared, _ := file.state.Read()
		state.Files[index] = FileState{
			Handle: file.Export(), Exposure: shared.Exposure, DescriptorHolders: file.descriptors.ListHolders(),
			HasRequestedLock: file.hasRequestedLock.Load(), IsMapped: file.isMapped.Load(), IsExecuting: file.isExecuting.Load(),
		}
	}
	for index, listing := range o.listings.listByIndex() {
		state.Listings[index] = listing.Export()
	}
	if flags := s.ringProbe.advancingFlags.Load(); flags != nil {
		state.AdvancingFlags, state.HasProbedRing = *flags, true
	}
	o.cachedACLs.mutex.Lock()
	defer o.cachedACLs.mutex.Unlock()
	state.CachedACLs = slices.Collect(maps.Keys(o.cachedACLs.byInode.clone()))
	return state
}

// Import replaces Mount, for the connection of another Server. It takes ownership of descriptors, and changes nothing outside this
// process until AcceptConnection. After an error of either, or instead of the latter, the caller must call Dismiss.
func (s *Server) Import(fs *vfs.FileSystem, descriptors transport.Descriptors, state *State, options []string) error {
	s.device = transport.Import(descriptors, state.Connection, fs.GetMemoryLimit()/requestMemoryShare)
	if err := s.checkCallerAccess(); err != nil {
		return err
	} else if err := s.attachDevice(fs, state.MountPoint, options, true); err != nil {
		return err
	}
	s.ApplyReadOnlyOption(options)
	s.device.ImportRequests(state.Connection.Requests)
	s.directories.Import(state.Directories)
	for node, lookupCount := range state.FileLookupCounts {
		s.knownFiles.AddLookups(node, lookupCount)
	}
	if err := s.importHandles(state); err != nil {
		return err
	}
	s.operations.retries.Import(state.Retries)
	s.operations.reportedSizes.importSizes(state.ReportedSizes)
	for inode, updates := range state.LostUpdates {
		for _, update := range updates {
			s.lostUpdates.add(inode, update)
		}
	}
	if state.HasUnreportedLoss {
		fs.ImportUnreportedLoss()
	}
	if state.HasMissedBroadcasts {
		fs.NoteMissedBroadcasts()
	}
	for _, thread := range state.RetryingThreads {
		markDuringRetry(&s.retryingThreads, thread)
	}
	for thread, lookup := range state.Lookups {
		s.lookups.store(thread, *lookup.toLookup())
	}
	for _, inode := range state.CachedACLs {
		s.operations.cachedACLs.byInode.set(inode, 1) // The next lookup drops it.
	}
	if s.closes.lastMarker.Store(state.LastMarker); state.HasProbedRing {
		s.ringProbe.advancingFlags.Store(&state.AdvancingFlags)
	}
	return nil
}

func (s *Server) importHandles(state *State) error {
	o, files, listings := s.operations, make(map[uint64]*openFile, len(state.Files)), map[uint64]*vfs.Listing{}
	for _, index := range slices.Sorted(maps.Keys(state.Files)) {
		exported := state.Files[index]
		if err := s.state.ReserveHandle(index); err != nil {
			return err
		}
		file := &openFile{
			Handle: o.fs.ImportHandle(exported.completeHandle(), exported.IsExecuting),
			state:  s.state.Add(index, exported.Handle.Inode, exported.Handle.Options.IsWritable, exported.Handle.Options.PID),
		}
		file.state.NoteRead() // The predecessor does not say.
		file.descriptors.Import(exported.DescriptorHolders, s.device.Number, exported.Handle.Inode)
		file.hasRequestedLock.Store(exported.HasRequestedLock)
		file.isMapped.Store(exported.IsMapped)
		file.isExecuting.Store(exported.IsExecuting)
		if file.state.SetExposure(exported.Exposure); exported.HasRequestedLock {
			file.state.SetLocks(exported.Handle.Locks)
			file.SetLockObserver(&file.state)
		}
		files[index] = file
	}
	for index, exported := range state.Listings {
		listings[index] = o.fs.ImportListing(exported)
	}
	o.files.fill(files)
	o.listings.fill(listings)
	return nil
}

// OfferConnection lets another Server call AcceptConnection. Until that has, the end of this process or Close has the effect of a crash.
func (s *Server) OfferConnection() {
	s.state.Offer()
	// A raise that lasts has set its size, and waits for a page that only the other Server can fill.
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	_ = waitForIdleness(ctx, func() bool { return s.state.GetSizeRaiseCount()%2 == 0 })
}

// AcceptConnection follows the OfferConnection of the Server that has exported state.
func (s *Server) AcceptConnection(state *State) error {
	isAccepted, err := s.state.TrySucceed(state.StatePath)
	if err == nil && !isAccepted {
		return errors.New("the old process has ended, and its watchdog has taken the connection over")
	}
	return err
}

// Activate follows AcceptConnection. Serve must follow even after an error, which has the effect of a fence. refreshKernel needs Serve.
// hasRaisedSizes is the old Server's HasRaisedSizes.
func (s *Server) Activate(ctx context.Context, hasRaisedSizes bool) (refreshKernel func(context.Context) error, err error) {
	refreshKernel, err = s.operations.fs.AdoptHandles(ctx)
	for _, file := range s.operations.files.list() {
		if file.ObserveExposure(&file.state); hasRaisedSizes {
			file.GetKernelCopy().NoteForeignRaise()
		}
	}
	s.sizeRaises.isInherited.Store(hasRaisedSizes)
	return refreshKernel, err
}

// HasRaisedSizes follows OfferConnection. It reports whether a watchdog may have left a raised size in the kernel.
func (s *Server) HasRaisedSizes() bool {
	return s.state.GetSizeRaiseCount() > 0 || s.sizeRaises.isInherited.Load()
}

// Dismiss leaves the connection to another Server. The result waits for the exit of the watchdog.
func (s *Server) Dismiss() (finish func() error) {
	if s.state != nil {
		s.state.SetStandby(true)
		s.state.Discard()
	}
	return s.Close
}
