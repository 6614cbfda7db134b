package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

func TestListThatWouldLoseItemsIsRefused(t *testing.T) {
	t.Parallel()
	for _, config := range []string{
		"endpoints: |\n  a:1\n  b:1\n", "endpoints: |\n  a:1,\n  b:1\n", "endpoints: >\n  a:1\n  b:1\n", "endpoints:\n  - a:1\n   - b:1\n",
		"options: |\n  nosuid\n  ro\n",
	} {
		runSettings(t, config, nil, "mount").RequireFailure(t, "expected items that commas separate")
	}
	runSettings(t, "", []string{"LEASEFS_ENDPOINTS=a:1\nb:1"}, "mount").RequireFailure(t, "expected items that commas separate")
	for _, config := range []string{"endpoints:\n  - a:1\n  - b:1\n", "endpoints: a:1, b:1\n", "endpoints: |\n  a:1,b:1\n", "endpoints: >\n  a:1,\n  b:1\n"} {
		require.Regexp(t, `a:1.*\s*.*b:1`, runSettings(t, config, nil, "mount").RequireSuccess(t))
	}
}

func TestListFlagWithSeveralLinesIsRefused(t *testing.T) {
	t.Parallel()
	endpoint := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}).GetState().Endpoints[0]
	harness.Run(t, "status", "--endpoints", endpoint+"\nno address").RequireFailure(t, "several lines")
	harness.Run(t, "status", "--endpoints", endpoint+"\n").RequireSuccess(t)
}
