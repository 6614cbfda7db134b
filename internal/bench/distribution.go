package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Sizes is a log-normal distribution of file sizes in bytes, truncated at Max.
type Sizes struct {
	Median, Mean, Max int64
}

// DefaultSizes models pipeline output: mostly small files, with most bytes in a few large ones.
func DefaultSizes() Sizes { return Sizes{Median: 3 << 10, Mean: 30 << 10, Max: 16 << 20} }

func (s Sizes) validate() error {
	return checkRequirements(
		requireAtLeast("median size", s.Median, 1),
		requireAtLeast("mean size", s.Mean, s.Median),
		requireAtLeast("max size", s.Max, s.Mean),
	)
}

func (s Sizes) drawSize(random *rand.Rand) int64 {
	sigma := math.Sqrt(2 * math.Log(float64(s.Mean)/float64(s.Median)))
	return int64(min(math.Ceil(float64(s.Median)*math.Exp(sigma*random.NormFloat64())), float64(s.Max)))
}

// zipf holds the cumulative weights of indices whose weight is 1/(index+1)^skew. Unlike rand.Zipf,
// it accepts a skew of 1 or less.
type zipf []float64

func newZipf(count int, skew float64) zipf {
	cumulative, total := make(zipf, count), 0.0
	for index := range cumulative {
		total += math.Pow(float64(index+1), -skew)
		cumulative[index] = total
	}
	return cumulative
}

func (z zipf) drawIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return index
}

// drawInterval returns the time to the next arrival of a Poisson process with rate arrivals/s.
func drawInterval(random *rand.Rand, rate float64) time.Duration {
	const maxSeconds = 1e8 // Prevents an overflow at a rate near 0.
	return time.Duration(min(random.ExpFloat64()/rate, maxSeconds) * float64(time.Second))
}

// newRandom returns the generator of one numbered stream of the run's seed.
func (r *run) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(r.Seed, mixKey(r.Seed, uint64(stream))))
}
