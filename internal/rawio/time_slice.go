package rawio

import _ "unsafe" // for go:linkname

// RenewTimeSlice precedes the blocking system call of a goroutine that otherwise never enters the scheduler.
//
// The runtime takes the processor from such a goroutine every 10 ms, and its monitor thread then polls on a 20 µs
// timer. runtime.Gosched prevents that too, but wakes another thread. The runtime keeps goyield linkable; see go.dev/issue/67401.
//
//go:linkname RenewTimeSlice runtime.goyield
func RenewTimeSlice()
