package history

// These are values of Operation.Name for a transfer through io_uring.
const (
	RingMethod = "io_uring"
	// RefusedRingMethod is an append that was repeated with write(2) after EOPNOTSUPP.
	RefusedRingMethod = "io_uring, then write"
)
