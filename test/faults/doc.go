// Package faults tests the promises on real processes and mounts while nodes, replicas, the
// network and the disk fail. journal/details/test-coverage.md lists the faults and the flags.
package faults
