package fence

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// inspectCapabilities let a process open the descriptors of every process in its user namespace.
const inspectCapabilities = 1<<unix.CAP_SYS_PTRACE | 1<<unix.CAP_DAC_OVERRIDE

// processIdentity holds the attributes that decide whether one process can open the descriptors of
// another through /proc. See "Ptrace access mode checking" in ptrace(2).
type processIdentity struct {
	Hostname      string `json:"hostname"`
	BootID        string `json:"boot_id"`
	PIDNamespace  string `json:"pid_namespace"`
	UserNamespace string `json:"user_namespace"`
	PID           int    `json:"pid"`
	UID           int    `json:"uid"`
	GID           int    `json:"gid"`
	Capabilities  uint64 `json:"capabilities"`
	Dumpable      bool   `json:"dumpable"`
}

func identifyProcess() (processIdentity, error) {
	hostname, hostnameErr := os.Hostname()
	bootID, bootErr := readBootID()
	pidNamespace, pidNamespaceErr := os.Readlink("/proc/self/ns/pid")
	userNamespace, userNamespaceErr := os.Readlink("/proc/self/ns/user")
	visiblePID, pidErr := os.Readlink("/proc/self")
	dumpable, dumpableErr := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0)
	var capabilities [2]unix.CapUserData
	capabilitiesErr := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
	if err := errors.Join(hostnameErr, bootErr, pidNamespaceErr, userNamespaceErr, pidErr, dumpableErr, capabilitiesErr); err != nil {
		return processIdentity{}, err
	}
	if visiblePID != strconv.Itoa(os.Getpid()) {
		return processIdentity{}, fmt.Errorf("/proc belongs to another PID namespace: it shows pid %d as %s", os.Getpid(), visiblePID)
	}
	return processIdentity{
		Hostname:      hostname,
		BootID:        bootID,
		PIDNamespace:  pidNamespace,
		UserNamespace: userNamespace,
		PID:           os.Getpid(),
		UID:           os.Geteuid(),
		GID:           os.Getegid(),
		Capabilities:  uint64(capabilities[1].Effective)<<32 | uint64(capabilities[0].Effective),
		Dumpable:      dumpable == 1,
	}, nil
}

func (p processIdentity) sharesPIDNamespace(other processIdentity) bool {
	return p.BootID == other.BootID && p.PIDNamespace == other.PIDNamespace
}

// checkAccessTo returns nil if p can open the descriptors of victim.
func (p processIdentity) checkAccessTo(victim processIdentity) error {
	var reason string
	switch {
	case !p.sharesPIDNamespace(victim):
		reason = "they are in different PID namespaces"
	case p.UserNamespace != victim.UserNamespace:
		reason = "they are in different user namespaces"
	case p.PID == victim.PID, p.Capabilities&inspectCapabilities == inspectCapabilities:
		return nil
	case p.UID != victim.UID || p.GID != victim.GID:
		reason = fmt.Sprintf("they run as %d:%d and %d:%d", p.UID, p.GID, victim.UID, victim.GID)
	case victim.Capabilities&^p.Capabilities != 0 || !victim.Dumpable:
		reason = "the latter has more privileges"
	default:
		return nil
	}
	return fmt.Errorf("pid %d cannot apply the file fence to pid %d: %s", p.PID, victim.PID, reason)
}

// diskFileIdentity distinguishes a disk file from its copies, which hold the same volume UUID.
type diskFileIdentity struct {
	// Device is meaningful only within one boot.
	Device uint64 `json:"device"`
	Inode  uint64 `json:"inode"`
	// BirthTime is in nanoseconds since the epoch, or 0 if the file system does not record it.
	BirthTime int64 `json:"birth_time"`
}

func identifyDiskFile(device *disk.Device) (diskFileIdentity, error) {
	var status unix.Statx_t
	if err := unix.Statx(device.Descriptor(), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return diskFileIdentity{}, fmt.Errorf("statx disk %q: %w", device.Path(), err)
	}
	return diskFileIdentity{
		Device:    unix.Mkdev(status.Dev_major, status.Dev_minor),
		Inode:     status.Ino,
		BirthTime: status.Btime.Sec*1e9 + int64(status.Btime.Nsec),
	}, nil
}

func (f diskFileIdentity) matches(other diskFileIdentity, isSameBoot bool) bool {
	if isSameBoot {
		return f == other
	}
	return f.Inode == other.Inode && f.BirthTime == other.BirthTime && f.BirthTime != 0
}
