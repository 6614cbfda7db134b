package scenario

import (
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// profile is the configuration of one seed. Each seed omits a random part of the actions and faults,
// which makes the rest collide more often.
type profile struct {
	nodeCount, clientCount int
	// isSequential means that one client moves between the nodes, so the model allows only one result.
	isSequential                bool
	roundCount, actionsPerRound int
	actionWeights               []int
	faultWeights                []int
	fileNames                   []string
	maxDepth                    int
	// offsets are the chunk and page boundaries around which files are accessed.
	offsets      []uint64
	maxLength    int
	maxThinkTime time.Duration
	// interruptRate is the share of calls whose context has a short deadline.
	interruptRate float64
	// overwriteRate is the share of overwriteRepeatedly among the actions.
	overwriteRate float64
	// hasFollower means that the clients of node 0 run followChanges.
	hasFollower bool

	areaCount     uint64
	isVolumeSmall bool
	memoryLimit   int64

	maxStoreLatency, maxDiskLatency time.Duration
	// shortPauseRate is the share of the file system's statements that often pause for a moment.
	shortPauseRate float64
}

func drawWeights(source random.Source, count int, getBase func(index int) int) []int {
	weights := make([]int, count)
	for index := range weights {
		weights[index] = getBase(index) * random.Choose(source, 0, 0, 1, 1, 4)
	}
	weights[source.IntN(count)]++
	return weights
}

func drawIndex(source random.Source, weights []int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	index := 0
	for remaining := source.IntN(total); remaining >= weights[index]; index++ {
		remaining -= weights[index]
	}
	return index
}

func drawProfile(source random.Source) profile {
	p := profile{
		nodeCount: 2 + source.IntN(3), isSequential: source.DrawBool(0.2), roundCount: 1 + source.IntN(3),
		actionWeights: drawWeights(source, len(actions), func(index int) int { return actions[index].weight }),
		faultWeights:  drawWeights(source, len(faults), func(int) int { return 1 }),
		fileNames:     []string{"a", "b", "c"}[:random.Choose(source, 1, 1, 2, 3)], maxDepth: random.Choose(source, 0, 0, 1, 3),
		offsets: []uint64{0}, maxLength: random.Choose(source, 100, 10<<10, 10<<10, 200<<10, 200<<10),
		maxThinkTime:  random.Choose(source, time.Millisecond, 30*time.Millisecond, time.Second),
		interruptRate: random.Choose(source, 0, 0, 0.1),
		areaCount:     4096, isVolumeSmall: source.DrawBool(0.25), memoryLimit: random.Choose[int64](source, 1<<20, 32<<20),
		maxStoreLatency: random.Choose(source, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond),
		maxDiskLatency:  random.Choose(source, time.Millisecond, 20*time.Millisecond),
		shortPauseRate:  random.Choose(source, 0, 0.005, 0.03),
	}
	p.clientCount, p.actionsPerRound = 2+source.IntN(5), 20
	if p.isSequential {
		p.clientCount, p.actionsPerRound = 1, 80
	}
	if p.isVolumeSmall {
		p.areaCount = uint64(6 + source.IntN(20))
	}
	for range source.IntN(4) {
		p.offsets = append(p.offsets, random.Choose[uint64](source,
			meta.ChunkSize, 2*meta.ChunkSize, 16*meta.ChunkSize, meta.ExtentBlockSize, 2*meta.ExtentBlockSize, 16*meta.ExtentBlockSize, 1<<40))
	}
	if source.DrawBool(0.1) {
		p.offsets = append(p.offsets, meta.MaxFileSize)
	}
	return p
}
