package disk

import "github.com/leasefs/leasefs/internal/disk/nbdclient"

// Owner is the member that writes through a Device.
type Owner = nbdclient.Owner

// SetOwner lets owner regain its write access after the restart of an NBD server. Reconnect can undo it.
func (d *Device) SetOwner(owner Owner) {
	if d.IsRemote() {
		d.remote.SetOwner(owner)
	}
}
