package completeness_test

import (
	"encoding/hex"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/knownbug"
)

// writeData is a write of data at the end of the file.
func writeData(data string) step {
	return func(n *node) {
		n.file.NoteData(&n.writer, n.record.Size+n.bufferedBytes, []byte(data))
		n.write()
		n.writer.NoteWrittenData("", 0, []byte(data))
		n.bufferedBytes += uint64(len(data)) - 1
	}
}

func startProcess(process uint32) step {
	return func(n *node) { n.file.NoteWriterProcess(&n.writer, process) }
}

func writeBack(hasExclusiveLock bool) step {
	return func(n *node) { n.file.NoteWriteback(&n.writer, hasExclusiveLock); n.publish() }
}

func inherit(n *node)              { n.file.NoteInheritance(&n.writer, true) }
func rename(n *node)               { n.file.NoteNewName(true); n.commitIfDue() }
func link(n *node)                 { n.file.NoteNewName(false); n.commitIfDue() }
func closeLastAsBystander(n *node) { n.close(true, false) }
func emptyRemotely(n *node) {
	completeness.Truncate(&n.record, 0, otherID)
	n.file.NoteRemoteEmptying(n.file.CountWrites())
	n.commitIfDue()
}

func exceedQuota(data string) step {
	return func(n *node) {
		n.file.NoteData(&n.writer, 0, []byte(data))
		n.file.NoteWrite(&n.writer)
		n.file.NoteQuotaRefusal(&n.writer, completeness.IdentifyWrite([]byte(data)))
		n.commitIfDue()
	}
}

func truncateAsOpener(n *node) { n.file.NoteTruncationByOpener(&n.writer); n.commitTruncation() }

func holdLock(n *node) { n.file.NoteWritingProcess(&n.writer, true) }

func failFill(n *node) { n.file.NoteFailedFill(&n.writer) }

// reopenBesideOtherWriter opens for appending while the record has the entry of another node.
func reopenBesideOtherWriter(n *node) {
	n.file.Close(&n.writer)
	n.commitIfDue().record.UnfinishedWriters = []meta.UnfinishedWriter{{Incarnation: otherID, Kind: meta.Update}}
	n.file.Open(&n.writer, appendTo, true)
	n.file.Observe(&n.writer, n)
	n.commitIfDue()
}

// rewriteThroughOtherHandle is a child that opens the file by its name.
func rewriteThroughOtherHandle(n *node) {
	var other completeness.Writer
	n.file.Open(&other, truncate, false)
	n.file.NoteWrite(&other)
	n.file.NoteClose(&other, true, true)
	n.commitIfDue()
}

// rewriteOnOtherNode follows the end of the incarnation.
func rewriteOnOtherNode(n *node) {
	n.file.EndIncarnation(true, false)
	n.exposure.Committed = meta.Finished
	completeness.Truncate(&n.record, 0, otherID)
}

// reload moves the handle to a new File of the same incarnation.
func reload(n *node) {
	state := n.file.Export(&n.writer)
	n.file = completeness.File{}
	n.file.Import(&n.writer, state)
}

