package state

import (
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/store/wire"
)

// isConditionalPut reports whether txn selects one of two puts by the value of one key, as the update of a maximum
// does. Unlike a guard, that compare is often false.
func isConditionalPut(txn *wire.Operation) bool {
	return len(txn.Compares) == 1 && len(txn.Success) == 1 && len(txn.Failure) == 1 && txn.Compares[0].Target == pb.Compare_VALUE &&
		txn.Compares[0].End == "" && txn.Success[0].Kind == wire.KindPut && txn.Failure[0].Kind == wire.KindPut
}

// branch is one side of a conditional put. The zero value is always taken.
type branch struct {
	txn       *wire.Operation
	isSuccess bool
}

func (b branch) isTaken() bool { return b.txn == nil || b.txn.Succeeded == b.isSuccess }

// predictBranches sets Succeeded in the conditional puts of a routed window. It ignores all other writes of the
// window; the partitions verify each prediction.
func (applier *parallelApplier) predictBranches(segments []segment) {
	if applier.predictedValues == nil {
		applier.predictedValues = map[string]string{}
	}
	defer clear(applier.predictedValues)
	for index := range segments {
		for _, txn := range segments[index].conditionalPuts {
			txn.Succeeded = applier.predictCompare(&txn.Compares[0])
			put := &txn.SelectBranch()[0]
			applier.predictedValues[put.Key] = put.Value
		}
	}
}

func (applier *parallelApplier) predictCompare(compare *wire.Compare) bool {
	if value, isWritten := applier.predictedValues[compare.Key]; isWritten {
		return matchesOrder(compare.Result, strings.Compare(value, compare.Value))
	}
	route, _ := applier.partitions.findPartition(compare.Span)
	partition := applier.partitions.active[route]
	return (&executor{writer: partition, disk: &partition.cache.disk}).evaluateCompare(compare)
}
