// Package rbd inspects and removes the block devices of the kernel's Ceph RBD driver.
//
// An administrator maps an image once on each host. That is the base mapping. The fence derives further mappings from it, which
// the kernel's own record of their options identifies, so that one is found again after the crash of its process.
package rbd

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	busDirectory = "/sys/bus/rbd"
	// firstMarker plus the index of the base is the lock_timeout of a derived mapping. That option has no effect without exclusive-lock.
	firstMarker = 1_700_000
	// exclusiveLockFeature is RBD_FEATURE_EXCLUSIVE_LOCK.
	exclusiveLockFeature = 1 << 2
)

var (
	markerPattern        = regexp.MustCompile(`[ ,]lock_timeout=(17\d{5})[ ,]`)
	messengerModePattern = regexp.MustCompile(`[ ,](ms_mode=[a-z-]+)[ ,]`)
)

// Mapping is the device /dev/rbdN, by its index N. The kernel reuses an index unless the device is open.
type Mapping int

// Image identifies an image under any name.
type Image struct {
	ClusterID string `json:"cluster_id"`
	PoolID    string `json:"pool_id"`
	ID        string `json:"id"`
}

// FindMapping reports whether the block device at path is a whole image.
func FindMapping(path string) (_ Mapping, isFound bool) {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFBLK {
		return 0, false
	}
	target, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Rdev), unix.Minor(status.Rdev)))
	suffix, isRBD := strings.CutPrefix(filepath.Base(target), "rbd")
	index, err := strconv.Atoi(suffix)
	return Mapping(index), isRBD && err == nil
}

// ResolveBase returns the device node of the base mapping if path leads to any mapping, and otherwise path.
// udev points /dev/rbd/POOL/IMAGE at the latest one.
func ResolveBase(path string) (string, error) {
	target, _ := filepath.EvalSymlinks(path)
	mapping, isFound := FindMapping(target)
	if !isFound {
		return path, nil
	}
	base, isDerived := mapping.GetBase()
	if !isDerived {
		return target, nil
	} else if _, isBaseDerived := base.GetBase(); isBaseDerived || base.GetImage() != mapping.GetImage() {
		return "", fmt.Errorf("%s remains from an earlier node: unmap it, and map the image again", mapping.GetPath())
	}
	return base.GetPath(), nil
}

func (m Mapping) readAttribute(name string) string {
	value, _ := os.ReadFile(fmt.Sprintf("%s/devices/%d/%s", busDirectory, m, name))
	return strings.TrimSpace(string(value))
}

// GetPath returns the device node.
func (m Mapping) GetPath() string { return fmt.Sprint("/dev/rbd", int(m)) }

// GetImage returns the zero value if the mapping is gone.
func (m Mapping) GetImage() Image {
	return Image{m.readAttribute("cluster_fsid"), m.readAttribute("pool_id"), m.readAttribute("image_id")}
}

// GetNames returns the names that the image had when it was mapped. namespace can be empty.
func (m Mapping) GetNames() (pool, namespace, image string) {
	return m.readAttribute("pool"), m.readAttribute("pool_ns"), m.readAttribute("name")
}

// GetClientAddress returns IP:0/NONCE, by which the cluster knows the mapping's client.
func (m Mapping) GetClientAddress() string { return m.readAttribute("client_addr") }

// MayHaveExclusiveLock reports whether the image has that feature, or its features are unknown.
func (m Mapping) MayHaveExclusiveLock() bool {
	features, err := strconv.ParseUint(m.readAttribute("features"), 0, 64)
	return err != nil || features&exclusiveLockFeature != 0
}

// ListDerivingOptions returns the map options that make a mapping a derived one of m, with the same encryption.
func (m Mapping) ListDerivingOptions() []string {
	options := []string{fmt.Sprint("lock_timeout=", firstMarker+int(m))}
	if match := messengerModePattern.FindStringSubmatch(m.readAttribute("config_info")); match != nil {
		options = append(options, match[1])
	}
	return options
}

// GetBase needs CAP_SYS_ADMIN.
func (m Mapping) GetBase() (_ Mapping, isDerived bool) {
	match := markerPattern.FindStringSubmatch(m.readAttribute("config_info"))
	if match == nil {
		return 0, false
	}
	marker, _ := strconv.Atoi(match[1])
	return Mapping(marker - firstMarker), true
}

// UnmapDerived removes the derived mappings of m that are not open.
func (m Mapping) UnmapDerived() {
	entries, _ := os.ReadDir(busDirectory + "/devices")
	for _, entry := range entries {
		index, _ := strconv.Atoi(entry.Name())
		if base, isDerived := Mapping(index).GetBase(); isDerived && base == m {
			Mapping(index).unmap()
		}
	}
}

func (m Mapping) unmap() {
	// Only the first file exists under the default of the module's parameter single_major. A failure leaves the mapping to a later call.
	for _, name := range []string{"remove_single_major", "remove"} {
		if file, err := os.OpenFile(filepath.Join(busDirectory, name), os.O_WRONLY, 0); err == nil {
			_, _ = file.WriteString(strconv.Itoa(int(m)))
			_ = file.Close()
			return
		}
	}
}
