package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/rbd"
	"github.com/leasefs/leasefs/internal/fence/ceph"
)

// barrierReadCount is the number of concurrent reads of an epoch barrier.
const barrierReadCount = 32

// rbdMethod fences through the blocklist of a Ceph cluster. Each Writer has a mapping of its own, whose client has a random address.
// So no entry is ever removed, a late fencer cannot affect a later incarnation, and a fenced node still reads through the base mapping.
//
// An OSD checks each request against its own map, which can be minutes old. So a fence ends with an epoch barrier: a client that has
// the latest map reads from each placement group, which answers only once it has that map too. A write that a group has accepted
// before then precedes every later access to its object.
type rbdMethod struct {
	device *disk.Device
	base   rbd.Mapping
	client *ceph.Client
	local  rbdTarget
	// timeoutSeconds limits a read of the barrier.
	timeoutSeconds int
	claim          hostClaim
	// mappingMutex is a leaf. It is held shared while a new mapping is not open yet, and exclusively while those that are not open are removed.
	mappingMutex sync.RWMutex
}

// rbdTarget is the identity of a writer under the rbd method.
type rbdTarget struct {
	Image        rbd.Image   `json:"image"`
	Address      string      `json:"address"`
	Hostname     string      `json:"hostname"`
	NodeName     string      `json:"node_name"`
	BootID       string      `json:"boot_id"`
	Base         rbd.Mapping `json:"base"`
	ProcessToken int64       `json:"process_token"`
}

func (t rbdTarget) String() string { return fmt.Sprintf("Ceph client %s on %q", t.Address, t.Hostname) }

func findMapping(device *disk.Device) (_ rbd.Mapping, isFound bool) {
	if !device.IsBlockDevice() {
		return 0, false
	}
	return rbd.FindMapping(getDescriptorPath(device.Descriptor()))
}

// checkImageFeatures also excludes an object map, with which the reads of the barrier would not reach the OSDs.
func checkImageFeatures(mapping rbd.Mapping) error {
	if mapping.GetImage().ID == "" {
		return fmt.Errorf("the image of %s has format 1, which has no ID, and other object names than the fence reads: convert it with 'rbd migration'", mapping.GetPath())
	} else if mapping.MayHaveExclusiveLock() {
		return fmt.Errorf("the image of %s has the feature exclusive-lock, with which hosts blocklist each other: "+
			"create it with --image-shared, or use 'rbd feature disable'", mapping.GetPath())
	}
	return nil
}

func newRBDMethod(config Config, device *disk.Device) (Method, error) {
	base, isFound := findMapping(device)
	if !isFound {
		return nil, fmt.Errorf("the rbd fence needs a whole image of the kernel's RBD driver, but disk %q is none", device.Path())
	} else if err := checkImageFeatures(base); err != nil {
		return nil, err
	}
	timeout := cmp.Or(config.AgentTimeout, DefaultAgentTimeout)
	client, clientErr := ceph.NewClient(base, config.AgentOptions, timeout)
	hostname, hostnameErr := os.Hostname()
	bootID, bootErr := readBootID()
	if err := errors.Join(clientErr, hostnameErr, bootErr); err != nil {
		return nil, err
	}
	return &rbdMethod{device: device, base: base, client: client, timeoutSeconds: max(1, int(timeout.Seconds())), local: rbdTarget{
		Image: base.GetImage(), Hostname: hostname, NodeName: config.NodeName, BootID: bootID, Base: base, ProcessToken: rand.Int64(),
	}}, nil
}

// openMapping returns a new mapping of the image, and the address of its client. unmapUnused must follow, also after an error.
func (m *rbdMethod) openMapping(ctx context.Context, mapOptions ...string) (_ *disk.Device, address string, _ error) {
	m.mappingMutex.RLock()
	defer m.mappingMutex.RUnlock()
	mapping, err := m.client.Map(ctx, mapOptions...)
	if err != nil {
		return nil, "", err
	}
	device, err := disk.OpenDerivedMapping(mapping)
	if err != nil {
		return nil, "", err
	}
	// Only an open mapping keeps its index, so its attributes are read now.
	if base, isDerived := mapping.GetBase(); !isDerived || base != m.base || mapping.GetImage() != m.local.Image {
		err = fmt.Errorf("the new mapping %s has image %+v, but disk %q has %+v", mapping.GetPath(), mapping.GetImage(), m.device.Path(), m.local.Image)
	}
	address = mapping.GetClientAddress()
	if err = cmp.Or(err, checkImageFeatures(mapping), ceph.CheckAddress(address)); err != nil {
		return nil, "", errors.Join(err, device.Close())
	}
	return device, address, nil
}

// unmapUnused also removes the mappings that a crashed process has left.
func (m *rbdMethod) unmapUnused() {
	m.mappingMutex.Lock()
	defer m.mappingMutex.Unlock()
	m.base.UnmapDerived()
}

// baseClaim is the exclusive use of the base mapping by one Writer.
type baseClaim struct {
	method *rbdMethod
	device *disk.Device
}

func (c baseClaim) Close() error {
	c.method.unmapUnused()
	return c.device.Close()
}

