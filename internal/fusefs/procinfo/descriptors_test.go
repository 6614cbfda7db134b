package procinfo

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrownTableHasRoomForTheCachedFiles(t *testing.T) {
	GrowOwnDescriptorTable()
	length, _ := Host.readField(uint32(os.Getpid()), "status", "FDSize", "%d")
	require.Greater(t, int64(length), getInfoFileLimit()+min(callFileSetCount*callFilesPerSet, getInfoFileLimit()))
}
