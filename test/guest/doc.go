// Package guest holds the scripts that run tests on another kernel in QEMU, and the tests that need such a machine.
package guest
