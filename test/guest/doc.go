// Package guest holds the scripts that run tests on another kernel in QEMU, and the test of an unsupported kernel.
package guest
