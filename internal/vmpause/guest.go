package vmpause

import (
	"io/fs"
	"regexp"
)

// guestSigns has a pattern for each file that can reveal a hypervisor. Only x86 has the processor flag. An ARM64 guest
// has either DMI tables or a device tree, whose machine is "linux,dummy-virt" for QEMU, Firecracker and Cloud Hypervisor.
var guestSigns = map[string]*regexp.Regexp{
	"proc/cpuinfo":        regexp.MustCompile(` hypervisor`),
	"sys/hypervisor/type": regexp.MustCompile(`.`),
	"sys/firmware/devicetree/base/hypervisor/compatible": regexp.MustCompile(`.`),
	"sys/firmware/devicetree/base/compatible":            regexp.MustCompile(`linux,dummy-virt`),
	"sys/class/dmi/id/sys_vendor":                        regexp.MustCompile(`QEMU|KVM|Xen|VMware|innotek|Parallels|Cloud Hypervisor|OpenStack|oVirt|KubeVirt`),
	"sys/class/dmi/id/product_name":                      regexp.MustCompile(`KVM|Virtual|VMware|OpenStack|Google Compute Engine|Alibaba Cloud ECS`),
}

// isGuest reports whether the machine whose file system is root runs under a hypervisor. The RTC of another machine
// reveals no pause, and can take milliseconds to read.
func isGuest(root fs.FS) bool {
	for path, pattern := range guestSigns {
		if content, _ := fs.ReadFile(root, path); pattern.Match(content) {
			return true
		}
	}
	// SMBIOS has a flag for any virtual machine in the second extension byte of the firmware's characteristics. Only root can read it.
	const lengthOffset, flagOffset, virtualMachineFlag = 1, 0x13, 1 << 4
	firmware, _ := fs.ReadFile(root, "sys/firmware/dmi/entries/0-0/raw")
	return len(firmware) > flagOffset && firmware[lengthOffset] > flagOffset && firmware[flagOffset]&virtualMachineFlag != 0
}
