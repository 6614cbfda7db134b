package knownissues

import (
	"errors"
	"testing"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
)

func TestListFlagWithSeveralLinesIsRefused(t *testing.T) {
	t.Parallel()
	endpoint := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}).GetState().Endpoints[0]
	var violation error
	if harness.Run(t, "status", "--endpoints", endpoint+"\nno address").ExitCode == 0 {
		violation = errors.New("the second line is ignored")
	}
	knownbug.ExpectViolation(t, "E321", "is ignored", violation)
}
