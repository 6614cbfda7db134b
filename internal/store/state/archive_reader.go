package state

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// ArchiveReader reads the keys in the output of WriteArchive without extracting it.
type ArchiveReader struct {
	db    *pebble.DB
	files archiveFileSystem
}

// archiveFileSystem has an empty file for each member of an archive, and redirects its reads to the archive.
type archiveFileSystem struct {
	vfs.FS
	members map[string]*io.SectionReader
}

type archiveFile struct {
	vfs.File
	content io.SectionReader
}

type archiveFileInfo struct {
	vfs.FileInfo
	size int64
}

func (files archiveFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := files.FS.Open(name, options...)
	if content := files.members[files.PathBase(name)]; content != nil && err == nil {
		file = &archiveFile{file, *content}
	}
	return file, err
}

func (files archiveFileSystem) Stat(name string) (vfs.FileInfo, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	return info, errors.Join(err, file.Close())
}

func (file *archiveFile) Read(buffer []byte) (int, error) { return file.content.Read(buffer) }

func (file *archiveFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return file.content.ReadAt(buffer, offset)
}

func (file *archiveFile) Stat() (vfs.FileInfo, error) {
	info, err := file.File.Stat()
	return archiveFileInfo{info, file.content.Size()}, err
}

func (info archiveFileInfo) Size() int64 { return info.size }

// OpenArchive returns a reader that is valid as long as input.
func OpenArchive(input *io.SectionReader) (*ArchiveReader, error) {
	files := archiveFileSystem{vfs.NewMem(), map[string]*io.SectionReader{}}
	for archive := tar.NewReader(input); files.members[archiveEndName] == nil; {
		header, err := archive.Next()
		if err != nil {
			return nil, fmt.Errorf("read snapshot archive: %w", err)
		}
		offset, _ := input.Seek(0, io.SeekCurrent) // It fails only for a negative position.
		files.members[header.Name] = io.NewSectionReader(input, offset, header.Size)
		if file, err := files.Create(header.Name, vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		} else if err := file.Close(); err != nil {
			return nil, err
		}
	}
	db, err := openReadOnly(files, "")
	return &ArchiveReader{db, files}, err
}

// IsArchive reports whether input starts like the output of WriteArchive, and not like a backup of etcd.
func IsArchive(input *io.SectionReader) bool {
	header, err := tar.NewReader(io.NewSectionReader(input, 0, input.Size())).Next()
	return err == nil && header.Name != "" // A backup of etcd starts with zeros, and can match the header's checksum by chance.
}

// VerifyTables checks all block checksums.
func (archive *ArchiveReader) VerifyTables() error {
	for name := range archive.files.members {
		if err := verifyFile(archive.files, name); err != nil {
			return err
		}
	}
	return nil
}

// Scan visits the keys in [start, end) in order, until visit returns false. key and value are valid only during a visit.
func (archive *ArchiveReader) Scan(start, end string, visit func(key string, value []byte, modRevision int64) bool) error {
	iterator, err := archive.db.NewIter(&pebble.IterOptions{LowerBound: appendDiskKey(nil, start), UpperBound: appendDiskKey(nil, end)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		numbers, value, err := splitDiskValue(iterator.Key(), iterator.Value())
		if err != nil || !visit(wire.ViewAsString(iterator.Key()[1:]), value, numbers[0]+numbers[1]) {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close()
}

// Close releases the reader's memory.
func (archive *ArchiveReader) Close() error { return archive.db.Close() }
