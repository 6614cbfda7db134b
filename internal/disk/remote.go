package disk

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/certificates"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/disk/straggler"
)

// The path of an NBD disk is remotePrefix, the host:port of each stripe's server separated by commas,
// certificateParameter, and the argument of certificates.LoadMutualTLS.
const (
	remotePrefix         = "nbd://"
	certificateParameter = "?certificate_file="
)

func parseRemotePath(path string) ([]string, *tls.Config, error) {
	addresses, certificatePath, hasCertificate := strings.Cut(strings.TrimPrefix(path, remotePrefix), certificateParameter)
	if !hasCertificate {
		return nil, nil, fmt.Errorf("disk %q names no certificate: append %sNAME.crt, a file from 'leasefs certs'", path, certificateParameter)
	}
	tlsConfig, err := certificates.LoadRenewableTLS(certificatePath)
	if err != nil {
		return nil, nil, fmt.Errorf("open disk %q: %w", path, err)
	}
	return strings.Split(addresses, ","), tlsConfig, nil
}

// CheckRemotePath is nbdclient.CheckServers for the path of an NBD disk.
func CheckRemotePath(ctx context.Context, path string) error {
	addresses, tlsConfig, err := parseRemotePath(path)
	if err != nil {
		return err
	} else if err := nbdclient.CheckServers(ctx, addresses, tlsConfig); err != nil {
		return fmt.Errorf("open disk %q: %w", path, err)
	}
	return nil
}

// openRemote returns a Device whose file is a memfd without data. That carries the
// locks with which the writers of this process exclude each other. Package nbdclient excludes other processes.
func openRemote(path string) (*Device, error) {
	addresses, tlsConfig, err := parseRemotePath(path)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.MemfdCreate("leasefs-disk-locks", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("open disk %q: %w", path, err)
	}
	file := os.NewFile(uintptr(descriptor), "lock file")
	remote, err := nbdclient.Connect(addresses, tlsConfig)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open disk %q: %w", path, err), file.Close())
	}
	return &Device{file: file, path: path, remote: remote, ioMutex: new(ioMutex), closeQueue: func() error {
		remote.Close()
		return nil
	}}, nil
}

// reopenRemote returns a Device that shares the connections of d, until d is closed.
func (d *Device) reopenRemote() (*Device, error) {
	file, err := os.OpenFile(d.getDescriptorPath(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return &Device{file: file, path: d.path, remote: d.remote, ioMutex: d.ioMutex, closeQueue: func() error { return nil }}, nil
}

// IsRemote reports whether this process itself connects to the disk's NBD servers.
func (d *Device) IsRemote() bool { return d.remote != nil }

// CheckConnections returns an error if the connection to an NBD server is lost, or if the server does not reply.
func (d *Device) CheckConnections() error {
	if !d.IsRemote() {
		return nil
	}
	return d.remote.CheckHealth()
}

// Reconnect replaces lost connections to NBD servers, if they still serve all of volume. No write may be running.
func (d *Device) Reconnect(volume uuid.UUID) error {
	if !d.IsRemote() {
		return nil
	}
	return d.remote.Reconnect(func(remote *nbdclient.Disk) error {
		superblock, err := (&Device{path: d.path, remote: remote, ioMutex: d.ioMutex}).ReadSuperblock()
		switch {
		case err != nil:
			return err
		case superblock.UUID != volume:
			return fmt.Errorf("disk %q now belongs to volume %s, expected %s", d.path, superblock.UUID, volume)
		case remote.Size() < d.remote.Size():
			return fmt.Errorf("disk %q has shrunk from %d to %d bytes", d.path, d.remote.Size(), remote.Size())
		}
		return nil
	})
}

// ListExports returns the NBD exports through which this process reaches the disk.
func (d *Device) ListExports() []nbdclient.ExportDescription {
	if !d.IsRemote() {
		return nil
	}
	return d.remote.ListExports()
}

// CountStripes returns the number of NBD servers of the disk, or 1 for a local one.
func (d *Device) CountStripes() int64 {
	if !d.IsRemote() {
		return 1
	}
	return int64(d.remote.CountStripes())
}

// GetStripeMonitor returns the latencies of the NBD servers, or nil for a local disk.
func (d *Device) GetStripeMonitor() *straggler.Monitor {
	if !d.IsRemote() {
		return nil
	}
	return d.remote.GetMonitor()
}

// LacksStripeLabels reports whether the disk is striped, and a stripe cannot be told from another.
func (d *Device) LacksStripeLabels() bool { return d.IsRemote() && d.remote.LacksLabels() }

// IsLabeledStripe reports whether d is a local file or device that holds only stripe 0 of volume.
func (d *Device) IsLabeledStripe(volume uuid.UUID) (bool, error) {
	if d.IsRemote() { // ReadSuperblock compares the stripe count.
		return false, nil
	}
	return nbdclient.HasLocator(d.ReadAt, AllocateAligned(BlockSize), volume)
}

// GetFormatSize returns the number of bytes that a new volume can span.
func (d *Device) GetFormatSize() (int64, error) {
	if d.IsRemote() {
		return d.remote.GetFormatSize(), nil
	}
	return d.Size()
}

// LabelStripes ties the stripes of an NBD disk to their order and to volume, which spans volumeBytes.
// That must not exceed GetFormatSize.
func (d *Device) LabelStripes(volume uuid.UUID, volumeBytes int64) error {
	if !d.IsRemote() {
		return nil
	}
	return d.remote.WriteLabels(volume, volumeBytes)
}

// AddMissingStripeLabels is LabelStripes for a member of a volume that was formatted without labels. It writes only through write.
func (d *Device) AddMissingStripeLabels(volume uuid.UUID, volumeBytes int64, write func(offset int64, segments [][]byte) error) error {
	if !d.IsRemote() {
		return nil
	}
	err := d.remote.WriteMissingLabels(volume, volumeBytes, write)
	if errors.Is(err, nbdclient.ErrNoLabelRow) {
		slog.Warn("the stripes stay unlabeled", "disk", d.path, "error", err)
		return nil
	}
	return err
}
