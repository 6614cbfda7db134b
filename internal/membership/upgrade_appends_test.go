package membership_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

func TestUpgradeOfVersion1RecordsAnAppenderForEachOpenGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inode = 7
		v := formatVersion1(t)
		var operation kv.Operation
		operation.Put(meta.ClassAppendGate.Key(inode), nil)
		_, err := v.Client.Apply(t.Context(), &operation)
		require.NoError(t, err)
		member, err := membership.Join(t.Context(), v.NewConfig(nil, nil), v.Volume)
		require.NoError(t, err)
		require.NoError(t, member.Close(t.Context()))
		appender, err := v.Client.ReadKey(t.Context(), meta.ClassAppender.Key(inode, 0))
		require.NoError(t, err)
		require.True(t, appender.Exists())
	})
}
