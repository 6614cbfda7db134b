package completeness_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
)

const ownID, otherID, initialSize = 1, 2, 10

var (
	create    = completeness.Access{Creates: true, IsWriteOnly: true}
	createNew = completeness.Access{Creates: true}
	truncate  = completeness.Access{Truncates: true}
	appendTo  = completeness.Access{IsAppend: true, IsWriteOnly: true}
	update    = completeness.Access{}
	overwrite = completeness.Access{IsWriteOnly: true}
	journal   = completeness.Access{Creates: true, IsDatabase: true}
)

// node follows the protocol of completeness.File for one handle. Each write adds one byte.
type node struct {
	file          completeness.File
	writer        completeness.Writer
	record        meta.Inode
	bufferedBytes uint64
	exposure      completeness.Exposure
}

func openFile(access completeness.Access) *node {
	n := &node{}
	if !access.Creates && !access.Truncates {
		n.record.Size = initialSize
	}
	n.file.Open(&n.writer, access, false)
	n.file.Observe(&n.writer, n)
	return n.commitIfDue()
}

func (n *node) publish() {
	n.record.Size, n.bufferedBytes = n.record.Size+n.bufferedBytes, 0
	n.file.Confirm(n.file.Apply(&n.record, ownID, false))
	n.file.FinishCommit(&n.record, ownID)
}

func (n *node) commitIfDue() *node {
	if n.bufferedBytes > 0 || n.file.IsDue(&n.record, ownID, false) {
		n.publish()
	}
	return n
}

func (n *node) write() {
	n.file.NoteWrite(&n.writer)
	if change := n.file.AdmitWrite(&n.record, ownID); change != nil {
		change(&n.record)
		n.file.FinishCommit(&n.record, ownID)
	}
	n.bufferedBytes++
}

func (n *node) writeSynchronously() {
	n.file.NoteSynchronousWrite(&n.writer)
	n.bufferedBytes++
	n.file.NoteSave()
	n.publish()
}

func (n *node) refuseWrite() {
	n.file.NoteWrite(&n.writer)
	n.file.NoteRefusedChange(&n.writer, syscall.ENOSPC)
}

func (n *node) sync()       { n.file.NoteSync(&n.writer); n.commitIfDue() }
func (n *node) syncReader() { n.file.NoteSync(new(completeness.Writer)); n.commitIfDue() }
func (n *node) closeLast()  { n.close(true, true) }
func (n *node) closeCopy()  { n.close(false, true) }
func (n *node) closeIdle()  { n.close(false, false) }
func (n *node) release()    { n.file.NoteRelease(&n.writer) }
func (n *node) tick()       { n.file.Tick(); n.commitIfDue() }
func (n *node) fill()       { n.file.NoteWritableFill(&n.writer); n.commitIfDue() }
func (n *node) lock()       { n.file.NoteLockRequest(&n.writer); n.commitIfDue() }
func (n *node) unlock()     { n.file.NoteUnlock(); n.commitIfDue() }
func (n *node) fail()       { n.file.Fail(&n.writer, meta.ConfirmedLoss); n.commitIfDue() }

// SetExposure implements completeness.ExposureObserver.
func (n *node) SetExposure(exposure completeness.Exposure) { n.exposure = exposure }

func (n *node) stop() { n.file.NoteFailedChange(&n.writer); n.commitIfDue() }

// reopenForAppending commits nothing, like an open whose first write arrives during a stop.
func reopenForAppending(n *node) {
	n.file.Open(&n.writer, appendTo, false)
	n.file.Observe(&n.writer, n)
}

func (n *node) writeAfterCrash() {
	if n.exposure.IsExposed() {
		completeness.MarkFailedCall(&n.record, n.exposure.Write, ownID)
	}
}

func (n *node) closeAfterCrash() {
	if n.exposure.Close > n.exposure.Committed {
		completeness.MarkFailedCall(&n.record, n.exposure.Close, ownID)
	}
}

func (n *node) close(isLast, isWriter bool) {
	n.file.NoteClose(&n.writer, isLast, isWriter)
	for range 3 { // A close can take any time.
		n.file.Tick()
	}
	n.commitIfDue()
	n.file.FinishClose(&n.writer)
}

func (n *node) loseBuffer() {
	n.bufferedBytes = 0
	n.file.NoteLoss(meta.ConfirmedLoss)
	n.fail()
}

func (n *node) commitTruncation() {
	n.record.Size = 0
	completeness.Truncate(&n.record, 0, ownID)
	n.publish()
}

func (n *node) truncateOnOpen() { n.file.NoteTruncatingOpen(&n.writer); n.commitTruncation() }
func (n *node) empty()          { n.file.NoteEmptying(&n.writer); n.commitTruncation() }