func TestOnlyTheWriterFinishesItsFile(t *testing.T) {
	writeHex := func(text string) step {
		data, err := hex.DecodeString(text)
		require.NoError(t, err)
		return writeData(string(data))
	}
	// samtools 1.16 has written these bytes.
	bgzfBlock, bgzfEnd := writeHex("1f8b08040000000000ff06004243020080007372"), writeHex("1f8b08040000000000ff0600424302001b0003000000000000000000")
	cramHeader, cramEnd := writeHex("4352414d03006f00"), writeHex("0f000000ffffffff0fe0454f4600000000010005bdd94f0001000606010001000100ee63014b")
	samHeader, samRecord, text := writeData("@HD\tVN:1.6\n@SQ\tSN:c\n"), writeData("read\t4\t@\n"), writeData("text\n")
	first, second := startProcess(10), startProcess(11)
	for name, testCase := range map[string]struct {
		access completeness.Access
		steps  []step
		kind   meta.WriterKind
	}{
		"SAM header":                        {create, []step{samHeader, sync}, meta.Output},
		"SAM header in pieces":              {create, []step{writeData("@HD\tV"), writeData("N:1.6\n"), sync}, meta.Output},
		"SAM header across a reload":        {create, []step{samHeader, reload, sync}, meta.Output},
		"SAM header, closed":                {create, []step{samHeader, sync, closeLast}, meta.Finished},
		"SAM record after the header":       {create, []step{samHeader, sync, samRecord}, meta.Output},
		"SAM records, synced":               {create, []step{samHeader, sync, samRecord, sync}, meta.Finished},
		"SAM records of one child":          {create, []step{samHeader, sync, samRecord, sync, closeCopy}, meta.Output},
		"CRAM header":                       {create, []step{cramHeader, sync}, meta.Output},
		"CRAM header through O_RDWR":        {truncate, []step{cramHeader, sync}, meta.Output},
		"CRAM 2.1 header":                   {create, []step{writeData("CRAM\x02\x01"), sync}, meta.Output},
		"CRAM 2.1 with its end":             {create, []step{writeData("CRAM\x02\x01"), writeHex("0b000000ffffffff0fe0454f460000000001000001000606010001000100"), sync}, meta.Finished},
		"CRAM with its end":                 {create, []step{cramHeader, sync, text, cramEnd, sync}, meta.Finished},
		"BGZF synced in the middle":         {create, []step{bgzfBlock, sync, bgzfBlock, sync}, meta.Output},
		"BGZF with its end":                 {create, []step{bgzfBlock, sync, bgzfEnd, sync}, meta.Finished},
		"BGZF inside another format":        {create, []step{text, bgzfBlock, sync}, meta.Finished},
		"log synced once":                   {appendTo, []step{first, text, sync}, meta.Finished},
		"log written after its sync":        {appendTo, []step{first, text, sync, first, text}, meta.Update},
		"synced before the first write":     {create, []step{sync, first, text}, meta.Update},
		"next program after a sync":         {create, []step{first, text, sync, closeCopy, second, text}, meta.Output},
		"next program across a reload":      {create, []step{first, text, sync, reload, second, text}, meta.Output},
		"next program that syncs":           {create, []step{first, text, sync, second, text, sync, text}, meta.Update},
		"database of several processes":     {truncate, []step{first, text, sync, second, text}, meta.Update},
		"recalled stores":                   {update, []step{fill, writeBack(false)}, meta.Update},
		"recalled stores, synced":           {update, []step{fill, writeBack(false), sync}, meta.Finished},
		"stores, renamed":                   {update, []step{fill, writeBack(false), rename}, meta.Finished},
		"write and stores, renamed":         {update, []step{write, writeBack(false), rename}, meta.Update},
		"recalled stores, closed":           {update, []step{fill, writeBack(false), closeLast, release}, meta.Finished},
		"recalled stores under a lock":      {update, []step{lock, fill, writeBack(true)}, meta.Update},
		"recalled stores after an unlock":   {update, []step{lock, fill, unlock, writeBack(false)}, meta.Finished},
		"SIGBUS after stores":               {update, []step{fill, failFill, writeBack(false), closeLast}, meta.Update},
		"SIGBUS without a store":            {update, []step{fill, failFill, closeLast}, meta.Finished},
		"SIGBUS in an output":               {truncate, []step{fill, failFill, closeLast}, meta.Output},
		"inherited with O_CLOEXEC":          {truncate, []step{write, inherit, closeLast, tick, tick}, meta.Output},
		"inherited and renamed":             {create, []step{write, closeLast, rename, tick, tick}, meta.Finished},
		"inherited and renamed later":       {create, []step{write, closeLast, tick, tick, rename}, meta.Finished},
		"renamed, then continued":           {create, []step{write, closeLast, rename, write}, meta.Output},
		"continued, then renamed":           {create, []step{write, closeLast, write, rename}, meta.Output},
		"emptied beside a dead writer":      {update, []step{reopenBesideOtherWriter, empty, write}, meta.Output},
		"truncated beside a dead writer":    {update, []step{reopenBesideOtherWriter, truncateOnOpen, write}, meta.Output},
		"late mark of a shared log":         {update, []step{reopenBesideOtherWriter, write, rewriteOnOtherNode, closeAfterCrash}, meta.Update},
		"unused creating handle":            {createNew, []step{rewriteThroughOtherHandle, rename}, meta.Finished},
		"creating handle of a coordinator":  {createNew, []step{rename, rewriteThroughOtherHandle}, meta.NewFile},
		"inherited and linked":              {create, []step{write, closeLast, tick, tick, link}, meta.Output},
		"renamed beside a worker":           {create, []step{write, closeLastAsBystander, tick, tick, rename}, meta.Output},
		"renamed beside a second writer":    {create, []step{first, write, second, write, closeLast, tick, tick, rename}, meta.Output},
		"BGZF with its end, from a child":   {create, []step{bgzfBlock, bgzfEnd, sync, closeCopy}, meta.Finished},
		"emptied by a retry":                {create, []step{write, publish, emptyRemotely}, meta.Finished},
		"emptied, written after a crash":    {create, []step{write, publish, emptyRemotely, writeAfterCrash}, meta.Output},
		"stopped at a quota":                {create, []step{text, exceedQuota("a"), exceedQuota("a"), closeLast}, meta.Output},
		"gap between two programs":          {create, []step{text, exceedQuota("a"), closeCopy, text, closeLast}, meta.Output},
		"gap of equal data":                 {create, []step{exceedQuota("text\n"), text, closeLast}, meta.Output},
		"only append refused":               {appendTo, []step{exceedQuota("a"), closeLast}, meta.Update},
		"last append refused":               {appendTo, []step{text, reload, exceedQuota("a"), closeLast}, meta.Output},
		"synced log stopped at a quota":     {appendTo, []step{text, sync, exceedQuota("a"), closeLast}, meta.Update},
		"database's log stopped at a quota": {create, []step{holdLock, text, exceedQuota("a"), closeLast}, meta.Update},
		"idle beside a rewrite":             {update, []step{truncateAsOpener}, meta.Finished},
		"written after a rewrite":           {overwrite, []step{truncateAsOpener, write}, meta.Output},
		"quota ignored":                     {create, []step{text, exceedQuota("a"), exceedQuota("b"), closeLast}, meta.Output},
		"gap at a quota":                    {create, []step{text, exceedQuota("a"), text, closeLast}, meta.Output},
		"gap in a database's log":           {create, []step{holdLock, text, exceedQuota("a"), text, closeLast}, meta.Update},
		"creating handle used later":        {createNew, []step{rewriteThroughOtherHandle, write}, meta.NewFile},
		"creating handle used earlier":      {createNew, []step{write, rewriteThroughOtherHandle}, meta.NewFile},
		"renamed before its close":          {create, []step{write, closeCopy, rename}, meta.Output},
	} {
		t.Run(name, func(t *testing.T) {
			n := openFile(testCase.access)
			for _, runStep := range testCase.steps {
				runStep(n)
			}
			require.Equal(t, testCase.kind, n.crash().LostWrites.Kind)
		})
	}
}

