package state

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt means that a copy of the state does not match its checksums or its log index.
var ErrCorrupt = errors.New("the state is corrupt")

// verifyFile checks all block checksums of a file of a database, if it is a table.
func verifyFile(files vfs.FS, path string) error {
	if filepath.Ext(path) != ".sst" {
		return nil
	}
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	if err := verifyTable(file); err != nil {
		return fmt.Errorf("%w: table %q: %w", ErrCorrupt, filepath.Base(path), err)
	}
	return nil
}

// verifyTable closes file.
func verifyTable(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// verifiedDirectory is an fs.FS that verifies each table when it is opened. A transfer therefore never pauses for
// longer than one table takes.
type verifiedDirectory string

func (directory verifiedDirectory) Open(name string) (fs.File, error) {
	if err := verifyFile(vfs.Default, filepath.Join(string(directory), name)); err != nil {
		return nil, err
	}
	return os.DirFS(string(directory)).Open(name)
}

// openReadOnly returns a database whose reads report damage as errors. By default Pebble exits.
func openReadOnly(files vfs.FS, directory string) (*pebble.DB, error) {
	return pebble.Open(directory, &pebble.Options{
		FS: files, ReadOnly: true, Logger: pebbleLogger{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
}

// VerifyIndex checks that the closed database in directory holds the state at index. Pebble takes a damaged last
// record of its MANIFEST for a torn write, and opens an earlier state.
func VerifyIndex(directory string, index uint64) error {
	db, err := openReadOnly(vfs.Default, directory)
	if err != nil {
		return markCorruption(err)
	}
	metadata, err := readMetadata(db)
	if err == nil && metadata.Index != index {
		err = fmt.Errorf("%w: it ends at log index %d, expected %d", ErrCorrupt, metadata.Index, index)
	}
	return errors.Join(markCorruption(err), db.Close())
}

// markCorruption adds ErrCorrupt to those errors of Pebble that report damage.
func markCorruption(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
