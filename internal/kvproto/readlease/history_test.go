package readlease

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const (
	testSubject, testMember = 7, 5
	testRevision            = 100
	onlyTestMember          = Reported | 1<<testMember
)

func recordTestLease(table *Table, holder uint64, revision int64) {
	recordMemberLease(table, holder, 0, revision)
}

func recordMemberLease(table *Table, holder, member uint64, revision int64) {
	const fieldModRevision, fieldValue = 3, 5
	var pair wire.Encoder
	pair.AppendInteger(fieldModRevision, revision)
	pair.AppendBytes(fieldValue, string(binary.AppendUvarint(nil, testSubject)))
	subject, modRevision := wire.DecodeSubject(string(pair.Buffer))
	table.history.recordLease(formerLease{subject, holder, member, modRevision, revision})
}

// reportedWrite is a write that asks for the holders of testSubject, and is applied at testRevision.
type reportedWrite struct {
	term, holder          uint64
	horizon, safeRevision int64
}

func (w reportedWrite) getReport(table *Table) Groups {
	queries := AppendHolderQuery(AppendHorizons(nil, w.horizon, w.safeRevision), testSubject, 0)
	report := table.StartHolderReport(w.term, &wire.Operation{Holder: w.holder, HolderQueries: string(queries)})
	var header wire.Encoder
	header.AppendHeader(wire.Header{Revision: testRevision})
	field := wire.FieldReader{Remaining: string(table.AppendHolderReport(header.Buffer, 0, report)[len(header.Buffer):])}
	field.ReadNext()
	return Groups(field.Integer)
}

func TestLeaseIsReportedUntilItsHolderReleasesIt(t *testing.T) {
	table, holder := NewTable(), NewHolderID(testMember)
	recordTestLease(table, holder, testRevision)
	require.Equal(t, onlyTestMember, reportedWrite{holder: NewHolderID(testMember), horizon: testRevision + 1}.getReport(table), "after the release of another holder")
	require.Equal(t, Reported, reportedWrite{holder: holder, horizon: testRevision}.getReport(table), "the report to the holder")
	require.Equal(t, onlyTestMember, reportedWrite{}.getReport(table))
	reportedWrite{holder: holder, horizon: testRevision + 1}.getReport(table)
	reportedWrite{holder: holder, horizon: 1}.getReport(table)
	require.Equal(t, Reported, reportedWrite{}.getReport(table))
}

func TestReportHasAllGroupsUntilUnknownLeasesAreReleased(t *testing.T) {
	first := reportedWrite{term: 1}
	table := NewTable()
	require.Equal(t, AllGroups, first.getReport(table))
	require.Equal(t, AllGroups, reportedWrite{term: first.term, safeRevision: testRevision}.getReport(table))
	require.Equal(t, Reported, reportedWrite{term: first.term, safeRevision: testRevision + 1}.getReport(table))
}

func TestHistoryIsBounded(t *testing.T) {
	const leaseCount = 10 * maxShardLeases
	table, holder := NewTable(), NewHolderID(testMember)
	for revision := range int64(leaseCount) {
		recordTestLease(table, holder, 1+revision)
		table.history.raiseHorizon(uint64(revision), revision)
	}
	shard := table.history.lockShard(testSubject)
	shard.mutex.Unlock()
	require.LessOrEqual(t, len(shard.leases), 2*maxShardLeases)
	require.LessOrEqual(t, len(table.history.horizons), maxHorizons)
	oldestRevision := shard.leases[0].readRevision
	require.Equal(t, AllGroups, reportedWrite{safeRevision: oldestRevision - 1}.getReport(table))
	require.Equal(t, onlyTestMember, reportedWrite{safeRevision: oldestRevision}.getReport(table))
}

func TestReportNamesTheMembersIfTheyAreFewAndKnown(t *testing.T) {
	table := NewTable()
	readHolders := func() Holders {
		queries := AppendHolderQuery(AppendHorizons(nil, 0, 0), testSubject, 0)
		report := table.StartHolderReport(0, &wire.Operation{HolderQueries: string(queries)})
		return DecodeHolders(report.groups, report.members)
	}
	require.True(t, readHolders().IsEmpty())
	for index := range uint64(maxReportedMembers) {
		member := testMember + index*groupCount
		recordMemberLease(table, NewHolderID(member), member, testRevision)
		recordMemberLease(table, NewHolderID(member), member, testRevision)
		require.True(t, readHolders().HasMember(member))
		require.False(t, readHolders().HasMember(member+groupCount))
	}
	recordMemberLease(table, NewHolderID(testMember+1), testMember+1, testRevision)
	require.Equal(t, Holders{Groups: 1<<testMember | 1<<(testMember+1)}, readHolders())

	table = NewTable()
	recordMemberLease(table, NewHolderID(testMember), testMember, testRevision)
	recordTestLease(table, NewHolderID(testMember+1), testRevision)
	require.Equal(t, Holders{Groups: 1<<testMember | 1<<(testMember+1)}, readHolders(), "with a holder that sends no member")
}
