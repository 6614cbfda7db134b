package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetFinalName(t *testing.T) {
	for path, expected := range map[string]string{
		"file": "file", "./file": "file", "../file": "file", "/mnt/results/file": "file", "results//child/": "child",
		"/mnt/results/child/file": "", "results/.": "", "results/..": "", "/": "", "": "",
	} {
		require.Equal(t, expected, getFinalName([]byte(path), "results"), "path %q", path)
	}
}
