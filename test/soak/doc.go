// Package soak checks that memory and the store's size stay flat in a long run with faults, and reports
// latency beside the CPU time that the host took away. It runs only with -soak.duration.
package soak
