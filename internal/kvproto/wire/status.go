package wire

const (
	// NotReadyText precedes the reason in the error of a replica that waits for others before it takes part.
	NotReadyText = " is not ready: "
	// StorageVersionPrefix precedes the version of leasefs in the storage version of a Status response.
	StorageVersionPrefix = "leasefs-"
)
