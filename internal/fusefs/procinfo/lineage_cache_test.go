package procinfo

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedLineageEndsWhenItsIDCanBeReused(t *testing.T) {
	formatStatus := func(process, parent int) string { return fmt.Sprintf("Tgid:\t%d\nPPid:\t%d\n", process, parent) }
	for name, test := range map[string]struct {
		now      IDPosition
		isCached bool
	}{
		"lower ids assigned": {IDPosition{lastID: 49, epoch: 1}, true},
		"its id assigned":    {IDPosition{lastID: 50, epoch: 1}, false},
		"later epoch":        {IDPosition{lastID: 30, epoch: 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			reader := createFake(t, map[string]string{
				"1/status": formatStatus(1, 0), "10/status": formatStatus(10, 1), "50/status": formatStatus(50, 1), "20/status": formatStatus(20, 50),
			})
			require.False(t, reader.mayDescendFrom(20, 10, IDPosition{lastID: 20, epoch: 1}))
			require.NoError(t, os.WriteFile(reader.getThreadPath(50, "status"), []byte(formatStatus(50, 10)), 0o600))
			require.Equal(t, !test.isCached, reader.mayDescendFrom(50, 10, test.now))
		})
	}
}
