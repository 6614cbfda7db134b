package posix

import (
	"testing"

	"github.com/leasefs/leasefs/test/testfs"
)

// The node watches a thread in /proc after the reply to its truncation. On Linux 6.12, an execve blocks that read from
// before it frees its memory until the node has answered the FLUSH of each close-on-exec descriptor.
func TestExecveDirectlyAfterATruncation(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "perl")
	testfs.NewSuite(t, 2).Run("close-on-exec", func(t *testing.T, a, b string) {
		testfs.RunScript(t, a, `for size in 16 32 64 128 256; do
			perl -e '$memory = "x" x ($ARGV[0] << 20); open(F, ">>f") and truncate(F, $ARGV[0]) and exec "/bin/true"; die' $size || exit
		done`)
		testfs.RequireContent(t, b+"/f", make([]byte, 256))
	})
}
