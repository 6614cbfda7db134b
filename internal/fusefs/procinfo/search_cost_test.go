package procinfo

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableIsCostlyUnlessEnoughClosesShareItsScan(t *testing.T) {
	reader, s := &Reader{root: "/proc", isHost: true}, startShell(t)
	defer reader.CountClose(s.process)()
	require.False(t, reader.HasCostlyTable(s.process))
	require.False(t, reader.hasDescriptors(s.process, maxCheapTableLength))
	s.runLine(fmt.Sprintf(`for i in {1..%d}; do exec {number}> /dev/null; done`, maxCheapTableLength*3/2))
	require.True(t, reader.HasCostlyTable(s.process))
	require.True(t, reader.hasDescriptors(s.process, maxCheapTableLength*3/2))
	require.False(t, reader.hasDescriptors(s.process, 2*maxCheapTableLength))
	endClose := reader.CountClose(s.process)
	require.False(t, reader.HasCostlyTable(s.process))
	endClose()
	require.True(t, reader.HasCostlyTable(s.process))
}

func TestKnownDescriptorsAreCurrent(t *testing.T) {
	reader, s := cacheShell(t)
	s.runLine(`exec 5> "$0"`)
	require.Empty(t, reader.FindKnownDescriptors(s.process, s.inode), "before a scan")
	require.Equal(t, 1, s.countDescriptors(reader))
	require.Len(t, reader.FindKnownDescriptors(s.process, s.inode), 1)
	for _, line := range []string{`exec 5< "$0"`, `exec 5> /dev/null`, `exec 5>&-`} {
		s.runLine(line)
		require.Empty(t, reader.FindKnownDescriptors(s.process, s.inode), "after %s", line)
	}
}
