package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// formatVersion identifies the encoding of records and metadata in Pebble.
const formatVersion = 1

// Compactions lag when level 0 exceeds one of these.
const (
	maxPacedSublevels = 6
	maxPacedBytes     = 64 << 20
)

// Member is one replica of the cluster.
type Member struct {
	ID            uint64
	Name          string
	PeerAddress   string
	ClientAddress string
	IsLearner     bool
	// AutoPromote makes the leader promote this learner once it has caught up.
	AutoPromote bool
}

// Lease is a granted lease. Its deadline is not replicated: only the leader tracks it.
type Lease struct {
	TTL int64
	// StoredKeys is set in stored metadata only.
	StoredKeys [][]byte
	keys       map[string]struct{}
}

// Metadata is the replicated state other than keys, as of the log entry at Index.
type Metadata struct {
	Format      int
	ClusterID   uint64
	Index, Term uint64
	Revision    int64
	Members     []Member
	Leases      map[int64]*Lease
}

func (metadata Metadata) encode() ([]byte, error) {
	metadata.Leases = maps.Clone(metadata.Leases)
	for id, lease := range metadata.Leases {
		stored := &Lease{TTL: lease.TTL}
		for key := range lease.keys {
			stored.StoredKeys = append(stored.StoredKeys, []byte(key))
		}
		metadata.Leases[id] = stored
	}
	return json.Marshal(metadata)
}

func readMetadata(reader pebble.Reader) (Metadata, error) {
	metadata := Metadata{Format: formatVersion, Revision: 1, Leases: map[int64]*Lease{}}
	encoded, closer, err := reader.Get([]byte(metadataKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return metadata, nil
	} else if err != nil {
		return metadata, err
	}
	if err := errors.Join(json.Unmarshal(encoded, &metadata), closer.Close()); err != nil {
		return metadata, fmt.Errorf("decode store metadata: %w", err)
	}
	if metadata.Format != formatVersion {
		return metadata, fmt.Errorf("store data has format %d, expected %d", metadata.Format, formatVersion)
	}
	for _, lease := range metadata.Leases {
		lease.keys = map[string]struct{}{}
		for _, key := range lease.StoredKeys {
			lease.keys[string(key)] = struct{}{}
		}
		lease.StoredKeys = nil
	}
	return metadata, nil
}

// database is one Pebble instance. It has no write-ahead log, because the Raft log is one.
type database struct {
	*pebble.DB
	directory string
	files     *pacedFileSystem
	snapshots sync.WaitGroup
}

type pebbleLogger struct{ pebble.Logger }

func (pebbleLogger) Infof(format string, arguments ...any) {
	slog.Debug(fmt.Sprintf(format, arguments...))
}

func openDatabase(directory string, blockCacheBytes int64, reads *readMonitor) (*database, error) {
	var descriptorLimit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	files := &pacedFileSystem{FS: monitoredFileSystem{vfs.Default, reads}}
	options := &pebble.Options{
		FS:                         files,
		DisableWAL:                 true,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		CacheSize:                  blockCacheBytes,
		MemTableSize:               16 << 20,
		L0CompactionThreshold:      4,
		L0StopWritesThreshold:      48,
		LBaseMaxBytes:              32 << 20,
		MaxOpenFiles:               int(min(descriptorLimit.Cur/2, 8192)),
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     pebbleLogger{pebble.DefaultLogger},
	}
	// Pebble would retry a failed flush or compaction without end, while Commit, Flush and Close wait for
	// it. A leader with a full disk would then keep its role and apply nothing.
	exitWithError := func(err error) {
		options.Logger.Fatalf("cannot maintain the state in %q: %v", directory, err)
	}
	options.EventListener = &pebble.EventListener{
		BackgroundError: exitWithError,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			exitWithError(fmt.Errorf("file %q is damaged or missing: %w", info.Path, info.Details))
		},
	}
	// A checkpoint modifies a few narrow ranges all over the key space. With small tables, Pebble splits its flush
	// between them, and a compaction rewrites little else. Each further level doubles the size.
	options.TargetFileSizes[0] = 1 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open Pebble in %q: %w", directory, err)
	}
	return &database{DB: db, directory: directory, files: files}, nil
}

// updatePacing runs compactions at full speed while they lag.
func (db *database) updatePacing() {
	metrics := db.Metrics()
	db.files.mayPause.Store(metrics.Levels[0].Sublevels <= maxPacedSublevels && metrics.Levels[0].TablesSize <= maxPacedBytes)
}

func (db *database) closeAfterReaders() error {
	db.files.mayPause.Store(false)
	db.snapshots.Wait()
	return db.Close()
}

// diskSnapshot is a reference-counted Pebble snapshot.
type diskSnapshot struct {
	data  *pebble.Snapshot
	owner *database
	// isReplaced means that the cache refers to a later snapshot, or is about to.
	isReplaced atomic.Bool
	referenceCount
}

func (db *database) takeSnapshot() *diskSnapshot {
	db.snapshots.Add(1)
	snapshot := &diskSnapshot{data: db.NewSnapshot(), owner: db}
	snapshot.Store(1)
	return snapshot
}

func (snapshot *diskSnapshot) release() {
	if snapshot.Add(-1) == 0 {
		_ = snapshot.data.Close() // always returns nil
		snapshot.owner.snapshots.Done()
	}
}
