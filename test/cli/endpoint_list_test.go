package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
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
