package check

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
)

// scenario is a history and the text of its violation, which is empty for a legal history. An
// operation without times follows the one before it.
type scenario struct {
	operations []operation
	expected   string
}

const second = int64(time.Second)

func runScenarios(t *testing.T, checker func([]operation) *Violation, scenarios map[string]scenario) {
	for name, s := range scenarios {
		t.Run(name, func(t *testing.T) {
			violation := checker(assignTimes(s.operations))
			if s.expected == "" {
				require.Nil(t, violation)
				return
			}
			require.NotNil(t, violation)
			require.Contains(t, violation.Message, s.expected)
		})
	}
}

// assignTimes gives operation i the interval [100i+100, 100i+110] seconds, unless it has times.
func assignTimes(operations []operation) []operation {
	operations = slices.Clone(operations)
	for index := range operations {
		o := &operations[index]
		o.Call = cmp.Or(o.Call, int64(index+1)*100*second)
		o.Return = cmp.Or(o.Return, o.Call+10*second)
	}
	return operations
}

func withFailure(o operation) operation { o.Error = "EIO"; return o }

func withLateReturn(o operation) operation { o.Return = 10000 * second; return o }

func withAudit(o operation) operation { o.IsAudit = true; return o }

func withAnswer(o operation, answer string) operation { o.Answer = answer; return o }

func withNode(o operation, node int) operation { o.Node = node; return o }

func newCall(action history.Action, name, target string, inode uint64) operation {
	return operation{Action: action, Name: name, Target: target, Inode: inode}
}

func newWrite(stamp uint64, offset, length int64) operation {
	return operation{Action: history.Write, Stamp: stamp, Offset: offset, Length: length}
}

// newRead returns a read by node 1 of alternating stamps and lengths.
func newRead(length int64, stampsAndLengths ...int64) operation {
	read := operation{Node: 1, Action: history.Read, Length: length}
	for pair := range slices.Chunk(stampsAndLengths, 2) {
		read.Runs = append(read.Runs, history.Run{Stamp: uint64(pair[0]), Length: pair[1]})
	}
	read.Size = history.SumLengths(read.Runs)
	return read
}

func newSize(size int64) operation { return operation{Node: 1, Action: history.Stat, Size: size} }

func newListing(name string, entries ...history.Entry) operation {
	return operation{Action: history.List, Name: name, Entries: entries}
}

const illegal = "not linearizable"

func TestCheckNames(t *testing.T) {
	create := newCall(history.CreateExclusive, "p/a", "", 5)
	stat, missing := newCall(history.Stat, "p/a", "", 5), withAnswer(newCall(history.Stat, "p/a", "", 0), "ENOENT")
	unlink, rename := newCall(history.Unlink, "p/a", "", 0), newCall(history.Rename, "p/a", "q/b", 0)
	link := newCall(history.Link, "", "q/b", 5)
	mkdir, rmdir := newCall(history.Mkdir, "p/a", "", 0), newCall(history.Rmdir, "p/a", "", 0)
	open := operation{Action: history.Open, Name: "p/a", Inode: 5, IsDirectory: true}
	createChild := newCall(history.CreateChild, "", "", 5)
	entry := history.Entry{Name: "a", Inode: 5}
	runScenarios(t, checkNames, map[string]scenario{
		"rename of two links keeps both":  {[]operation{create, link, rename, stat, newListing("p", entry)}, ""},
		"failed create takes effect late": {[]operation{withFailure(create), missing, stat}, ""},
		"failed create never applies":     {[]operation{withFailure(create), missing}, ""},
		"failed create applies twice":     {[]operation{withFailure(create), unlink, stat}, illegal},
		"two exclusive creates":           {[]operation{withLateReturn(create), newCall(history.CreateExclusive, "p/a", "", 6)}, illegal},
		"stale absence":                   {[]operation{create, missing}, illegal},
		"stale name":                      {[]operation{create, unlink, stat}, illegal},
		"stale inode":                     {[]operation{create, unlink, newCall(history.Create, "p/a", "", 6), stat}, illegal},
		"retried create reports EEXIST":   {[]operation{withAnswer(create, "EEXIST")}, illegal},
		"plain create reports EEXIST":     {[]operation{create, withAnswer(newCall(history.Create, "p/a", "", 0), "EEXIST")}, illegal},
		"two renames of one source":       {[]operation{create, withLateReturn(rename), rename}, illegal},
		"half a rename":                   {[]operation{create, withLateReturn(rename), newCall(history.Stat, "q/b", "", 5), stat}, illegal},
		"link to a removed inode":         {[]operation{create, unlink, link}, illegal},
		"rmdir with a child":              {[]operation{mkdir, open, createChild, rmdir}, illegal},
		"child in a removed directory":    {[]operation{mkdir, open, rmdir, createChild}, illegal},
		"listing misses a name":           {[]operation{create, newListing("p")}, illegal},
		"listing repeats a name":          {[]operation{create, newListing("p", entry, entry)}, illegal},
	})
}

