package fence

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// From <linux/pr.h>, <linux/nvme_ioctl.h> and <scsi/sg.h>, with the ioctl encoding of amd64 and arm64.
const (
	ioctlRegister     = 0x401870c8
	ioctlReserve      = 0x401070c9
	ioctlPreemptAbort = 0x401870cc
	ioctlSCSIReset    = 0x2284

	ioctlNVMeNamespaceID = 0x4e40

	flagIgnoreKey                = 1
	writeExclusiveAllRegistrants = 5
	resetDeviceWithoutEscalation = 0x101

	statusCheckCondition = 0x2
	// On older kernels a conflict is the raw SCSI status byte or NVMe status field.
	statusConflict     = 0x18
	statusConflictMask = 0xff
	nvmeConflict       = 0x83
	nvmeStatusMask     = 0x7ff
)

// ioctlAttemptCount covers queued unit attentions. Each reset or preemption makes a SCSI disk fail one
// command of every host with CHECK CONDITION, and the kernel does not retry a reservation command.
const ioctlAttemptCount = 32

var errReservationConflict = errors.New("reservation conflict")

type registrationArgument struct {
	oldKey, newKey uint64
	flags, _       uint32
}

type reservationArgument struct {
	key                uint64
	reservationType, _ uint32
}

type preemptArgument struct {
	ownKey, victimKey  uint64
	reservationType, _ uint32
}

// registerKey registers key for this host in place of any previous key.
func registerKey(device *disk.Device, key uint64) error {
	argument := registrationArgument{newKey: key, flags: flagIgnoreKey}
	err := callIoctl(device, "register a reservation key", ioctlRegister, &argument)
	if errors.Is(err, errReservationConflict) {
		// NVMe has a separate action for a host that is already registered. Any non-zero oldKey selects it.
		argument.oldKey = key
		err = callIoctl(device, "replace the reservation key", ioctlRegister, &argument)
	}
	return err
}

// acquireReservation creates the reservation if necessary. It fails unless key is registered.
func acquireReservation(device *disk.Device, key uint64) error {
	err := callIoctl(device, "acquire the reservation", ioctlReserve,
		&reservationArgument{key: key, reservationType: writeExclusiveAllRegistrants})
	if !errors.Is(err, errReservationConflict) || !isNVMe(device) {
		return err
	}
	// Linux's NVMe target lets only one registrant acquire an all-registrants reservation. If key is
	// still registered, the conflict proves that a reservation exists, and every type of it excludes
	// unregistered hosts.
	return callIoctl(device, "confirm the reservation key", ioctlRegister, &registrationArgument{oldKey: key, newKey: key})
}

func isNVMe(device *disk.Device) bool {
	_, err := unix.IoctlRetInt(device.Descriptor(), ioctlNVMeNamespaceID)
	return err == nil
}

func preemptKey(device *disk.Device, ownKey, victimKey uint64) error {
	return callIoctl(device, "preempt a reservation key", ioctlPreemptAbort,
		&preemptArgument{ownKey: ownKey, victimKey: victimKey, reservationType: writeExclusiveAllRegistrants})
}

// resetLogicalUnit returns when every command that a SCSI disk had accepted has ended. The other
// hosts retry theirs, and reservations persist. It does nothing on NVMe, which has no such request.
func resetLogicalUnit(device *disk.Device) error {
	if isNVMe(device) {
		return nil
	}
	operation := int32(resetDeviceWithoutEscalation)
	// LIO's iSCSI target deadlocks on a reset that aborts commands of the requesting host.
	return device.RunQuiesced(func() error { return callIoctl(device, "reset the logical unit", ioctlSCSIReset, &operation) })
}

func callIoctl[Argument registrationArgument | reservationArgument | preemptArgument | int32](
	device *disk.Device, description string, request uintptr, argument *Argument,
) error {
	var status uintptr
	var errno unix.Errno
	for range ioctlAttemptCount {
		status, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(device.Descriptor()), request, uintptr(unsafe.Pointer(argument)))
		if status != statusCheckCondition {
			break
		}
	}
	var err error
	switch {
	case errno == unix.EOPNOTSUPP, errno == unix.EINVAL && request == ioctlRegister: // NVMe: invalid opcode.
		err = fmt.Errorf("the device has no persistent reservations; use a fence agent: %w", errno)
	case errno == unix.EPERM, errno == unix.EACCES:
		err = fmt.Errorf("the reservation fence needs CAP_SYS_ADMIN and CAP_SYS_RAWIO: %w", errno)
	case errno != 0:
		err = errno
	case status&statusConflictMask == statusConflict, status&nvmeStatusMask == nvmeConflict:
		err = errReservationConflict
	case status == statusCheckCondition:
		err = errors.New("the device rejected the command; it may not support persistent reservations (see dmesg)")
	case status != 0:
		err = fmt.Errorf("device status %#x", status)
	default:
		return nil
	}
	return fmt.Errorf("%s on disk %q: %w", description, device.Path(), err)
}
