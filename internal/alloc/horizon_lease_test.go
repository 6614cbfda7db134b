package alloc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestHoldPrecedesAHiddenWriteOfALeasedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		volume := memvolume.Format(t, 4)
		volume.Store.HasFollowerLeases = true
		reader := volume.Join(volume.NewConfig(nil, nil))
		horizon := alloc.NewHorizon(reader)
		time.Sleep(alloc.HorizonInterval - 8*time.Millisecond)
		snapshot, err := reader.Client.Read(t.Context(), kv.Query{Span: kv.Key("key"), LeaseScope: kv.LeaseAlways})
		require.NoError(t, err)
		require.NotZero(t, snapshot.Results[0].Lease.Duration)
		holds := make(chan alloc.Hold)
		go func() {
			time.Sleep(2 * time.Millisecond)
			_, _ = reader.Client.ReadKey(t.Context(), "other") // It learns the revision of the write.
			time.Sleep(12 * time.Millisecond)
			holds <- horizon.Acquire()
		}()
		var write kv.Operation
		write.Put("key", nil)
		revision, err := volume.Client.Apply(t.Context(), &write)
		require.NoError(t, err)
		require.Less(t, int64(<-holds), revision)
	})
}
