// Package soak checks that memory and the store's size stay flat in a long run with faults, and that latency stays
// near that of a new volume. It runs only with -soak.duration.
package soak
