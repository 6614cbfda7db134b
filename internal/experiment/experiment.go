// Package experiment has switches for a comparison of variants in journal/data-path.md.
package experiment

import (
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var switches atomic.Pointer[url.Values]

func init() {
	switches.Store(&url.Values{})
	if path := os.Getenv("LEASEFS_EXPERIMENT_FILE"); path != "" {
		go func() {
			for ; ; time.Sleep(300 * time.Millisecond) {
				content, _ := os.ReadFile(path)
				values, _ := url.ParseQuery(strings.TrimSpace(string(content)))
				switches.Store(&values)
			}
		}()
	}
}

// Get returns the value of a switch, or 0.
func Get(name string) int {
	value, _ := strconv.Atoi("0" + switches.Load().Get(name))
	return value
}
