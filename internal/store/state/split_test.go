package state

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkSubtree checks the invariants of a node and its descendants, and returns the size of their records.
func checkSubtree(t *testing.T, root *node) (recordBytes int) {
	require.True(t, root.width > 0 && root.width < maxNodeWidth, "width %d", root.width)
	require.Zero(t, root.unknownGaps>>root.width)
	for index, item := range root.records[:root.width] {
		require.Equal(t, index, root.findFloorIndex(item.getKey()))
		hasUnknownGap := root.unknownGaps>>index&1 == 1
		if root.isLeaf() {
			require.Equal(t, !item.gapKnown, hasUnknownGap)
			recordBytes += item.estimateSize()
			continue
		}
		child := root.children[index]
		require.Equal(t, child.unknownGaps != 0, hasUnknownGap)
		require.Equal(t, item.getKey(), child.records[0].getKey())
		require.Equal(t, root.getHeight()-1, child.getHeight())
		require.LessOrEqual(t, child.generation, root.generation)
		recordBytes += checkSubtree(t, child)
	}
	return recordBytes
}

func listRecords(root *node) (records []*record) {
	root.visitGenerations(0, func(item *record) { records = append(records, item) })
	return records
}

func countNodes(root *node) int {
	count := 1
	for index := 0; !root.isLeaf() && index < root.width; index++ {
		count += countNodes(root.children[index])
	}
	return count
}

func TestRepeatedSplitsKeepTheTreeCompactAndSnapshotsUnchanged(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	var whole cache
	var partitions partitionSet
	whole.resetTo(&record{})
	for range 5000 {
		item := newRecord(generateSpan(random, false).Key, "")
		item.gapKnown = !strings.HasSuffix(item.getKey(), "77")
		whole.setRecord(item)
	}
	snapshot := whole.takeSnapshot()
	expected := listRecords(snapshot)
	for range 5000 {
		for index := 1; index < partitionCount; index++ {
			partitions.splitKeys[index] = generateSpan(random, false).Key
		}
		slices.Sort(partitions.splitKeys[:])
		partitions.splitCache(&whole, &partitions.splitKeys)
		partitions.joinCache(&whole)
	}
	for _, root := range []*node{snapshot, whole.root} {
		require.Equal(t, whole.recordBytes, checkSubtree(t, root))
		require.True(t, slices.Equal(expected, listRecords(root)))
	}
	require.LessOrEqual(t, whole.root.getHeight(), snapshot.getHeight()+1)
	require.LessOrEqual(t, countNodes(whole.root), countNodes(snapshot)*5/4)
}
