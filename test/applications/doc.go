// Package applications runs unmodified programs with their steps spread over several mounts.
// A test is skipped if its programs are not installed.
package applications