func (n *node) meetOtherWriter() {
	n.record.UnfinishedWriters = append(slices.Clone(n.record.UnfinishedWriters), meta.UnfinishedWriter{Incarnation: otherID, Kind: meta.Update})
	n.commitIfDue()
	n.record.UnfinishedWriters = slices.DeleteFunc(n.record.UnfinishedWriters, func(w meta.UnfinishedWriter) bool { return w.Incarnation == otherID })
}

// crash returns the record as another node sees it after the revocation.
func (n *node) crash() *meta.Inode {
	record := n.record.Clone()
	completeness.MarkAllWriters(record, &meta.Volume{})
	return record
}

type step = func(*node)

var (
	write, writeSynchronously, refuseWrite, publish step = (*node).write, (*node).writeSynchronously, (*node).refuseWrite, (*node).publish
	sync, syncReader, lock, unlock                  step = (*node).sync, (*node).syncReader, (*node).lock, (*node).unlock
	closeLast, closeCopy, closeIdle, release, tick  step = (*node).closeLast, (*node).closeCopy, (*node).closeIdle, (*node).release, (*node).tick
	fill, stop, fail, loseBuffer                    step = (*node).fill, (*node).stop, (*node).fail, (*node).loseBuffer
	truncateOnOpen, empty, meetOtherWriter          step = (*node).truncateOnOpen, (*node).empty, (*node).meetOtherWriter
	writeAfterCrash, closeAfterCrash                step = (*node).writeAfterCrash, (*node).closeAfterCrash
)

