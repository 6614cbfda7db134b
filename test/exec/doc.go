// Package exec tests 'leasefs exec' on real mounts: each call through its library must have the result of the system call.
package exec