func TestCheckTree(t *testing.T) {
	move := newCall(history.RenameNoReplace, "d0", "d1/d0", 0)
	nested := newCall(history.Stat, "d1/d0", "", 0)
	listing := newListing(".", history.Entry{Name: "d1", Inode: 11}, history.Entry{Name: "d2"}, history.Entry{Name: "d3"})
	root := newCall(history.Stat, ".", "", 1)
	runScenarios(t, checkTree, map[string]scenario{
		"new parent":       {[]operation{move, listing, newCall(history.StatParent, "d0", "", 11)}, ""},
		"stale parent":     {[]operation{move, listing, newCall(history.StatParent, "d0", "", 1), root}, illegal},
		"root as parent":   {[]operation{newCall(history.StatParent, "d0", "", 1), root}, ""},
		"unknown parent":   {[]operation{newCall(history.StatParent, "d0", "", 99), root}, "no directory"},
		"moved directory":  {[]operation{move, nested, newListing("d1", history.Entry{Name: "d0"})}, ""},
		"cycle":            {[]operation{withLateReturn(move), withLateReturn(newCall(history.RenameNoReplace, "d1", "d0/d1", 0))}, illegal},
		"stale ancestor":   {[]operation{move, newCall(history.RenameNoReplace, "d1", "d2/d1", 0), nested}, illegal},
		"stale absence":    {[]operation{move, withAnswer(nested, "ENOENT")}, illegal},
		"stale listing":    {[]operation{move, newListing("d1")}, illegal},
		"spurious EINVAL":  {[]operation{withAnswer(move, "EINVAL")}, illegal},
		"rename into self": {[]operation{withAnswer(newCall(history.RenameNoReplace, "d0", "d0/d0", 0), "EINVAL")}, ""},
	})
}

func TestCheckRegister(t *testing.T) {
	write, older, newer := newWrite(2, 0, 16), newRead(16, history.InitialStamp, 16), newRead(16, 2, 16)
	runScenarios(t, checkRegister, map[string]scenario{
		"own unpublished data is lost": {[]operation{withFailure(write), withNode(newer, 0), older}, ""},
		"lost data returns":            {[]operation{withFailure(write), newer, newWrite(3, 0, 16), withNode(newer, 0)}, illegal},
		"published data is lost":       {[]operation{withFailure(write), newer, older}, illegal},
		"stale read":                   {[]operation{write, older}, illegal},
		"stale read on the writer":     {[]operation{write, withNode(older, 0)}, illegal},
		"data of no write":             {[]operation{newer}, illegal},
		"torn read":                    {[]operation{withLateReturn(write), newRead(16, 2, 8, history.InitialStamp, 8)}, "exactly one write"},
		"short read":                   {[]operation{write, newRead(16, 2, 8)}, "exactly one write"},
	})
}

func TestCheckVersions(t *testing.T) {
	base, overwrite, commit := newWrite(2, 0, 24), newWrite(3, 8, 8), operation{Action: history.Commit}
	older, newer := newRead(64, 2, 24), newRead(64, 2, 8, 3, 8, 2, 8)
	shrink, extend := operation{Action: history.Truncate, Size: 8}, operation{Action: history.Truncate, Size: 24}
	staleSeek := operation{ID: 1, Node: 1, Action: history.Stat, Name: "lseek"}
	runScenarios(t, checkVersions, map[string]scenario{
		"stale lseek":                {[]operation{base, commit, staleSeek}, "stale"},
		"stale lseek beside a stat":  {[]operation{withLateReturn(newSize(0)), base, commit, staleSeek}, "stale"},
		"lseek older than that stat": {[]operation{base, commit, withLateReturn(newSize(24)), staleSeek}, "stale"},
		"unpublished data":           {[]operation{base, commit, overwrite, withNode(newer, 0), older}, ""},
		"failed commit":              {[]operation{base, commit, overwrite, withFailure(commit), older}, ""},
		"hole":                       {[]operation{base, shrink, extend, commit, newRead(64, 2, 8, history.HoleStamp, 16)}, ""},
		"stale data":                 {[]operation{base, overwrite, commit, older}, "stale"},
		"stale size":                 {[]operation{base, shrink, commit, newSize(24)}, "stale"},
		"published version reverts":  {[]operation{base, overwrite, newer, older}, "stale"},
		"truncated data returns":     {[]operation{base, shrink, extend, commit, older}, "stale"},
		"size published before data": {[]operation{base, newRead(64, history.HoleStamp, 24)}, "no state"},
		"data from the future":       {[]operation{older, base}, "no state"},
	})
}

