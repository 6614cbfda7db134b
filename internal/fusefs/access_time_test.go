package fusefs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/leasefs/leasefs/internal/atime"
)

func TestMountOptionsSelectTheAccessTimePolicy(t *testing.T) {
	for options, expected := range map[string]atime.Policy{
		"defaults": atime.AllInodes, "noatime": atime.NoInodes, "ro": atime.NoInodes, "nodiratime": atime.NonDirectories,
		"noatime,relatime": atime.AllInodes, "noatime,atime": atime.AllInodes, "nodiratime,diratime": atime.AllInodes, "noatime,diratime": atime.NoInodes,
	} {
		assert.Equal(t, expected, getAccessTimePolicy(strings.Split(options, ",")), options)
	}
}
