package migrate_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestConversionOfEachOlderVersion(t *testing.T) {
	const sharedLog, openOutput, writer = 7, 8, 9
	join := func(ctx context.Context, v *memvolume.Volume) error {
		member, err := membership.Join(ctx, v.NewConfig(nil, nil), v.Volume)
		if err != nil {
			return err
		}
		return member.Close(ctx)
	}
	recoverVolume := func(ctx context.Context, v *memvolume.Volume) error {
		config := v.NewConfig(nil, nil)
		config.AssumesFenced = true
		return admin.RecoverVolume(ctx, config)
	}
	for name, testCase := range map[string]struct {
		version      uint32
		convert      func(context.Context, *memvolume.Volume) error
		appenderKeys []string
	}{
		"join of version 1":     {1, join, []string{meta.ClassAppender.Key(sharedLog, 0)}},
		"join of version 2":     {2, join, nil},
		"join of version 3":     {3, join, []string{meta.ClassAppender.Key(openOutput, writer)}},
		"recovery of version 1": {1, recoverVolume, []string{meta.ClassAppender.Key(sharedLog, 0)}},
		"recovery of version 2": {2, recoverVolume, nil},
		"recovery of version 3": {3, recoverVolume, []string{meta.ClassAppender.Key(openOutput, writer)}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 4)
				v.FormatVersion = testCase.version
				var operation kv.Operation
				operation.Put(meta.ClassVolume.Key(), v.Encode())
				if operation.Put(meta.ClassAppendGate.Key(sharedLog), nil); testCase.version == 3 {
					operation.Put(meta.ClassOpenWriter.Key(openOutput, writer), nil)
				}
				_, err := v.Client.Apply(t.Context(), &operation)
				require.NoError(t, err)

				require.NoError(t, testCase.convert(t.Context(), v))
				volume, _, err := meta.ReadVolume(t.Context(), v.Client)
				require.NoError(t, err)
				require.EqualValues(t, meta.FormatVersion, volume.FormatVersion)
				var appenderKeys []string
				for pair, err := range v.Client.Scan(t.Context(), meta.ClassAppender.GetSpan()) {
					require.NoError(t, err)
					appenderKeys = append(appenderKeys, pair.Key)
				}
				require.Equal(t, testCase.appenderKeys, appenderKeys)
			})
		})
	}
}
