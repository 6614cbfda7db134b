package completeness

import (
	"errors"
)

// ErrIncompleteFile fails the calls that would pass on a file that is marked with meta.LostWrites.
var ErrIncompleteFile = errors.New("the file is incomplete, because its writer has failed (write it again, or keep it with 'leasefs lost-writes accept PATH')")
