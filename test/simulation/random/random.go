// Package random is the seeded source of every choice that a simulation makes.
package random

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// Source is a rand.Rand that is safe for concurrent use.
type Source struct{ *rand.Rand }

type lockedGenerator struct {
	mutex     sync.Mutex
	generator *rand.PCG
}

func (g *lockedGenerator) Uint64() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.generator.Uint64()
}

// New returns the source for seed.
func New(seed uint64) Source {
	return Source{rand.New(&lockedGenerator{generator: rand.NewPCG(seed, seed*0x9e3779b97f4a7c15)})}
}

// DrawBool returns true with the given probability.
func (s Source) DrawBool(probability float64) bool {
	return probability > 0 && s.Float64() < probability
}

// DrawSize returns a log-uniform value from minimum, which is positive, to maximum.
func (s Source) DrawSize(minimum, maximum int) int {
	return int(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), s.Float64()))
}

// DrawDuration is DrawSize for durations.
func (s Source) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(s.DrawSize(int(minimum), int(maximum)))
}

// Choose returns one of values.
func Choose[Value any](s Source, values ...Value) Value { return values[s.IntN(len(values))] }
