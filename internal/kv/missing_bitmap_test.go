package kv_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

// bitmaplessBackend removes the bitmap from a grant for two queries, and counts those responses.
type bitmaplessBackend struct {
	kv.Backend
	removalCount int
}

func (b *bitmaplessBackend) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	response, err := b.Backend.Txn(ctx, request, timeout)
	var bitmap wire.Encoder
	bitmap.AppendBytes(wire.FieldLeasedQueries, "\x03")
	response, hasBitmap := bytes.CutSuffix(response, bitmap.Buffer)
	if hasBitmap {
		b.removalCount++
	}
	return response, err
}

// A replica of 0.3.0 sends such a grant, and does not delay the creation of an absent key.
func TestGrantWithoutABitmapCoversNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &bitmaplessBackend{Backend: &memstore.Connection{Store: memstore.New()}}
		client := kv.NewClient(backend, "")
		defer client.Close()
		_, err := client.Apply(t.Context(), newPut("key", ""))
		require.NoError(t, err)
		require.Empty(t, listLeasedKeys(t, client, "absent", "key"))
		require.Equal(t, 1, backend.removalCount)
	})
}
