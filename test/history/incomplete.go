package history

// CheckReadable is the audit's read of a whole file, which it accepts if that fails. It records no content.
const CheckReadable Action = "check_readable"
