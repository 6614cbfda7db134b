package hugepage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mapBlocks returns blockCount aligned blocks in small pages, between two unmapped ones.
func mapBlocks(t *testing.T, blockCount int) []byte {
	t.Helper()
	length := uintptr(blockCount * blockBytes)
	reserved, err := unix.MmapPtr(-1, 0, nil, length+3*blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	offset := 2*blockBytes - uintptr(reserved)%blockBytes
	start := unsafe.Add(reserved, offset)
	require.NoError(t, unix.MunmapPtr(reserved, offset))
	require.NoError(t, unix.MunmapPtr(unsafe.Add(start, length), 3*blockBytes-offset))
	t.Cleanup(func() { require.NoError(t, unix.MunmapPtr(start, length)) })
	return unsafe.Slice((*byte)(start), length)
}

func getAddress(memory []byte) uintptr { return uintptr(unsafe.Pointer(&memory[0])) }

func readAbsentCount(t *testing.T, block []byte) int {
	t.Helper()
	residency := make([]byte, blockBytes/os.Getpagesize())
	require.True(t, tryReadResidency(getAddress(block), residency))
	return countAbsentPages(residency)
}

func skipWithoutHugePages(t *testing.T) {
	t.Helper()
	probe := mapBlocks(t, 1)
	probe[0] = 1
	if err := unix.Madvise(probe, unix.MADV_COLLAPSE); err != nil {
		t.Skipf("the kernel provides no huge page: %v", err)
	}
}

// A collapse is the only way in which an untouched page of these blocks becomes resident.
func TestOnlyNearlyResidentBlocksAreCollapsed(t *testing.T) {
	pageBytes := os.Getpagesize()
	limit := blockBytes / pageBytes / absentDivisor
	absentCounts := []int{1, limit + 1, blockBytes / pageBytes, limit}
	memory := mapBlocks(t, len(absentCounts))
	for index, absentCount := range absentCounts {
		block := memory[index*blockBytes:][:blockBytes]
		copy(block, bytes.Repeat([]byte{1}, blockBytes))
		require.NoError(t, unix.Madvise(block[:absentCount*pageBytes], unix.MADV_DONTNEED))
	}
	skipWithoutHugePages(t)
	start := time.Now()
	for readAbsentCount(t, memory)+readAbsentCount(t, memory[3*blockBytes:]) > 0 { // A collapse can fail on a busy machine.
		require.Less(t, time.Since(start), time.Minute, "time until the first and last block are collapsed")
		collapseAround(t.Context(), getAddress(memory[blockBytes+1:]))
	}
	for index, absentCount := range absentCounts {
		block := memory[index*blockBytes:][:blockBytes]
		if absentCount <= limit {
			require.Zero(t, readAbsentCount(t, block), "absent pages of block %d", index)
		} else {
			require.Equal(t, absentCount, readAbsentCount(t, block), "absent pages of block %d", index)
		}
		require.Equal(t, blockBytes-absentCount*pageBytes, bytes.Count(block, []byte{1}), "written bytes of block %d", index)
	}
}

func TestCollapseHeapReachesALaterArena(t *testing.T) {
	if skipWithoutHugePages(t); !isEnabled(policyPath) {
		t.Skip("the host disables transparent huge pages")
	}
	memory := make([]byte, 130<<20) // An arena has 64 MiB.
	tail := memory[len(memory)-2*blockBytes:]
	block := tail[-getAddress(tail)%blockBytes:][:blockBytes]
	copy(block, bytes.Repeat([]byte{1}, blockBytes))
	require.NoError(t, unix.Madvise(block[:os.Getpagesize()], unix.MADV_DONTNEED))
	go CollapseHeap(t.Context())
	require.Eventually(t, func() bool { return readAbsentCount(t, block) == 0 }, time.Minute, 50*time.Millisecond)
}

func TestThePolicyOfTheHostApplies(t *testing.T) {
	path := filepath.Join(t.TempDir(), "enabled")
	require.False(t, isEnabled(path), "without the file")
	for policy, expected := range map[string]bool{"[always] madvise never": true, "always [madvise] never": true, "always madvise [never]": false} {
		require.NoError(t, os.WriteFile(path, []byte(policy+"\n"), 0o600))
		require.Equal(t, expected, isEnabled(path), policy)
	}
}
