package vmpause

import (
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestGuestsAreDetectedWithoutAProcessorFlag(t *testing.T) {
	encodeFirmware := func(flags string) string {
		return "\x00\x18" + strings.Repeat("\x00", 0x11) + flags + "\x00\x00\x00\x00"
	}
	for _, testCase := range []struct {
		path, content string
		isGuest       bool
	}{
		{"proc/cpuinfo", "flags\t\t: fpu hypervisor lahf_lm\n", true},
		{"proc/cpuinfo", "flags\t\t: fpu lahf_lm\n", false},
		{"proc/cpuinfo", "Features\t: fp asimd\n", false},
		{"sys/class/dmi/id/sys_vendor", "QEMU\n", true},
		{"sys/class/dmi/id/sys_vendor", "GIGABYTE\n", false},
		{"sys/class/dmi/id/product_name", "KVM Virtual Machine\n", true},
		{"sys/firmware/devicetree/base/compatible", "linux,dummy-virt\x00", true},
		{"sys/firmware/devicetree/base/compatible", "raspberrypi,5-model-b\x00", false},
		{"sys/firmware/dmi/entries/0-0/raw", encodeFirmware("\x1c"), true},
		{"sys/firmware/dmi/entries/0-0/raw", encodeFirmware("\x0d"), false},
	} {
		assert.Equal(t, testCase.isGuest, isGuest(fstest.MapFS{testCase.path: {Data: []byte(testCase.content)}}), "%s has %q", testCase.path, testCase.content)
	}
}
