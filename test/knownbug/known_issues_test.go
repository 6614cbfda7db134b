package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKnownIssuesNameEachTestOfAKnownBug(t *testing.T) {
	t.Parallel()
	root := os.DirFS("../..")
	knownIssues, err := fs.ReadFile(root, "docs/known-issues.md")
	require.NoError(t, err)
	listedNames := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(knownIssues), -1)
	require.NotEmpty(t, listedNames)
	sources := readTestFunctions(t, root)
	for name, source := range sources {
		if strings.Contains(source, "knownbug.Expect") && name != t.Name() {
			assert.Contains(t, listedNames, name, "docs/known-issues.md has no known issue for this test")
		}
	}
	for _, name := range listedNames {
		assert.NotEmpty(t, sources[name], "docs/known-issues.md names %s, which does not exist", name)
	}
}

// readTestFunctions returns the source text of each test function by its name.
func readTestFunctions(t *testing.T, root fs.FS) map[string]string {
	t.Helper()
	functionPattern, sources := regexp.MustCompile(`(?ms)^func (Test\w+)\([^\n]*(?:}$|{$.*?^})`), map[string]string{}
	for _, directory := range []string{"cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(root, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			content, err := fs.ReadFile(root, path)
			for _, match := range functionPattern.FindAllStringSubmatch(string(content), -1) {
				sources[match[1]] += match[0]
			}
			return err
		}))
	}
	return sources
}
