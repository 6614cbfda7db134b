// Package hugepage moves the Go heap into transparent huge pages, so that a search of the store's cache misses the TLB less often.
//
// It uses MADV_COLLAPSE on its own goroutine. With MADV_HUGEPAGE, a page fault of the thread that executes writes would
// wait for the kernel to compact memory. See journal/decisions/store-side-of-the-peak.md.
package hugepage

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	blockBytes = 2 << 20
	// A block is collapsed if at most 1/absentDivisor of its pages are not resident, which bounds the added memory.
	absentDivisor = 8
	scanInterval  = 5 * time.Second
	// A collapse delays the page faults of other threads. One that has taken minCopyTime is followed by pauseFactor times its duration.
	minCopyTime = 100 * time.Microsecond
	pauseFactor = 4

	policyPath = "/sys/kernel/mm/transparent_hugepage/enabled"
)

// heapObject has an address in the Go heap.
var heapObject = make([]byte, 1<<16)

// CollapseHeap runs until ctx ends. It does nothing while the host disables transparent huge pages, which MADV_COLLAPSE would ignore.
func CollapseHeap(ctx context.Context) {
	for wait.Sleep(ctx, scanInterval) == nil {
		if isEnabled(policyPath) {
			collapseAround(ctx, uintptr(unsafe.Pointer(&heapObject[0])))
		}
	}
}

func isEnabled(path string) bool {
	policy, err := os.ReadFile(path)
	return err == nil && !strings.Contains(string(policy), "[never]")
}

// collapseAround covers the contiguous mapped blocks that include address. It ends early if the kernel has no free huge page.
func collapseAround(ctx context.Context, address uintptr) {
	residency, block := make([]byte, blockBytes/os.Getpagesize()), address&^(blockBytes-1)
	for tryReadResidency(block-blockBytes, residency) {
		block -= blockBytes
	}
	for ; tryReadResidency(block, residency); block += blockBytes {
		if countAbsentPages(residency) > len(residency)/absentDivisor {
			continue
		}
		start := time.Now()
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, block, blockBytes, unix.MADV_COLLAPSE); errors.Is(errno, unix.ENOMEM) {
			return
		}
		if duration := time.Since(start); duration >= minCopyTime && wait.Sleep(ctx, pauseFactor*duration) != nil {
			return
		}
	}
}

// tryReadResidency reports false unless the whole block is mapped.
func tryReadResidency(block uintptr, residency []byte) bool {
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, block, blockBytes, uintptr(unsafe.Pointer(&residency[0])))
	return errno == 0
}

func countAbsentPages(residency []byte) (count int) {
	for _, flags := range residency {
		count += int(^flags & 1)
	}
	return count
}
