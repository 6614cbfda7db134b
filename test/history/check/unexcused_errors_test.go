package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
)

func TestConcurrentCallExcusesNoError(t *testing.T) {
	for name, operations := range map[string][]operation{
		"an open beside a rebinding": {
			{Workload: history.Names, Object: "names-0", Action: history.Create, Name: "p/a", Error: "ESTALE", Call: second, Return: 2 * second},
			{Workload: history.Names, Object: "names-0", Action: history.Rename, Name: "p/c", Target: "p/a", Node: 1, Return: 3 * second},
		},
		"a sendfile beside an own append": {
			{Workload: history.Mixed, Object: "f#1", Action: history.Read, Name: "sendfile", Error: interrupted, Call: second, Return: 2 * second},
			{Workload: history.Mixed, Object: "f", Action: history.Write, Return: 3 * second},
		},
	} {
		violations := checkErrors(operations, Options{})
		require.Len(t, violations, 1, name)
		require.Equal(t, operations[:1], violations[0].Evidence, name)
	}
}
