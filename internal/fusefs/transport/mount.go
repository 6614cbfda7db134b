package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// The FUSE subtypes of mounts. The mount table shows them after "fuse." or "fuseblk.".
const (
	NodeSubtype     = "leasefs"
	SnapshotSubtype = "leasefs-snapshot"
)

// maxSourceLength is the limit of fsconfig(2) for a value.
const maxSourceLength = 255

// genericOptions has, for each generic option, its mount attribute and whether it sets or clears it.
var genericOptions = map[string]struct {
	attribute           int
	isSet, isSuperblock bool
}{
	"ro": {unix.MOUNT_ATTR_RDONLY, true, true}, "rw": {unix.MOUNT_ATTR_RDONLY, false, true},
	"nosuid": {unix.MOUNT_ATTR_NOSUID, true, false}, "suid": {attribute: unix.MOUNT_ATTR_NOSUID},
	"nodev": {unix.MOUNT_ATTR_NODEV, true, false}, "dev": {attribute: unix.MOUNT_ATTR_NODEV},
	"noexec": {unix.MOUNT_ATTR_NOEXEC, true, false}, "exec": {attribute: unix.MOUNT_ATTR_NOEXEC},
	"sync": {isSuperblock: true}, "async": {isSuperblock: true},
	"noatime": {unix.MOUNT_ATTR_NOATIME, true, false}, "atime": {attribute: unix.MOUNT_ATTR_NOATIME}, "relatime": {attribute: unix.MOUNT_ATTR_NOATIME},
	"nodiratime": {unix.MOUNT_ATTR_NODIRATIME, true, false}, "diratime": {attribute: unix.MOUNT_ATTR_NODIRATIME},
	// These have no effect, because the features are always on.
	"norelatime": {}, "lazytime": {}, "nolazytime": {},
	"acl": {}, "user_xattr": {}, "default_permissions": {}, "defaults": {},
}

const allowOtherOption = "allow_other"

// CheckMountOptions returns an error unless Mount accepts options.
func CheckMountOptions(options []string) error {
	known := append(slices.Sorted(maps.Keys(genericOptions)), allowOtherOption)
	for _, option := range options {
		if !slices.Contains(known, option) {
			return fmt.Errorf("unknown mount option %q, expected one of %s", option, strings.Join(known, ", "))
		}
	}
	return nil
}

// GetMountAttributes returns the MOUNT_ATTR flags that options select. The defaults are nosuid, nodev and relatime.
func GetMountAttributes(options []string) int {
	attributes := unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV
	for _, option := range options {
		generic := genericOptions[option]
		if attributes &^= generic.attribute; generic.isSet {
			attributes |= generic.attribute
		}
	}
	return attributes
}

// MountDescriptor returns the descriptor of a new FUSE connection, which replaces the mount of a dead daemon.
func MountDescriptor(subtype, source, mountPoint string, options []string) (int, error) {
	descriptor, _, err := mountConnection(subtype, source, mountPoint, options, false)
	return descriptor, err
}

func mountConnection(subtype, source, mountPoint string, options []string, needsSyncRequests bool) (_ int, page *syncPage, _ error) {
	if err := CheckMountOptions(options); err != nil {
		return 0, nil, err
	}
	// The deferred create relies on default_permissions; see operations.Create.
	superblockOptions := []string{"default_permissions", fmt.Sprintf("max_read=%d", MaxTransferBytes), "subtype=" + subtype}
	for _, option := range options {
		generic, isGeneric := genericOptions[option]
		// A node refuses changes itself, because a read-only superblock would keep it from following an exchange of directories.
		if (!isGeneric || generic.isSuperblock) && (option != "ro" || subtype != NodeSubtype) {
			superblockOptions = append(superblockOptions, option)
		}
	}
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	source = source[:min(len(source), maxSourceLength)]
	superblockOptions = append(superblockOptions, "source="+source, fmt.Sprintf("fd=%d", descriptor),
		fmt.Sprintf("rootmode=%o", unix.S_IFDIR), "user_id=0", fmt.Sprintf("group_id=%d", os.Getegid()))
	var detached int
	if needsSyncRequests {
		if detached, page, err = createSyncedMount(source, superblockOptions, GetMountAttributes(options)); err != nil {
			slog.Warn("sync and syncfs will return before the writes to open files are saved; use fsync", "error", err)
		}
	}
	if !needsSyncRequests || err != nil {
		detached, err = createDetachedMount("fuse", superblockOptions, GetMountAttributes(options))
	}
	if err == nil {
		err = errors.Join(attachMount(detached, mountPoint), unix.Close(detached))
	}
	if err != nil {
		return 0, nil, errors.Join(err, unix.Close(descriptor), page.close())
	}
	return descriptor, page, nil
}

// createDetachedMount returns the descriptor of a mount that has no mount point yet.
func createDetachedMount(fileSystemType string, superblockOptions []string, attributes int) (int, error) {
	configuration, err := unix.Fsopen(fileSystemType, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(configuration)
	for _, option := range superblockOptions {
		if name, value, hasValue := strings.Cut(option, "="); hasValue {
			err = unix.FsconfigSetString(configuration, name, value)
		} else {
			err = unix.FsconfigSetFlag(configuration, name)
		}
		if err != nil {
			return 0, fmt.Errorf("mount option %q: %w", option, err)
		}
	}
	if err := unix.FsconfigCreate(configuration); err != nil {
		return 0, os.NewSyscallError("fsconfig", err)
	}
	detached, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, attributes)
	return detached, os.NewSyscallError("fsmount", err)
}
