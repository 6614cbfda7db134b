package workload

import (
	"os"
	"path/filepath"

	"github.com/leasefs/leasefs/test/history"
)

// The Durable workload writes files that nothing changes afterwards. The audit reads them all.

func prepareDurable(directory string, group int) error {
	return os.Mkdir(filepath.Join(directory, formatGroup(history.Durable, group)), 0o755)
}

func newDurableStep(c *client) func() {
	return func() {
		if !c.chooseOneIn(10) { // These files accumulate, so there are few of them.
			return
		}
		// The mount may have been replaced in the many seconds since this client's last call.
		c.closeAll()
		if c.hasFailed = c.openRoot() != nil; !c.hasFailed {
			c.recordNewFile(c.chooseGroup(), history.Write)
		}
	}
}

func auditDurable(c *client) {
	for _, group := range c.listGroups() {
		for _, entry := range c.recordList(operation{Object: group, Name: "."}).Entries {
			c.recordWholeRead(operation{Object: group, Name: entry.Name})
		}
	}
}
