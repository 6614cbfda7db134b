// Package storeimage reads all keys of a volume at one revision, from a backup stream of the bundled store or of etcd.
package storeimage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/store"
	"github.com/leasefs/leasefs/internal/store/state"
)

// Image is a backup in an unlinked temporary file.
type Image struct {
	file   *os.File
	prefix string
	reader backupReader
}

type backupReader interface {
	Scan(start, end string, visit func(key string, value []byte, modRevision int64) bool) error
	io.Closer
}

// Download saves a backup from the store's leader in $TMPDIR, or else in /var/tmp. It calls reportStart once
// the backup's revision is fixed.
func Download(ctx context.Context, config kv.Config, reportStart func() error) (*Image, error) {
	directory := cmp.Or(os.Getenv("TMPDIR"), "/var/tmp")
	file, err := os.CreateTemp(directory, "leasefs-snapshot-")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file (TMPDIR selects the directory): %w", err)
	}
	image := &Image{file: file, prefix: kv.GetVolumePrefix(config.Volume)}
	if err = os.Remove(file.Name()); err == nil {
		err = image.load(ctx, config, reportStart)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copy the key store to %q: %w", directory, err), file.Close())
	}
	return image, nil
}

func (i *Image) load(ctx context.Context, config kv.Config, reportStart func() error) error {
	leader, err := store.FindLeader(ctx, config.Endpoints, config.TLS)
	if err != nil {
		return err
	}
	connection, err := kv.DialEndpoint(config, leader)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := store.DownloadBackup(ctx, connection, i.file, reportStart); err != nil {
		return err
	}
	i.reader, err = openBackup(i.file, i.prefix)
	return err
}

// openBackup verifies file, and returns a reader of at least the keys with prefix.
func openBackup(file *os.File, prefix string) (backupReader, error) {
	content, err := store.VerifyBackup(file)
	if err != nil {
		return nil, err
	} else if isEtcdBackup(content) {
		return readEtcdBackup(file, prefix)
	}
	return state.OpenArchive(content)
}

// Scan implements snapshot.Source.
func (i *Image) Scan(ctx context.Context, span kv.Span) iter.Seq2[kv.Pair, error] {
	return func(yield func(kv.Pair, error) bool) {
		continues := true
		err := i.reader.Scan(i.prefix+span.Start, i.prefix+span.End, func(key string, value []byte, modRevision int64) bool {
			continues = yield(kv.Pair{Key: key[len(i.prefix):], Value: value, ModRevision: modRevision}, ctx.Err())
			return continues
		})
		if err != nil && continues {
			yield(kv.Pair{}, err)
		}
	}
}

// Close frees the temporary file.
func (i *Image) Close() error { return errors.Join(i.reader.Close(), i.file.Close()) }
