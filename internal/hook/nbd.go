package hook

// BeforeExportWrite is a pause point of the NBD server, between the admission of a write and its system call.
const BeforeExportWrite Name = "before-export-write"