func TestMarkAfterACrash(t *testing.T) {
	for name, testCase := range map[string]struct {
		access    completeness.Access
		steps     []step
		kind      meta.WriterKind
		savedSize uint64
	}{
		"created":                         {create, nil, meta.Output, 0},
		"truncated":                       {truncate, nil, meta.Output, 0},
		"truncated by a second request":   {overwrite, []step{truncateOnOpen}, meta.Output, 0},
		"truncated by path after a write": {overwrite, []step{write, closeCopy, truncateOnOpen}, meta.Update, 0},
		"emptied by a write-only handle":  {overwrite, []step{empty}, meta.Output, 0},
		"emptied by a database":           {update, []step{empty}, meta.Finished, 0},
		"published in the background":     {create, []step{write, publish}, meta.Output, 0},
		"redirected":                      {create, []step{closeIdle, write, publish}, meta.Output, 0},
		"closed by an idle child":         {create, []step{write, closeIdle}, meta.Output, 0},
		"continued by a second program":   {create, []step{write, closeCopy, write, publish}, meta.Output, 1},
		"closed":                          {create, []step{write, closeLast}, meta.Finished, 0},
		"closed while empty":              {create, []step{closeLast}, meta.Finished, 0},
		"closed one tick ago":             {create, []step{write, closeLast, tick}, meta.Finished, 0},
		"closed and released":             {create, []step{write, closeLast, release, tick, tick}, meta.Finished, 0},
		"closed but not released":         {create, []step{write, closeLast, tick, tick}, meta.Output, 1},
		"closed but possibly mapped":      {truncate, []step{write, closeLast, tick, tick}, meta.Finished, 0},
		"mapped after its close":          {truncate, []step{write, closeLast, fill}, meta.Output, 1},
		"mapped beyond its close":         {truncate, []step{fill, write, closeLast, tick, tick}, meta.Output, 1},
		"mapped after a sync":             {truncate, []step{write, sync, closeLast, fill}, meta.Finished, 0},
		"written after a presumed close":  {create, []step{write, closeLast, write}, meta.Output, 1},
		"closed again, with a duplicate":  {create, []step{write, closeLast, closeIdle}, meta.Output, 1},
		"synced":                          {create, []step{write, sync}, meta.Finished, 0},
		"synced, closed, not released":    {create, []step{write, sync, closeLast, tick, tick}, meta.Finished, 0},
		"written after a sync":            {create, []step{write, sync, write}, meta.Update, 0},
		"written after a reader's sync":   {create, []step{write, syncReader, write, publish}, meta.Output, 1},
		"synced by a reader":              {create, []step{write, syncReader}, meta.Output, 1},
		"new file synced by a reader":     {createNew, []step{write, syncReader}, meta.Finished, 0},
		"written synchronously":           {create, []step{writeSynchronously}, meta.Finished, 0},
		"opened for appending":            {appendTo, nil, meta.Output, initialSize},
		"appended under a lock":           {appendTo, []step{lock, write, unlock}, meta.Output, initialSize + 1},
		"lock file with O_APPEND":         {appendTo, []step{lock}, meta.Finished, 0},
		"appended to a shared log":        {appendTo, []step{meetOtherWriter, write}, meta.Update, 0},
		"output beside another writer":    {create, []step{meetOtherWriter, write}, meta.Output, 0},
		"opened for an update":            {update, nil, meta.Finished, 0},
		"program opened for an update":    {completeness.Access{IsProgram: true}, nil, meta.Update, 0},
		"updated":                         {update, []step{write}, meta.Update, 0},
		"updated under a lock":            {update, []step{lock, write, unlock}, meta.Finished, 0},
		"new file":                        {createNew, []step{write, publish}, meta.NewFile, 0},
		"new database":                    {createNew, []step{lock, write}, meta.Update, 0},
		"new journal":                     {journal, []step{write}, meta.Update, 0},
		"lock file":                       {create, []step{lock}, meta.Finished, 0},
		"output under its own lock":       {create, []step{lock, write, unlock}, meta.Output, 1},
		"last write refused":              {create, []step{write, refuseWrite, closeLast}, meta.Output, 0},
		"write after a refused one":       {create, []step{refuseWrite, closeIdle, write, closeLast}, meta.Output, 0},
		"refused append":                  {appendTo, []step{refuseWrite, closeLast}, meta.Output, initialSize},
		"refused write to a new file":     {createNew, []step{refuseWrite, write, closeLast}, meta.NewFile, 0},
		"refused write to a new database": {createNew, []step{lock, refuseWrite, closeLast}, meta.Finished, 0},
		"write refused by a stop":         {create, []step{write, sync, stop, closeLast}, meta.Update, 0},
		"update refused by a stop":        {update, []step{write, sync, stop}, meta.Update, 0},
		"shared log at a stop":            {appendTo, []step{meetOtherWriter, write, closeLast, release, reopenForAppending, stop}, meta.Update, 0},
		"output closed during a stop":     {create, []step{write, stop, closeLast}, meta.Output, 1},
		"synced, written after a crash":   {create, []step{write, sync, writeAfterCrash}, meta.Update, 0},
		"synced, closed after a crash":    {create, []step{write, sync, closeAfterCrash}, meta.Finished, 0},
		"locked, written after a crash":   {create, []step{lock, writeAfterCrash}, meta.Output, 0},
		"lock file closed after a crash":  {create, []step{lock, closeAfterCrash}, meta.Finished, 0},
		"first write after a crash":       {update, []step{writeAfterCrash}, meta.Update, 0},
		"inherited, closed after a crash": {create, []step{write, closeLast, closeAfterCrash}, meta.Output, 1},
		"closed after a failure":          {create, []step{fail, closeLast}, meta.Output, 0},
		"failure of a finished handle":    {create, []step{write, sync, fail}, meta.Finished, 0},
		"closed after a loss":             {create, []step{write, closeCopy, write, publish, write, loseBuffer, closeLast}, meta.Output, 1},
		"synced after a loss":             {create, []step{write, publish, write, loseBuffer, syncReader}, meta.Output, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n := openFile(testCase.access)
			for _, runStep := range testCase.steps {
				runStep(n)
			}
			record := n.crash()
			require.Equal(t, testCase.kind, record.LostWrites.Kind)
			require.Equal(t, testCase.kind != meta.Finished, completeness.IsMarked(record))
			require.Equal(t, testCase.savedSize, record.SavedSize)
			require.Empty(t, record.UnfinishedWriters)
		})
	}
}

func TestCrashHidesNoLossAndNoSavedByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := openFile(rapid.SampledFrom([]completeness.Access{create, createNew, truncate, appendTo, update, overwrite, journal}).Draw(t, "access"))
		savedSize := n.record.Size
		savingSteps := []step{sync, syncReader, closeLast, closeCopy, writeSynchronously}
		steps := append(slices.Clone(savingSteps), write, write, publish, closeIdle, tick, lock, unlock, meetOtherWriter)
		for _, index := range rapid.SliceOf(rapid.IntRange(0, len(steps)-1)).Draw(t, "steps") {
			if steps[index](n); index < len(savingSteps) {
				savedSize = n.record.Size
			}
			record := n.crash()
			require.True(t, n.bufferedBytes == 0 || completeness.IsMarked(record), "a buffered write is lost without a mark")
			limit, isLimited := completeness.GetReadLimit(record, false)
			require.True(t, !isLimited || limit >= savedSize, "%d of %d saved bytes are readable", limit, savedSize)
			require.Equal(t, n.bufferedBytes > 0 && n.file.IsDue(&n.record, ownID, false), n.file.IsDue(&n.record, ownID, false), "a commit has left something due")
		}
	})
}

