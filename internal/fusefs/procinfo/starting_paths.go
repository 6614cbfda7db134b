package procinfo

import (
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// ListStartingPaths returns the paths in /proc through which a path of thread can enter the file system on device: its working
// directory, its root, its descriptors, and the mount points of device.
func (r *Reader) ListStartingPaths(thread uint32, device uint64) []string {
	root, paths := r.getThreadPath(thread, "root"), r.listReferences(thread)
	table, _ := r.readThreadFile(thread, "mountinfo")
	mounts, _ := mountinfo.GetMountsFromReader(strings.NewReader(table), func(mount *mountinfo.Info) (skips, stops bool) {
		return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) != device, false
	})
	for _, mount := range mounts {
		paths = append(paths, root+mount.Mountpoint)
	}
	return paths
}

// listReferences is ListStartingPaths without the mount points.
func (r *Reader) listReferences(thread uint32) []string {
	paths := []string{r.getThreadPath(thread, "cwd"), r.getThreadPath(thread, "root")}
	for _, descriptor := range r.ListDescriptors(thread) {
		paths = append(paths, r.GetDescriptorPath(thread, descriptor))
	}
	return paths
}
