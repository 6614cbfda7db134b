package kv_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
)

func newTouch(value string) *kv.Operation {
	operation := &kv.Operation{}
	operation.RequireEmpty(kv.Prefix("guard"))
	operation.Touch(kv.Touch{Key: "key", MarkerKey: "marker", Value: []byte(value), Guard: kv.Guard{Span: kv.Prefix("guard")}})
	return operation
}

func TestTouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, nil)
		commitTogether := func(operations ...*kv.Operation) (key, marker kv.Pair) {
			for _, operation := range operations {
				f.Defer(operation, nil)
			}
			time.Sleep(time.Second)
			return f.readKey(t, "key"), f.readKey(t, "marker")
		}
		commitTogether(newPut("key", "1"))
		raised, marker := commitTogether(newTouch("2"), newTouch("5"), newTouch("3"))
		require.Equal(t, "5", string(raised.Value))
		require.False(t, marker.Exists())

		for _, value := range []string{"4", "5"} {
			key, nextMarker := commitTogether(newTouch(value))
			require.Equal(t, raised, key)
			require.Greater(t, nextMarker.ModRevision, marker.ModRevision)
			marker = nextMarker
		}

		commitTogether(newPut("guard1", ""))
		for _, failing := range [][]*kv.Operation{{newTouch("6")}, {newTouch("6"), newTouch("7")}} {
			key, nextMarker := commitTogether(failing...)
			require.Equal(t, []kv.Pair{raised, marker}, []kv.Pair{key, nextMarker})
		}

		newExemptTouch := func(value string, revision int64) *kv.Operation {
			operation := &kv.Operation{}
			operation.Touch(kv.Touch{Key: "key", MarkerKey: "marker", Value: []byte(value), Guard: kv.Guard{Span: kv.Prefix("guard")}})
			operation.RequireGuard(kv.Guard{Span: kv.Prefix("guard"), ExceptKey: "guard1", ExceptRevision: revision})
			return operation
		}
		current := f.readKey(t, "guard1").ModRevision
		key, _ := commitTogether(newExemptTouch("6", current-1), newExemptTouch("7", current-1))
		require.Equal(t, raised, key)
		key, _ = commitTogether(newTouch("9"), newExemptTouch("6", current), newExemptTouch("7", current))
		require.Equal(t, "7", string(key.Value))
	})
}
