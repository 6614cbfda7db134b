package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// coldEngine is an engine whose checkpoints evict all records, and a model of its keys.
type coldEngine struct {
	*Engine
	t      *testing.T
	random *rand.Rand
	model  map[string]string
}

type modelWrite struct {
	Command
	span  wire.Span
	value string
}

func openColdEngine(t *testing.T) *coldEngine {
	opened, err := Open(Options{Directory: t.TempDir(), BlockCacheBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	engine := &coldEngine{opened, t, rand.New(rand.NewPCG(1, 0)), map[string]string{}}
	for range 50 {
		engine.applyWrite(engine.generateWrite(), nil)
	}
	engine.evictAll()
	return engine
}

// generateWrite draws from few keys, so that loads overlap each other and the writes between them.
func (engine *coldEngine) generateWrite() modelWrite {
	index := engine.random.IntN(40)
	write := modelWrite{span: wire.Span{Key: fmt.Sprintf("%02d", index)}}
	var encoded []byte
	if engine.random.IntN(3) > 0 {
		write.value = fmt.Sprint(engine.random.Uint32())
		encoded = encodeCommand(engine.t, wire.KindPut, &pb.PutRequest{Key: []byte(write.span.Key), Value: []byte(write.value)})
	} else {
		if length := engine.random.IntN(4); length > 0 {
			write.span.End = fmt.Sprintf("%02d", index+length)
		}
		encoded = encodeCommand(engine.t, wire.KindDeleteRange, &pb.DeleteRangeRequest{Key: []byte(write.span.Key), RangeEnd: []byte(write.span.End)})
	}
	write.Command, _, _ = cutCommand(encoded)
	return write
}

func (engine *coldEngine) applyWrite(write modelWrite, results []*Result) {
	keys, _ := listModelSpan(engine.model, write.span)
	for _, key := range keys {
		delete(engine.model, key)
	}
	if write.Kind == wire.KindPut {
		engine.model[write.span.Key] = write.value
	}
	require.NoError(engine.t, engine.Apply([]Entry{{Index: engine.metadata.Index + 1, Term: 1, Commands: write.AppendTo(nil), Results: results}}))
}

func (engine *coldEngine) evictAll() {
	_, err := engine.WriteCheckpoint(CheckpointHooks{})
	require.NoError(engine.t, err)
}

func TestExecutionDoesNotReadTheDiskForColdKeys(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		engine, coldCount := openColdEngine(t), 0
		initialMissCount := engine.GetStatistics().CacheMissCount
		for step := range 300 {
			write, results := engine.generateWrite(), []*Result(nil)
			if result := (&Result{}); engine.HasColdKeys(write.Command, result) {
				if coldCount++; isLeader {
					engine.mutex.Lock() // as during a long Apply
					engine.LoadKeys(write.Command, result)
					engine.mutex.Unlock()
				}
			}
			if isLeader {
				results = []*Result{{}}
			}
			if engine.applyWrite(write, results); step%30 == 0 {
				engine.evictAll()
			}
		}
		require.Equal(t, initialMissCount, engine.GetStatistics().CacheMissCount, "isLeader=%t", isLeader)
		require.InDelta(t, 150, coldCount, 100)
	}
}

func TestSecondReadOfAKeyCachesIt(t *testing.T) {
	engine := openColdEngine(t)
	engine.admissions.SetBurst(0)
	keys, _ := listModelSpan(engine.model, wire.Span{Key: "0", End: "9"})
	for _, isCached := range []bool{false, true} {
		span := wire.Span{Key: keys[len(keys)-1]}
		readSpan(t, engine.Engine, span)
		other := encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: []byte("other")})
		require.NoError(t, engine.Apply([]Entry{{Index: engine.metadata.Index + 1, Term: 1, Commands: other}}))
		_, err := engine.TryRead(&wire.Operation{Kind: wire.KindRange, Span: span}, nil)
		require.Equal(t, isCached, err == nil)
	}
}

func TestOverlappingColdRangesOfOneEntryAreLoaded(t *testing.T) {
	engine := openColdEngine(t)
	entry, initialMissCount := Entry{Index: engine.metadata.Index + 1, Term: 1}, engine.GetStatistics().CacheMissCount
	for _, end := range []string{"10", "30"} {
		entry.Commands = append(entry.Commands, encodeCommand(t, wire.KindDeleteRange, &pb.DeleteRangeRequest{Key: []byte("00"), RangeEnd: []byte(end)})...)
	}
	require.NoError(t, engine.Apply([]Entry{entry}))
	require.Equal(t, initialMissCount, engine.GetStatistics().CacheMissCount)
}

func TestDelayedLoadsDoNotChangeTheState(t *testing.T) {
	t.Parallel()
	engine := openColdEngine(t)
	var delayed []storedRange
	runStep := func() {
		engine.LoadKeys(engine.generateWrite().Command, &Result{})
		if delayed = append(delayed, engine.loads.takeRanges()...); engine.random.IntN(8) == 0 {
			engine.loads.pushRanges(delayed)
			delayed = nil
		}
		engine.applyWrite(engine.generateWrite(), []*Result{{}})
		everything := wire.Span{Key: "\x00", End: "\x00"}
		_, expected := listModelSpan(engine.model, everything)
		actual, _ := readSpan(t, engine.Engine, everything)
		require.Equal(t, expected, actual)
	}
	engine.admissions.SetBurst(0)
	for range 100 {
		runStep()
		// These loads use the new disk snapshot, and the eviction then widens their gaps.
		_, err := engine.WriteCheckpoint(CheckpointHooks{ReportDurable: func() {
			for range 4 {
				runStep()
			}
		}})
		require.NoError(t, err)
	}
}

func TestReadersDoNotWaitForApply(t *testing.T) {
	engine := openColdEngine(t)
	read := &wire.Operation{Kind: wire.KindTxn}
	_, err := engine.Read(read, nil)
	require.NoError(t, err)
	for step := range 2 * eagerPublishCount {
		if engine.applyWrite(engine.generateWrite(), nil); step == 0 {
			engine.evictAll()
		}
		engine.mutex.Lock()
		_, err = engine.TryRead(read, nil)
		engine.mutex.Unlock()
		require.NoError(t, err, "step %d", step)
	}
}