func (m *rbdMethod) Attach(ctx context.Context, _ uint64) (_ Writer, err error) {
	claimedDevice, err := waitForClaim(ctx, func() (*disk.Device, error) { return reopenWithClaim(m.device) })
	if err != nil {
		return nil, err
	}
	claim, target := baseClaim{m, claimedDevice}, m.local
	defer func() {
		if err != nil {
			err = errors.Join(err, claim.Close())
		}
	}()
	m.unmapUnused()
	if _, err := m.client.ReadLayout(ctx, m.local.Image); err != nil { // The image may have been renamed.
		return nil, err
	}
	// A write that had timed out could land after its space has been reused.
	device, address, err := m.openMapping(ctx, "noshare", "osd_request_timeout=0")
	if err != nil {
		return nil, err
	}
	target.Address = address
	identity, err := encodeIdentity(MethodRBD, target)
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	w, err := newWriter(device, defaultBufferName)
	if err != nil {
		return nil, err
	}
	w.identity, w.nameClaim, w.isFenced = identity, claim, m.watchBlocklist(address)
	m.claim.latest.Store(w)
	return w, nil
}

// watchBlocklist returns writer.isFenced. The block layer reports the refusal of an OSD as EIO, like any other error.
func (m *rbdMethod) watchBlocklist(address string) func(writeErr error) bool {
	var mutex sync.Mutex
	isListed := false
	return func(error) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if !isListed {
			osdMap, _ := m.client.ReadOSDMap(context.Background()) // After an error, the write is repeated.
			_, isListed = osdMap.Blocklist[address]
		}
		return isListed
	}
}

func (m *rbdMethod) decodeTarget(identity Identity) (rbdTarget, error) {
	target, err := decodeIdentity[rbdTarget](MethodRBD, identity)
	if err == nil && target.Image != m.local.Image {
		err = fmt.Errorf("%s writes to image %+v, but disk %q is %+v", target, target.Image, m.device.Path(), m.local.Image)
	}
	return target, cmp.Or(err, ceph.CheckAddress(target.Address))
}

func (m *rbdMethod) CheckPeer(peer Identity) error {
	_, err := m.decodeTarget(peer)
	return err
}

func (m *rbdMethod) Fence(ctx context.Context, victim Identity) error {
	target, err := m.decodeTarget(victim)
	if err != nil {
		return err
	} else if err := m.client.Blocklist(ctx, target.Address); err != nil {
		return err
	}
	var osdMap ceph.OSDMap
	var layout ceph.Layout
	var group errgroup.Group
	group.Go(func() (err error) { osdMap, err = m.client.ReadOSDMap(ctx); return err })
	group.Go(func() (err error) { layout, err = m.client.ReadLayout(ctx, m.local.Image); return err })
	if err := group.Wait(); err != nil {
		return err
	} else if osdMap.ClusterID != m.local.Image.ClusterID || layout.ImageID != m.local.Image.ID {
		return fmt.Errorf("the fence options select image %q of cluster %q, but disk %q is %+v", layout.ImageID, osdMap.ClusterID, m.device.Path(), m.local.Image)
	} else if !osdMap.IsBlocklistedForGood(target.Address) {
		return fmt.Errorf("the blocklist has no lasting entry of %s: its expiry is %q", target, osdMap.Blocklist[target.Address])
	}
	offsets, err := layout.ListGroupOffsets(osdMap)
	if err == nil {
		err = m.readWithLatestMap(ctx, offsets)
	}
	if err != nil {
		return fmt.Errorf("wait until all OSDs have blocklisted %s: %w", target, err)
	}
	return nil
}

// readWithLatestMap reads a block at each of offsets from its primary OSD. A new client can get an outdated map from its monitor.
// But the kernel asks the quorum for the latest epoch whenever a mapping shares an existing client, so the second mapping reads.
func (m *rbdMethod) readWithLatestMap(ctx context.Context, offsets []int64) error {
	defer m.unmapUnused()
	mapOptions := []string{"share", "read_from_replica=no", fmt.Sprint("osd_request_timeout=", m.timeoutSeconds)}
	first, firstAddress, err := m.openMapping(ctx, mapOptions...)
	if err != nil {
		return err
	}
	defer first.Close()
	second, secondAddress, err := m.openMapping(ctx, mapOptions...)
	if err != nil {
		return err
	}
	defer second.Close()
	if firstAddress != secondAddress {
		return fmt.Errorf("two mappings with equal options have the clients %s and %s, expected one", firstAddress, secondAddress)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(barrierReadCount)
	for _, offset := range offsets {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return second.ReadAt(disk.AllocateAligned(disk.BlockSize), offset)
		})
	}
	return group.Wait()
}

func (m *rbdMethod) InspectLiveness(victim Identity) Liveness {
	target, err := m.decodeTarget(victim)
	if err != nil || target.ProcessToken == m.local.ProcessToken {
		return unknownLiveness
	}
	isSameBoot := target.BootID == m.local.BootID
	if (isSameBoot && target.Base != m.base) || (!isSameBoot && target.NodeName != m.local.NodeName) {
		return unknownLiveness
	}
	return m.claim.inspectPredecessor(isSameBoot)
}

func (m *rbdMethod) Close() error { return nil }
