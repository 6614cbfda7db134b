package state

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkSubtree checks the invariants of a node and its descendants, and returns the size of their records.
func checkSubtree(t *testing.T, root snapshot) (recordBytes int) {
	require.True(t, root.getWidth() > 0 && root.getWidth() < maxNodeWidth, "width %d", root.getWidth())
	require.Zero(t, root.unknownGaps>>root.getWidth())
	for index, item := range root.records[:root.getWidth()] {
		var sought searchKey
		sought.setText(item.getKey())
		require.Equal(t, index, root.findFloorIndex(&sought))
		hasUnknownGap := root.unknownGaps>>index&1 == 1
		if root.isLeaf() {
			require.Equal(t, !item.gapKnown, hasUnknownGap)
			recordBytes += item.estimateSize()
			continue
		}
		child := root.getChild(index)
		require.Equal(t, child.unknownGaps != 0, hasUnknownGap)
		require.Equal(t, item.getKey(), child.records[0].getKey())
		require.Equal(t, root.height-1, child.height)
		recordBytes += checkSubtree(t, child)
	}
	return recordBytes
}

func listRecords(root snapshot) (records []*record) {
	root.visitRecords(func(item *record) { records = append(records, item) })
	return records
}

// The keys have zero bytes and lengths around those of a node's prefix and of its abbreviations.
func TestSearchFindsTheFloorWithAnyHint(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generateKey := func() string {
		key := strings.Repeat("k", 7*random.IntN(9))
		for range 1 + random.IntN(10) {
			key += []string{"\x00", "a", "\xff"}[random.IntN(3)]
		}
		return key
	}
	var searched tree
	searched.resetTo(&record{})
	keys := []string{""}
	for range 20000 {
		key := generateKey()
		index, exists := slices.BinarySearch(keys, key)
		if !exists {
			index--
		}
		searched.seekFloor(keys[min(max(index+random.IntN(21)-10, 0), len(keys)-1)])
		shared, tag := searched.hints.findHint(key)
		*shared = hint{tag: tag}
		for _, slot := range searched.path[:len(searched.path)-1] {
			shared.slots = shared.slots<<slotBits | uint32(slot)
		}
		require.Equal(t, keys[index], searched.root.findFloor(key).getKey())
		require.Equal(t, keys[index], searched.seekFloor(key).getKey())
		if searched.setAtPosition(newRecord(key, "")); !exists {
			keys = slices.Insert(keys, index+1, key)
		}
	}
	require.Equal(t, searched.recordBytes, checkSubtree(t, searched.root))
}
