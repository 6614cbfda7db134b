// Package scale counts the store requests of hundreds of real nodes, on a simulated store, disk and clock.
package scale