func TestLastWriteThatAQuotaRefusesFailsReaders(t *testing.T) {
	n := openFile(create)
	exceedQuota("last")(n)
	n.closeLast()
	_, isLimited := completeness.GetReadLimit(n.crash(), false)
	require.True(t, isLimited)
}

func TestOnlyAppendThatAQuotaRefusesFailsReaders(t *testing.T) {
	n := openFile(appendTo)
	exceedQuota("record")(n)
	n.closeLast()
	var violation error
	if _, isLimited := completeness.GetReadLimit(n.crash(), false); !isLimited {
		violation = errors.New("the file is readable without the record")
	}
	knownbug.ExpectViolation(t, "W100", "is readable", violation)
}

func TestDatabaseThatMeetsAQuotaCanBeMoved(t *testing.T) {
	n := openFile(update)
	exceedQuota("page")(n)
	n.closeLast()
	knownbug.ExpectViolation(t, "E104", "file is incomplete", getRenameError(n))
}

// The kernel names the idle handle in the writeback.
func TestIdleMappingLeavesAClosedFileUnmarked(t *testing.T) {
	n := openFile(update)
	var storing completeness.Writer
	n.file.Open(&storing, update, false)
	writeBack(false)(n)
	n.file.Close(&storing)
	knownbug.ExpectViolation(t, "E105", "file is incomplete", getRenameError(n.commitIfDue()))
}

func getRenameError(n *node) error {
	if completeness.IsMarked(n.crash()) {
		return completeness.ErrIncompleteFile
	}
	return nil
}
