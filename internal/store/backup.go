package store

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/store/durable"
	"github.com/leasefs/leasefs/internal/store/replica"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/symlink"
	"github.com/leasefs/leasefs/internal/wait"
)

// A backup is a state archive followed by its SHA-256 digest.

const (
	// downloadBytesPerSecond leaves most of the leader's network and disk to the nodes.
	downloadBytesPerSecond = 48 << 20
	downloadBurstBytes     = 1 << 20
	downloadWriteBytes     = 256 << 10

	maxBackupAttempts  = 3
	stallCheckInterval = time.Second
)

type snapshotWriter struct{ stream pb.Maintenance_SnapshotServer }

func (writer snapshotWriter) Write(data []byte) (int, error) {
	return len(data), writer.sendBlob(data)
}

func (writer snapshotWriter) sendBlob(data []byte) error {
	return writer.stream.Send(&pb.SnapshotResponse{Blob: data})
}

// Snapshot streams a backup that has every write acknowledged before the call.
func (current *server) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	ctx := stream.Context()
	return current.routeRequest(ctx, func() error {
		if err := current.replica.ConfirmLeadership(ctx); err != nil {
			return err
		}
		output, digest := bufio.NewWriterSize(snapshotWriter{stream}, 1<<20), sha256.New()
		if err := current.replica.WriteArchive(io.MultiWriter(output, digest), func(state.Metadata) error { return nil }); err != nil {
			return err
		}
		_, err := output.Write(digest.Sum(nil))
		return errors.Join(err, output.Flush())
	}, func(ctx context.Context, leader *grpc.ClientConn) error {
		return streamBackup(ctx, leader, snapshotWriter{stream}.sendBlob)
	})
}

func streamBackup(ctx context.Context, connection *grpc.ClientConn, writeBlob func([]byte) error) error {
	stream, err := pb.NewMaintenanceClient(connection).Snapshot(ctx, &pb.SnapshotRequest{})
	for err == nil {
		var response *pb.SnapshotResponse
		if response, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = writeBlob(response.Blob)
		}
	}
	return err
}

// DownloadBackup writes a backup of the bundled store, or of etcd, to file at a limited rate.
// It calls reportStart, unless that is nil, before the first write.
func DownloadBackup(ctx context.Context, connection *grpc.ClientConn, file *os.File, reportStart func() error) error {
	limiter := rate.NewLimiter(downloadBytesPerSecond, downloadBurstBytes)
	return streamBackup(ctx, connection, func(data []byte) error {
		if reportStart != nil {
			if err := reportStart(); err != nil {
				return err
			}
			reportStart = nil
		}
		for piece := range slices.Chunk(data, downloadWriteBytes) {
			_, err := file.Write(piece)
			// A burst of writeback would delay other programs' syncs. An error remains for the next fsync.
			_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
			if err := errors.Join(err, limiter.WaitN(ctx, len(piece))); err != nil {
				return err
			}
		}
		return nil
	})
}

// SaveBackup writes a backup from the leader among endpoints to path. It replaces path only with a complete, verified
// backup that also passes checkBackup. If the leader fails during the transfer, it starts again with the next one.
func SaveBackup(ctx context.Context, endpoints []string, tlsConfig *tls.Config, path string, checkBackup func(*os.File) error) error {
	path, err := symlink.ResolveOutputPath(path)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		var address string
		if address, err = FindLeader(ctx, endpoints, tlsConfig); err != nil {
			break
		}
		err = downloadFromLeader(ctx, address, tlsConfig, file)
		if _, isFromStore := status.FromError(err); err == nil || !isFromStore || ctx.Err() != nil || attempt == maxBackupAttempts {
			break
		}
		slog.Warn("restarting the backup", "error", err)
		_ = wait.Sleep(ctx, stallCheckInterval) // A leader that is stopping still reports its role.
	}
	if err == nil {
		err = verifyBackupTables(file)
	}
	if err == nil {
		err = checkBackup(file)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return durable.Rename(file.Name(), path)
}

// downloadFromLeader replaces the content of file. Only a failed transfer returns a gRPC status.
func downloadFromLeader(ctx context.Context, address string, tlsConfig *tls.Config, file *os.File) error {
	_, err := file.Seek(0, io.SeekStart)
	if err := errors.Join(err, file.Truncate(0)); err != nil {
		return err
	}
	connection, err := Dial(address, tlsConfig)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(waitForStall(ctx, address, tlsConfig, file)) }()
	if err := DownloadBackup(ctx, connection, file, nil); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// waitForStall returns once file has stopped growing and address no longer answers as the leader. Silence alone is no
// failure, because the leader first writes a checkpoint.
func waitForStall(ctx context.Context, address string, tlsConfig *tls.Config, file *os.File) error {
	for previousSize := int64(0); wait.Sleep(ctx, stallCheckInterval) == nil; {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if info.Size() == previousSize {
			if _, err := FindLeader(ctx, []string{address}, tlsConfig); err != nil {
				return status.Errorf(codes.Unavailable, "the transfer from %s has stalled: %v", address, err)
			}
		}
		previousSize = info.Size()
	}
	return ctx.Err()
}

// verifyBackupTables is VerifyBackup, and also finds damage from before the digest was computed.
func verifyBackupTables(file *os.File) error {
	content, err := VerifyBackup(file)
	if err != nil || !state.IsArchive(content) {
		return err
	}
	archive, err := state.OpenArchive(content)
	if err == nil {
		err = errors.Join(archive.VerifyTables(), archive.Close())
	}
	if err != nil {
		return fmt.Errorf("verify the backup: %w", err)
	}
	return nil
}

// VerifyBackup checks the digest of file and returns its archive.
func VerifyBackup(file *os.File) (*io.SectionReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	archiveSize := max(info.Size()-sha256.Size, 0)
	digest := sha256.New()
	if _, err := io.Copy(digest, io.NewSectionReader(file, 0, archiveSize)); err != nil {
		return nil, err
	}
	expected, err := io.ReadAll(io.NewSectionReader(file, archiveSize, sha256.Size))
	if err == nil && !slices.Equal(expected, digest.Sum(nil)) {
		err = fmt.Errorf("%q is truncated, corrupt or not a backup: its SHA-256 digest does not match", file.Name())
	}
	return io.NewSectionReader(file, 0, archiveSize), err
}

// RestoreBackup fills an empty data directory from the backup at path, as a member of a new cluster
// without leases. It returns the restored revision.
func RestoreBackup(path, directory string, initialCluster map[string]string) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	archive, err := VerifyBackup(file)
	if err != nil {
		return 0, err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	names, err := lock.Readdirnames(0)
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" || name == state.RestoreStagingName }); err != nil || len(names) > 0 {
		return 0, errors.Join(err, fmt.Errorf("data directory %q is not empty", directory))
	}
	clusterID, members := replica.BuildInitialMembers(initialCluster)
	metadata, err := state.Restore(archive, state.Options{Directory: directory}, clusterID, members)
	return metadata.Revision, err
}
