package check

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
)

func TestRegisterCheckAgreesWithPorcupine(t *testing.T) {
	random, verdictCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	newOperation := func(action history.Action) operation {
		call := random.Int64N(20)
		return operation{Action: action, Call: call, Return: call + random.Int64N(15)}
	}
	for range 5000 {
		var writes, reads []operation
		for index := range 1 + random.Uint64N(4) {
			write := newOperation(history.Write)
			if write.Stamp = history.InitialStamp + 1 + index; random.IntN(4) == 0 {
				write.Error = "EIO"
			}
			writes = append(writes, write)
		}
		for range 1 + random.IntN(5) {
			read := newOperation(history.Read)
			read.Runs = []history.Run{{Stamp: history.InitialStamp + random.Uint64N(uint64(len(writes)+1))}}
			reads = append(reads, read)
		}
		apply := func(stamp uint64, o *operation) (uint64, bool) {
			if o.Action == history.Write {
				return o.Stamp, true
			}
			return stamp, o.Runs[0].Stamp == stamp
		}
		isLinearizable := checkValues(writes, reads) == nil
		for _, hasQueries := range []bool{false, true} {
			isQuery := func(o *operation) bool { return hasQueries && o.Action == history.Read }
			violation := checkLinearizable(append(writes, reads...), specification[uint64]{history.InitialStamp, apply, isQuery})
			require.Equal(t, isLinearizable, violation == nil, "writes %+v, reads %+v, hasQueries %t", writes, reads, hasQueries)
		}
		verdictCounts[isLinearizable]++
	}
	require.Greater(t, verdictCounts[true], 1000)
	require.Greater(t, verdictCounts[false], 1000)
}