func TestCheckPublish(t *testing.T) {
	newWholeRead := func(stamp int64) operation { return newRead(0, stamp, history.GetFileLength(uint64(stamp))) }
	rename, partial := newWrite(2, 0, 0), newRead(0, 2, history.GetFileLength(2)-8)
	overwritten := newWholeRead(2)
	overwritten.Action, overwritten.Size = history.ReadReplaced, history.GetFileLength(history.InitialStamp)
	runScenarios(t, checkPublish, map[string]scenario{
		"whole file":                {[]operation{rename, newWholeRead(2)}, ""},
		"stale name":                {[]operation{rename, newWholeRead(history.InitialStamp)}, illegal},
		"partial file":              {[]operation{rename, partial}, "whole file"},
		"empty file":                {[]operation{rename, newRead(0)}, "whole file"},
		"foreign file":              {[]operation{newWholeRead(9)}, "never published"},
		"descriptor changes inodes": {[]operation{rename, overwritten}, "whole file"},
	})
}

func TestCheckDurable(t *testing.T) {
	length := history.GetFileLength(2)
	write, listing := newWrite(2, 0, length), newListing(".", history.Entry{})
	runScenarios(t, checkDurable, map[string]scenario{
		"whole file":             {[]operation{write, listing, newRead(0, 2, length)}, ""},
		"failed file is empty":   {[]operation{withFailure(write), listing, newRead(0)}, ""},
		"failed file has zeros":  {[]operation{withFailure(write), listing, newRead(0, history.HoleStamp, length)}, "does not hold"},
		"closed file is missing": {[]operation{write, newListing(".")}, "missing"},
		"closed file is empty":   {[]operation{write, listing, newRead(0)}, "does not hold"},
		"unknown name":           {[]operation{listing}, "unknown"},
	})
}

func TestCheckAppends(t *testing.T) {
	first, other := newWrite(2, 0, 16), newWrite(3, 0, 8)
	audit := withAudit(newRead(0, 2, 16, 3, 8))
	runScenarios(t, checkAppends, map[string]scenario{
		"concurrent records":      {[]operation{withLateReturn(other), first, newRead(0, 2, 16), audit}, ""},
		"failed record is lost":   {[]operation{first, withFailure(other), withAudit(newRead(0, 2, 16))}, ""},
		"lost record":             {[]operation{first, other, withAudit(newRead(0, 3, 8))}, "missing"},
		"repeated record":         {[]operation{withLateReturn(first), other, withAudit(newRead(0, 2, 16, 3, 8, 2, 16))}, "repeated"},
		"torn record":             {[]operation{first, withAudit(newRead(0, 2, 8))}, "not whole"},
		"zero bytes":              {[]operation{first, withAudit(newRead(0, 0, 8, 2, 16))}, "unknown stamp"},
		"wrong order":             {[]operation{other, first, audit}, "follows"},
		"stale tail":              {[]operation{first, other, newRead(0, 2, 16), audit}, "stale"},
		"stale size":              {[]operation{first, other, newSize(16), audit}, "stale"},
		"size inside a record":    {[]operation{withLateReturn(first), withLateReturn(other), newSize(8), audit}, "not the end"},
		"size with an own record": {[]operation{first, withNode(withFailure(newWrite(4, 0, 32)), 1), newSize(48), other, audit}, ""},
		"torn size beside it":     {[]operation{first, withNode(withFailure(newWrite(4, 0, 32)), 1), newSize(40), other, audit}, "not the end"},
		"order changes":           {[]operation{withLateReturn(first), withLateReturn(other), newRead(0, 3, 8), audit}, "differs"},
		"no audit":                {[]operation{first}, "no audit"},
	})
}

