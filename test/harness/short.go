package harness

import (
	"sync"
	"testing"
)

// shortModeTests holds the tests that have called RunInShortMode.
var shortModeTests sync.Map

// SkipInShortMode skips a test that is slow, or needs programs other than Go and FUSE, if -short is set.
func SkipInShortMode(t testing.TB) {
	t.Helper()
	if _, isExempt := shortModeTests.Load(t); testing.Short() && !isExempt {
		t.Skip("-short omits the tests that run programs")
	}
}

// RunInShortMode exempts a test, but not its subtests, from SkipInShortMode.
func RunInShortMode(t testing.TB) { shortModeTests.Store(t, true) }
