package dcache

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateUses returns the misses and refreshes of one name that programs use at random, usesPerTimeout times in maxNameTimeout.
func simulateUses(usesPerTimeout float64, useCount int) (missCount, refreshCount int) {
	var state refreshState
	var expiresAt time.Duration
	random, now := rand.New(rand.NewPCG(1, 2)), time.Hour
	for range useCount {
		if now += time.Duration(random.ExpFloat64() * float64(maxNameTimeout) / usesPerTimeout); now < expiresAt {
			continue
		}
		missCount++
		if isDue, _ := state.planRefresh(now, maxNameTimeout, false); isDue {
			refreshCount, expiresAt = refreshCount+1, now+maxNameTimeout
		}
	}
	return missCount, refreshCount
}

func TestRefreshesCostLittleMoreThanTheyCanSave(t *testing.T) {
	const useCount = 100_000
	for _, usesPerTimeout := range []float64{0.5, 1, 2, 4} {
		missCount, refreshCount := simulateUses(usesPerTimeout, useCount)
		require.Less(t, missCount+minHitCount*refreshCount, useCount*115/100, "%g uses in a timeout", usesPerTimeout)
	}
}

func TestAFrequentlyUsedNameStaysCached(t *testing.T) {
	const useCount = 100_000
	missCount, refreshCount := simulateUses(400, useCount)
	require.Less(t, missCount+minHitCount*refreshCount, useCount*3/100)
}
