package membership_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestUpgradeOfVersion1RecordsAnAppenderForEachOpenGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inode = 7
		joined, recovered := formatVersion1(t), formatVersion1(t)
		volumes := map[string]*memvolume.Volume{"join": joined, "recover": recovered}
		for _, v := range volumes {
			putKey(t, v, meta.ClassAppendGate.Key(inode), nil, 0)
		}
		member, err := membership.Join(t.Context(), joined.NewConfig(nil, nil), joined.Volume)
		require.NoError(t, err)
		require.NoError(t, member.Close(t.Context()))
		recoverVersion1(t, recovered)
		for name, v := range volumes {
			appender, err := v.Client.ReadKey(t.Context(), meta.ClassAppender.Key(inode, 0))
			require.NoError(t, err)
			require.True(t, appender.Exists(), name)
		}
	})
}