func TestCheckSplitAppends(t *testing.T) {
	first, other := newWrite(2, 0, 16), newWrite(3, 0, 8)
	first.Workload, other.Workload = history.SplitAppends, history.SplitAppends
	audit := withAudit(newRead(0, 2, 16, 3, 8))
	runScenarios(t, checkAppends, map[string]scenario{
		"part of a running append":      {[]operation{withLateReturn(first), newRead(0, 2, 8), audit, other}, ""},
		"part of a failed append":       {[]operation{withFailure(first), other, withAudit(newRead(0, 2, 8, 3, 8))}, ""},
		"part of a successful append":   {[]operation{first, other, withAudit(newRead(0, 2, 8, 3, 8))}, "not whole"},
		"append inside a failed one":    {[]operation{withFailure(first), other, withAudit(newRead(0, 2, 8, 3, 8, 2, 8))}, "repeated"},
		"size inside a finished one":    {[]operation{first, newSize(8), other, audit}, "not the end"},
		"stale size beside another one": {[]operation{first, withLateReturn(other), newSize(8), audit}, "stale"},
	})
}

func TestCheckLocks(t *testing.T) {
	newLock := func(action history.Action, section uint64) operation {
		return operation{Action: action, Section: section}
	}
	newUse := func(section uint64) operation {
		read := newRead(8, history.InitialStamp, 8)
		read.Section = section
		return read
	}
	exclusive, shared := newLock(history.LockExclusive, 1), newLock(history.LockShared, 2)
	write := operation{Action: history.Write, Section: 1, Stamp: 2, Length: 8}
	failedClose := withFailure(operation{Action: history.Close, Section: 1})
	runScenarios(t, checkLocks, map[string]scenario{
		"two shared holders":        {[]operation{newLock(history.LockShared, 1), shared, newUse(1), newUse(2)}, ""},
		"lost lock is reported":     {[]operation{exclusive, shared, withFailure(newUse(1)), newUse(2)}, ""},
		"lost value is reported":    {[]operation{exclusive, write, failedClose, shared, newUse(2)}, ""},
		"lost lock is not reported": {[]operation{exclusive, shared, newUse(1), newUse(2)}, "conflicting"},
		"refusal beside a holder":   {[]operation{exclusive, withAnswer(shared, "EAGAIN"), write}, ""},
		"refusal after the unlock":  {[]operation{exclusive, write, withAnswer(shared, "EAGAIN")}, "refused"},
		"refusal after the close":   {[]operation{exclusive, {Action: history.Close, Section: 1}, withAnswer(shared, "EAGAIN")}, "refused"},
		"refusal by a dead holder":  {[]operation{exclusive, failedClose, withAnswer(shared, "EAGAIN")}, ""},
		"dead holder was replaced":  {[]operation{exclusive, newLock(history.LockExclusive, 3), {Action: history.Close, Section: 3}, withAnswer(shared, "EAGAIN")}, "refused"},
		"unlock does not publish":   {[]operation{exclusive, write, shared, newUse(2)}, illegal},
	})
}

