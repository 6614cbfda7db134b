package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
)

func TestTruncatedReportHasEachDamagedSnapshot(t *testing.T) {
	t.Parallel()
	const snapshotCount = 3
	findings := newCollector()
	for inode := range uint64(maxViolations + 1) {
		findings.addForKey(KindDamagedData, meta.ClassInode.Key(inode+1), "checksum mismatch")
	}
	for id := range uint64(snapshotCount) {
		findings.add(KindDamagedSnapshot, meta.ClassSnapshot.Key(id), 0, "checksum mismatch")
	}
	countsByKind := map[Kind]int{}
	for id := range findings.violations {
		countsByKind[id.kind]++
	}
	require.Equal(t, map[Kind]int{KindDamagedData: maxViolations, KindDamagedSnapshot: snapshotCount}, countsByKind)
	require.True(t, findings.isTruncated)
}
