package storeimage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// An etcd backup is a bbolt database. Its bucket "key" maps each revision that is not compacted to a
// KeyValue. The revision of a deletion has one more byte.
const (
	boltMagic       = 0xED0CDAED
	boltMagicOffset = 16
	revisionBytes   = 17
)

// etcdBackup has the latest version of each key. The values refer to the mapping of the database.
type etcdBackup struct {
	transaction *bbolt.Tx
	sortedKeys  []string
	values      map[string][]byte
}

func isEtcdBackup(content io.ReaderAt) bool {
	var magic [4]byte
	_, err := content.ReadAt(magic[:], boltMagicOffset)
	return err == nil && binary.NativeEndian.Uint32(magic[:]) == boltMagic
}

func readEtcdBackup(file *os.File, prefix string) (*etcdBackup, error) {
	db, err := bbolt.Open(fmt.Sprint("/proc/self/fd/", file.Fd()), 0, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return nil, err
	}
	backup := &etcdBackup{values: map[string][]byte{}}
	if backup.transaction, err = db.Begin(false); err != nil {
		return nil, errors.Join(err, db.Close())
	} else if err := backup.indexKeys(prefix); err != nil {
		return nil, errors.Join(err, backup.Close())
	}
	return backup, nil
}

func (b *etcdBackup) indexKeys(prefix string) error {
	bucket := b.transaction.Bucket([]byte("key"))
	if bucket == nil {
		return errors.New(`the etcd backup has no bucket "key"`)
	}
	err := bucket.ForEach(func(revision, value []byte) error {
		var stored mvccpb.KeyValue
		err := proto.Unmarshal(value, &stored)
		if key := string(stored.GetKey()); len(revision) > revisionBytes {
			delete(b.values, key)
		} else if strings.HasPrefix(key, prefix) {
			b.values[key] = value
		}
		return err
	})
	b.sortedKeys = slices.Sorted(maps.Keys(b.values))
	return err
}

func (b *etcdBackup) Scan(start, end string, visit func(key string, value []byte, modRevision int64) bool) error {
	first, _ := slices.BinarySearch(b.sortedKeys, start)
	for _, key := range b.sortedKeys[first:] {
		var stored mvccpb.KeyValue
		if err := proto.Unmarshal(b.values[key], &stored); err != nil || key >= end || !visit(key, stored.GetValue(), stored.GetModRevision()) {
			return err
		}
	}
	return nil
}

func (b *etcdBackup) Close() error {
	db := b.transaction.DB()
	return errors.Join(b.transaction.Rollback(), db.Close())
}