func TestCheckErrors(t *testing.T) {
	fault := operation{Workload: history.Faults, Action: "kill_node", Return: 199 * second}
	failure := operation{Workload: history.Names, Error: "EIO"}
	staleRead := operation{Workload: history.Publish, Action: history.Read, Error: "ESTALE"}
	replacement := operation{Workload: history.Publish, Action: history.Write, Call: 205 * second}
	pause := fault
	pause.HasNoExit = true
	machineFailure := operation{Workload: history.Faults, Action: MachineFailure}
	lostWrite := operation{Workload: history.Registers, Object: "f#0", Action: history.Write, Error: "EIO"}
	lostWriteAgain := lostWrite
	lostWriteAgain.Call = 201 * second
	failedSync := func(object string) operation {
		return operation{Node: 1, Workload: history.Registers, Object: object, Action: history.Write, IsSynced: true, Error: "EIO"}
	}
	limit := operation{Workload: history.Faults, Action: QuotaLimit, Return: 199 * second}
	shortAppend := operation{Workload: history.SplitAppends, Error: io.ErrShortWrite.Error()}
	retained := failure
	retained.OpenedAt = 50 * second
	change := operation{Action: history.Mkdir, Error: "EIO"}
	lostLock := operation{Action: history.Close, OpenedAt: 50 * second, HasAdvisoryLock: true, Error: "EIO"}
	killedHolder := lostLock
	killedHolder.Error = history.HolderKilled
	killedBystander := killedHolder
	killedBystander.HasAdvisoryLock = false
	runScenarios(t, func(operations []operation) *Violation {
		if violations := checkErrors(operations, Options{}); len(violations) > 0 {
			return &violations[0]
		}
		return nil
	}, map[string]scenario{
		"after a fault":                    {[]operation{fault, failure}, ""},
		"descriptor of a fault":            {[]operation{fault, {}, retained}, ""},
		"late change beside a lost lock":   {[]operation{fault, {}, change, lostLock}, "no such fault"},
		"killed holder":                    {[]operation{fault, {}, killedHolder}, ""},
		"killed holder of another node":    {[]operation{fault, {}, withNode(killedHolder, 1)}, "no such fault"},
		"killed holder of a later lock":    {[]operation{fault, {}, {Action: history.LockShared, Error: history.HolderKilled}}, "no such fault"},
		"killed process without a lock":    {[]operation{fault, {}, killedBystander}, "no fault may cause"},
		"long after a fault":               {[]operation{fault, {}, failure}, "no such fault"},
		"fault of another node":            {[]operation{fault, withNode(failure, 1)}, "no such fault"},
		"ENOSPC with free space":           {[]operation{fault, {Error: "ENOSPC"}}, "no such fault"},
		"EDQUOT at a limit":                {[]operation{limit, {Error: quotaExceeded}}, ""},
		"EDQUOT without a limit":           {[]operation{fault, {Error: quotaExceeded}}, "no such fault"},
		"failed close after EDQUOT":        {[]operation{limit, {Error: quotaExceeded, CloseError: "EIO"}}, "close failed with \"EIO\""},
		"EDQUOT before a fence":            {[]operation{limit, fault, {Error: quotaExceeded, CloseError: "EIO", OpenedAt: 1}}, ""},
		"failed close of a log":            {[]operation{limit, {Workload: history.SplitAppends, Action: history.Write, Object: "log", Error: quotaExceeded, CloseError: "EIO"}}, "close failed"},
		"EIO at a limit":                   {[]operation{limit, failure}, "no such fault"},
		"short append after a fault":       {[]operation{fault, shortAppend}, ""},
		"short append without a fault":     {[]operation{shortAppend}, "no such fault"},
		"ESTALE":                           {[]operation{fault, {Error: "ESTALE"}}, "no fault may cause"},
		"EINTR without a wait":             {[]operation{fault, {Error: interrupted, Return: 200*second + 1}}, "no fault may cause"},
		"EINTR of a blocked call":          {[]operation{fault, {Error: interrupted}}, ""},
		"early EINTR with a quorum":        {[]operation{fault, {Node: 1, Error: interrupted}}, "no fault may cause"},
		"late EINTR with a quorum":         {[]operation{{Error: interrupted, Return: 120 * second}}, ""},
		"EINTR of a wait for a lock":       {[]operation{{Action: history.LockShared, IsBlocking: true, Error: interrupted}}, ""},
		"EINTR of a lock attempt":          {[]operation{{Action: history.LockShared, Error: interrupted}}, "no fault may cause"},
		"EINTR of a close":                 {[]operation{fault, withLateReturn(operation{Action: history.Close, Error: interrupted})}, "no fault may cause"},
		"EIO after a common outage":        {[]operation{{Workload: history.Faults, Action: CommonOutage, Node: history.AllNodes, Return: 199 * second}, failure}, "no such fault"},
		"EIO on a full volume":             {[]operation{{Workload: history.Faults, Action: FullVolume, Return: 199 * second}, failure}, "no such fault"},
		"fsync after a lost write":         {[]operation{fault, lostWrite, failedSync("f#1")}, ""},
		"second fsync after it":            {[]operation{fault, lostWrite, failedSync("f#1"), failedSync("f#2")}, "no such fault"},
		"two fsyncs after two lost writes": {[]operation{fault, lostWrite, lostWriteAgain, failedSync("f#1"), failedSync("f#2")}, "no such fault"},
		"fsync after a successful one":     {[]operation{fault, lostWrite, {Object: "f#1", IsSynced: true}, failedSync("f#1")}, "no such fault"},
		"fsync after a killed writer":      {[]operation{{Object: "f#0", Action: history.Write, Error: history.Killed}, failedSync("f#1")}, "no such fault"},
		"fsync before it":                  {[]operation{fault, failedSync("f#1"), lostWrite}, "no such fault"},
		"fsync of another file":            {[]operation{fault, lostWrite, failedSync("g#0")}, "no such fault"},
		"close after a lost write":         {[]operation{fault, lostWrite, withNode(lostWrite, 1)}, "no such fault"},
		"ESTALE after a fence":             {[]operation{fault, staleRead, replacement}, ""},
		"ESTALE without a removal":         {[]operation{fault, staleRead}, "no call removed"},
		"ENOTCONN after an exit":           {[]operation{fault, {Error: "ENOTCONN"}}, ""},
		"ENOTCONN without an exit":         {[]operation{pause, {Error: "ENOTCONN"}}, "no such fault"},
		"ESTALE without a fence":           {[]operation{fault, withNode(staleRead, 1)}, "no such fault"},
		"call never returns":               {[]operation{fault, {Error: history.NoReturn}}, "no fault may cause"},
		"recorder is killed":               {[]operation{{Error: history.NoReturn}, machineFailure}, ""},
		"another recorder is killed":       {[]operation{{Node: 1, Error: history.NoReturn}, machineFailure}, "no fault may cause"},
		"no return after a restart":        {[]operation{machineFailure, {Error: history.NoReturn}}, "no fault may cause"},
		"audit":                            {[]operation{fault, withAudit(failure)}, "audit"},
	})
}

