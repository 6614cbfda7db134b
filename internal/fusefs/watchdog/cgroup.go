package watchdog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
)

// "systemctl kill", systemd-oomd and memory.oom.group kill all processes of a unit's cgroup at once. A write that fails after the death of
// both the node and its watchdog leaves no mark, so the watchdog of the shipped unit runs in a cgroup of its own.

const (
	cgroupMountPoint = "/sys/fs/cgroup"
	// cgroupName is shared by all watchdogs of a machine. It is no unit's name, so systemd disregards it.
	cgroupName = "leasefs-watchdog"
)

// serviceCgroupPattern matches the line of /proc/PID/cgroup for the unified hierarchy, or for that of systemd under cgroup v1.
var serviceCgroupPattern = regexp.MustCompile(`(?m)^(0:|\d+:name=systemd):.*/leasefs-mount@[^/\n]+\.service$`)

// leaveServiceCgroup does nothing unless membership, the content of /proc/PID/cgroup, names the shipped unit.
func leaveServiceCgroup(mountPoint, membership string, process int) (err error) {
	if !serviceCgroupPattern.MatchString(membership) {
		return nil
	}
	for _, hierarchy := range []string{mountPoint, mountPoint + "/unified", mountPoint + "/systemd"} {
		if _, statErr := os.Stat(filepath.Join(hierarchy, "cgroup.procs")); statErr != nil {
			continue
		} else if mkdirErr := os.Mkdir(filepath.Join(hierarchy, cgroupName), 0o755); mkdirErr != nil && !errors.Is(mkdirErr, fs.ErrExist) {
			err = errors.Join(err, mkdirErr)
		} else {
			err = errors.Join(err, os.WriteFile(filepath.Join(hierarchy, cgroupName, "cgroup.procs"), []byte(strconv.Itoa(process)), 0o644))
		}
	}
	return err
}
