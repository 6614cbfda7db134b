package transport

import "github.com/leasefs/leasefs/internal/rawio"

// NewFakeDevice returns a Device without a connection, for tests. Notify reports each inode as unknown.
func NewFakeDevice() *Device { return &Device{descriptor: &rawio.Descriptor{}} }