func TestCallsOnAMarkedFile(t *testing.T) {
	type effects struct{ limitsReader, limitsWriter, allowsWritersSync bool }
	for kind, expected := range map[meta.WriterKind]effects{meta.Update: {false, false, true}, meta.NewFile: {true, false, true}, meta.Output: {true, true, false}} {
		record := &meta.Inode{Links: 1}
		completeness.AddLoss(record, meta.PossibleLoss, kind, ownID)
		_, limitsReader := completeness.GetReadLimit(record, false)
		_, limitsWriter := completeness.GetReadLimit(record, true)
		require.Equal(t, expected, effects{limitsReader, limitsWriter, completeness.AllowsSync(record, true)}, "kind %d", kind)
		require.False(t, completeness.AllowsSync(record, false))
		require.True(t, completeness.Accept(record))
		require.Equal(t, &meta.Inode{Links: 1}, record)
	}
}

func TestLockOfARevokedIncarnation(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasPages  bool
		recovered []uint64
		isMarked  bool
	}{"clean": {}, "with pages": {true, nil, true}, "restored": {false, []uint64{ownID}, true}} {
		record := &meta.Inode{Writer: ownID, WriterHasPages: testCase.hasPages}
		completeness.MarkRevokedWriters(record, &meta.Volume{RecoveredIncarnations: testCase.recovered}, func(id uint64) bool { return id == ownID })
		require.Equal(t, testCase.isMarked, completeness.IsMarked(record), name)
		require.Zero(t, record.Writer)
	}
}

func TestTruncationRemovesTheMarkAndOtherEntriesOnlyAtSize0(t *testing.T) {
	own, other := meta.UnfinishedWriter{Incarnation: ownID, Kind: meta.Output}, meta.UnfinishedWriter{Incarnation: otherID, Kind: meta.Output}
	mark := meta.LostWrites{State: meta.PossibleLoss, Kind: meta.Output}
	record := &meta.Inode{UnfinishedWriters: []meta.UnfinishedWriter{other, own}, LostWrites: mark, SavedSize: 5, IsSharedLog: true}
	completeness.Truncate(record, 3, ownID)
	require.Equal(t, &meta.Inode{UnfinishedWriters: []meta.UnfinishedWriter{other, own}, LostWrites: mark, SavedSize: 3, IsSharedLog: true}, record)
	completeness.Truncate(record, 0, ownID)
	require.Equal(t, &meta.Inode{UnfinishedWriters: []meta.UnfinishedWriter{own}}, record)
}

func TestCommitThatLeavesWritesKeepsTheEntry(t *testing.T) {
	n := openFile(create)
	n.write()
	n.file.NoteClose(&n.writer, true, true)
	n.file.Confirm(n.file.Apply(&n.record, ownID, true))
	require.Equal(t, meta.Output, completeness.GetEntry(&n.record, ownID))
	n.publish()
	require.Empty(t, n.record.UnfinishedWriters)
}

func TestLossDuringACommitRemainsDue(t *testing.T) {
	n := openFile(update)
	n.file.NoteLoss(meta.PossibleLoss)
	receipt := n.file.Apply(&n.record, ownID, false)
	n.file.NoteLoss(meta.ConfirmedLoss)
	n.file.Confirm(receipt)
	require.True(t, n.file.HasLoss())
	require.Equal(t, meta.ConfirmedLoss, n.commitIfDue().record.LostWrites.State)
	require.False(t, n.file.HasLoss())
}

func TestCloseDuringTheCommitOfAnEntryIsDue(t *testing.T) {
	n := openFile(update)
	n.file.NoteWrite(&n.writer)
	next := n.record.Clone()
	receipt := n.file.Apply(next, ownID, false)
	n.file.Close(&n.writer)
	require.True(t, n.file.IsDue(&n.record, ownID, false))
	n.file.Confirm(receipt)
	require.False(t, n.file.IsIdle())
	n.record = *next
	require.Empty(t, n.commitIfDue().record.UnfinishedWriters)
	require.True(t, n.file.IsIdle())
}

func TestEndOfAnIncarnation(t *testing.T) {
	for name, testCase := range map[string]struct {
		access                 completeness.Access
		writes                 bool
		isListed, keepsWriters bool
		failedCount            int
		hasLoss                bool
	}{
		"finished handle":               {access: update},
		"unfinished handle":             {access: create, writes: true, isListed: true, failedCount: 1},
		"write before its entry":        {access: update, writes: true, failedCount: 1, hasLoss: true},
		"open before its entry":         {access: truncate, failedCount: 1},
		"file that nobody else can use": {access: create, writes: true, isListed: true, keepsWriters: true},
	} {
		n := openFile(testCase.access)
		if testCase.writes {
			n.write()
		}
		require.Len(t, n.file.EndIncarnation(testCase.isListed, testCase.keepsWriters), testCase.failedCount, name)
		require.Equal(t, testCase.hasLoss, n.file.HasLoss(), name)
	}
}
