// Package markrequest lets a process that is no member mark a file as incomplete.
//
// A change of an inode needs a lease, and the recall of other nodes' locks. So the process only stores a meta.ClassMarkRequest key.
// The coordinator replaces that with the mark, and so does each incarnation that joins, before it serves.
package markrequest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const pollInterval = 100 * time.Millisecond

// Request asks for a mark of Kind, for a descriptor of the ended incarnation Writer.
type Request struct {
	Inode, Writer uint64
	Kind          meta.WriterKind
}

// GetKey returns the key that stands for r.
func (r Request) GetKey() string { return meta.ClassMarkRequest.Key(r.Inode, r.Writer, uint64(r.Kind)) }

// Decode is the inverse of GetKey. It takes an invalid kind for the nearest valid one.
func Decode(key string) Request {
	kind := min(max(meta.GetKeyNumber(key, 2), uint64(meta.Update)), uint64(meta.Output))
	return Request{Inode: meta.GetKeyNumber(key, 0), Writer: meta.GetKeyNumber(key, 1), Kind: meta.WriterKind(kind)}
}

// MovedError means that the request belongs in another store.
type MovedError struct{ meta.StoreLocation }

func (e *MovedError) Error() string {
	return fmt.Sprintf("'leasefs migrate' has moved the volume to %q at %q", e.Volume, e.Endpoints)
}

// Store commits r, unless the store no longer has volume.
func Store(ctx context.Context, client *kv.Client, volume uuid.UUID, r Request) error {
	for {
		pair, err := client.ReadKey(ctx, meta.ClassVolume.Key())
		if err != nil || pair.ModRevision == 0 {
			return err
		}
		current, err := meta.DecodeVolume(pair)
		switch {
		case errors.Is(err, meta.ErrRetired) && current.DiskUUID == volume && current.MovedTo != nil:
			return &MovedError{*current.MovedTo}
		case current.MigrationRole == meta.MigrationTarget && current.DiskUUID == volume:
			return errors.New("'leasefs migrate' has not finished its copy in this store")
		case err != nil || current.UUID != volume:
			return err
		}
		var operation kv.Operation
		operation.RequireRevision(pair.Key, pair.ModRevision)
		operation.Put(r.GetKey(), nil)
		if _, err := client.Apply(ctx, &operation); err == nil {
			return nil
		} else if !errors.Is(err, kv.ErrConflict) {
			return fmt.Errorf("request a mark for inode %d: %w", r.Inode, err)
		}
	}
}

// WaitUntilEffective follows Store. It returns once the inode has the mark, or checkVacant has reported that only a join can lead to a call.
func WaitUntilEffective(ctx context.Context, client *kv.Client, r Request, checkVacant func(context.Context) (bool, error)) error {
	for {
		if pair, err := client.ReadKey(ctx, r.GetKey()); err != nil || !pair.Exists() {
			return err
		} else if isVacant, err := checkVacant(ctx); isVacant || err != nil {
			return err
		} else if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}
