package state

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/durable"
)

// Export creates directory with a copy of the applied state, made of hard links where possible.
func (engine *Engine) Export(directory string) (Metadata, error) {
	engine.checkpointMutex.Lock()
	defer engine.checkpointMutex.Unlock()
	if err := engine.writeCheckpointLocked(CheckpointHooks{}); err != nil {
		return Metadata{}, err
	}
	metadata, err := readMetadata(engine.db)
	if err != nil {
		return Metadata{}, err
	}
	if err := engine.db.Checkpoint(directory); err != nil {
		return Metadata{}, markCorruption(err)
	}
	return metadata, VerifyIndex(directory, metadata.Index)
}

// WriteArchive writes an exported directory as a tar stream. It fails with ErrCorrupt before a damaged table.
func WriteArchive(output io.Writer, directory string) error {
	archive := tar.NewWriter(output)
	if err := archive.AddFS(verifiedDirectory(directory)); err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: archiveEndName, Mode: 0o600}); err != nil {
		return err
	}
	return archive.Close()
}

// archiveEndName is the last file of an archive. A tar stream that is cut between two files is
// otherwise indistinguishable from a complete one.
const archiveEndName = "END"

// ExtractArchive durably extracts the output of WriteArchive into an existing empty directory, and verifies its tables.
func ExtractArchive(input io.Reader, directory string) error {
	archive := tar.NewReader(input)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return fmt.Errorf("read snapshot archive: %w", err)
		}
		if header.Name == archiveEndName {
			return durable.SyncDirectory(directory)
		}
		if header.Typeflag != tar.TypeReg || header.Name != filepath.Base(header.Name) {
			return fmt.Errorf("snapshot archive has an unexpected entry %q", header.Name)
		}
		path := filepath.Join(directory, header.Name)
		if err = durable.WriteFile(path, archive); err == nil {
			err = verifyFile(vfs.Default, path)
		}
		if err != nil {
			return fmt.Errorf("extract %q from snapshot archive: %w", header.Name, err)
		}
	}
}

// Install replaces the state with an extracted archive of the state at index, and cancels all
// watches. The rename of directory is the commit point: Open uses the highest index.
func (engine *Engine) Install(directory string, index uint64) error {
	engine.checkpointMutex.Lock()
	defer engine.checkpointMutex.Unlock()
	previous, target := engine.db, formatDatabasePath(engine.options.Directory, index)
	if err := durable.Rename(directory, target); err != nil {
		return err
	}
	if err := engine.switchDatabase(target); err != nil {
		return err
	}
	return errors.Join(previous.closeAfterReaders(), os.RemoveAll(previous.directory))
}

// RestoreStagingName is the subdirectory that exists while Restore runs, and after it was killed.
const RestoreStagingName = "incomplete-leasefs-restore"

// Restore turns an archive into the state of a new cluster in options.Directory, which must be
// empty except for RestoreStagingName. It verifies all block checksums, revokes all leases and writes wire.RestoreKey. The result depends only on
// the archive, clusterID and members, so replicas that are restored separately are identical.
func Restore(input io.Reader, options Options, clusterID uint64, members []Member) (metadata Metadata, err error) {
	staging := filepath.Join(options.Directory, RestoreStagingName)
	if err := errors.Join(os.RemoveAll(staging), os.Mkdir(staging, 0o700)); err != nil {
		return metadata, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(staging)) }()
	if err := ExtractArchive(input, staging); err != nil {
		return metadata, err
	}
	engine := &Engine{options: options, History: newHistory(0)}
	if err := engine.switchDatabase(staging); err != nil {
		return metadata, err
	}
	err = engine.resetCluster(clusterID, members)
	metadata = engine.GetMetadata()
	if err := errors.Join(err, engine.Close()); err != nil {
		return metadata, err
	}
	return metadata, durable.Rename(staging, formatDatabasePath(options.Directory, metadata.Index))
}

func (engine *Engine) resetCluster(clusterID uint64, members []Member) error {
	if engine.metadata.Index == 0 {
		return errors.New("snapshot archive has no store metadata")
	}
	if err := engine.db.CheckLevels(&pebble.CheckLevelsStats{}); err != nil {
		return fmt.Errorf("verify snapshot archive: %w", err)
	}
	entry := Entry{Index: engine.metadata.Index + 1, Term: engine.metadata.Term + 1, Members: members}
	for _, id := range slices.Sorted(maps.Keys(engine.metadata.Leases)) {
		entry.Commands = NewRevokeCommand(id).AppendTo(entry.Commands)
	}
	marker, err := proto.Marshal(&pb.PutRequest{Key: []byte(wire.RestoreKey)})
	if err != nil {
		return err
	}
	entry.Commands = Command{wire.KindPut, marker}.AppendTo(entry.Commands)
	engine.metadata.ClusterID = engine.metadata.ClusterID*31 + clusterID + entry.Index
	if err := engine.Apply([]Entry{entry}); err != nil {
		return err
	}
	_, err = engine.WriteCheckpoint(CheckpointHooks{})
	return err
}
