package knownissues

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestUserSetsAnAttributeAfterAnotherNodeClearsTheStickyBit(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "setpriv", "python3")
	c := startCluster(t, 2)
	shell := testfs.StartShell(t, c.GetMount(0, "shared"), c.GetMount(1, "shared"))
	require.Empty(t, shell.Execute(`mkdir -m 1777 "$1"; exec 3< "$1"; chmod 777 "$2"`))
	knownbug.ExpectViolation(t, "E203", "Operation not permitted", checkOutput(shell,
		`cd /; setpriv --reuid=65534 --regid=65534 --clear-groups /usr/bin/python3 -c 'import os; os.setxattr(3, "user.name", b"value")'`, ""))
}
