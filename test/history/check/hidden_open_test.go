package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
)

func TestOnlyAHiddenOpenBesideARebindingIsAKnownBug(t *testing.T) {
	isKnownBug := func(change func(open, rename *operation, options *Options)) bool {
		operations, options := []operation{
			{Workload: history.Names, Object: "names-0", Action: history.Create, Name: "p/a", Error: "ESTALE", Call: second, Return: 2 * second},
			{Workload: history.Names, Object: "names-0", Action: history.Rename, Name: "p/c", Target: "p/a", Node: 1, Return: 3 * second},
		}, Options{HasHiddenCallers: true}
		change(&operations[0], &operations[1], &options)
		violations := checkErrors(operations, options)
		require.Len(t, violations, 1)
		return violations[0].IsKnownBug
	}
	require.True(t, isKnownBug(func(_, _ *operation, _ *Options) {}))
	for name, change := range map[string]func(open, rename *operation, options *Options){
		"visible callers":  func(_, _ *operation, options *Options) { options.HasHiddenCallers = false },
		"another errno":    func(open, _ *operation, _ *Options) { open.Error = "EIO" },
		"another call":     func(open, _ *operation, _ *Options) { open.Action = history.CreateExclusive },
		"another name":     func(_, rename *operation, _ *Options) { rename.Name, rename.Target = "p/a", "p/c" },
		"another group":    func(_, rename *operation, _ *Options) { rename.Object = "names-1" },
		"a refused rename": func(_, rename *operation, _ *Options) { rename.Answer = "ENOENT" },
		"no overlap":       func(_, rename *operation, _ *Options) { rename.Return = second / 2 },
	} {
		require.False(t, isKnownBug(change), name)
	}
}
