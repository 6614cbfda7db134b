package membership_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/knownbug"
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

// A clean stop of version 0.3 leaves an open gate and no member. So does a crash whose keys another node has swept.
func TestUpgradeOfVersion1MarksNoLogAfterACleanStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inode = 7
		v := formatVersion1(t)
		putKey(t, v, meta.ClassAppendGate.Key(inode), nil, 0)
		member, err := membership.Join(t.Context(), v.NewConfig(nil, nil), v.Volume)
		require.NoError(t, err)
		require.NoError(t, member.Close(t.Context()))
		var violation error
		if v.CountKeys(meta.ClassAppender) > 0 {
			violation = errors.New("the log has the appender key of a revoked incarnation, which marks it")
		}
		knownbug.ExpectViolation(t, "E43", "the appender key of a revoked incarnation", violation)
	})
}
