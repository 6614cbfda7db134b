package disk

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk/nbdclient"
)

// remotePrefix starts a path that lists the host:port of each stripe's NBD server, separated by commas.
const remotePrefix = "nbd://"

// openRemote returns a Device whose file is a memfd without data. That has the disk's size, and carries the
// locks with which the writers of this process exclude each other. Package nbdclient excludes other processes.
func openRemote(path string) (*Device, error) {
	descriptor, err := unix.MemfdCreate("leasefs-disk-locks", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("open disk %q: %w", path, err)
	}
	file := os.NewFile(uintptr(descriptor), "lock file")
	remote, err := nbdclient.Connect(strings.Split(strings.TrimPrefix(path, remotePrefix), ","))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open disk %q: %w", path, err), file.Close())
	}
	device := &Device{file: file, path: path, remote: remote, ioMutex: new(ioMutex), closeQueue: func() error {
		remote.Close()
		return nil
	}}
	if err := file.Truncate(remote.Size()); err != nil {
		return nil, errors.Join(fmt.Errorf("open disk %q of %d bytes: %w", path, remote.Size(), err), device.Close())
	}
	return device, nil
}

// reopenRemote returns a Device that shares the connections of d, until d is closed.
func (d *Device) reopenRemote() (*Device, error) {
	if err := d.remote.CheckConnections(); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(d.getDescriptorPath(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return &Device{file: file, path: d.path, remote: d.remote, ioMutex: d.ioMutex, closeQueue: func() error { return nil }}, nil
}

// IsRemote reports whether this process itself connects to the disk's NBD servers.
func (d *Device) IsRemote() bool { return d.remote != nil }