func TestCheckQuorum(t *testing.T) {
	outage := withLateReturn(operation{Workload: history.Faults, Action: NoQuorum, Node: 1})
	cachedRead := newRead(8)
	cachedRead.Call = 101 * second
	legal := []operation{outage, cachedRead, withFailure(newRead(8)), withLateReturn(newRead(8)), withNode(newRead(8), 0)}
	require.Empty(t, checkQuorum(assignTimes(legal)))
	require.Len(t, checkQuorum(assignTimes([]operation{outage, newRead(8)})), 1)

	lateRead := operation{Node: 1, Workload: history.Locks, Action: history.Read, Call: 102*second + second/10}
	require.Len(t, checkQuorum(assignTimes([]operation{outage, lateRead})), 1)
	earlyWrite := operation{Node: 1, Action: history.Write, Call: 101 * second, Return: 101 * second}
	commit := operation{Node: 1, Workload: history.Versions, Action: history.Commit}
	require.Empty(t, checkQuorum(assignTimes([]operation{outage, commit})))
	require.Len(t, checkQuorum(assignTimes([]operation{outage, earlyWrite, commit})), 1)
}

func TestCheckDurations(t *testing.T) {
	call := operation{Call: 100 * second, Return: 190 * second}
	newFault := func(node int, start, end int64) operation {
		return operation{Workload: history.Faults, Node: node, Call: start * second, Return: end * second}
	}
	require.Empty(t, checkDurations([]operation{call, newFault(1, 120, 150)}))
	require.Len(t, checkDurations([]operation{call, newFault(history.NoNode, 120, 140)}), 1)
	require.Len(t, checkDurations([]operation{newFault(1, 90, 120), call, newFault(1, 170, 200)}), 1)
	require.Len(t, checkDurations([]operation{call, newFault(1, 150, 160)}), 1)
	stall := newFault(history.NoNode, 120, 150)
	stall.Action = DiskStall
	require.Len(t, checkDurations([]operation{call, stall}), 1)
	require.Empty(t, checkDurations([]operation{call, stall, {Call: 130 * second, Return: 160 * second}}))
}

func TestInterruptedCallMustHaveNoEffect(t *testing.T) {
	mkdir := operation{Workload: history.Names, Object: "names-0", Action: history.Mkdir, Name: "p/a"}
	interruptedMkdir := mkdir
	interruptedMkdir.Error = interrupted
	violations := CheckHistory(assignTimes([]operation{interruptedMkdir, withAnswer(mkdir, "EEXIST")}), Options{})
	require.Contains(t, violations[len(violations)-1].Message, illegal)
}

func TestEmptyHistoryIsRejected(t *testing.T) {
	require.Len(t, CheckHistory(nil, Options{}), 2*len(history.Workloads))
}
