package fusefs

import (
	"flag"
	"testing"
)

// TestMain disables the log of opened files that go test keeps for its cache. Package os writes that log from the
// calling thread, and an isolated thread lacks the log's descriptor.
func TestMain(m *testing.M) {
	flag.Parse()
	if err := flag.Set("test.testlogfile", ""); err != nil {
		panic(err)
	}
	m.Run()
}
