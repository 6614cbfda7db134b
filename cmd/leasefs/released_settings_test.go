package main

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An upgrade must not silently refuse a configuration, so the changelog names each setting that it retires.
func TestSettingsOfReleasedVersionsAreAcceptedOrRetired(t *testing.T) {
	retiredNames := []string{"apply-backlog", "follower-reads", "secret-file"}
	released, err := os.ReadFile("testdata/settings-0.5.0.txt")
	require.NoError(t, err)
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	laterChanges, _, _ := strings.Cut(string(changelog), "\n## 0.5.0")
	knownNames := map[string]bool{}
	collectFlagNames(newRootCommand(), knownNames)
	for name := range strings.FieldsSeq(string(released)) {
		if !slices.Contains(retiredNames, name) {
			require.True(t, knownNames[name], "no command has the setting %q", name)
			continue
		}
		_, err := parseSettings(t, name+": true")
		require.ErrorContains(t, err, `unknown key "`+name+`"`)
		require.True(t, strings.Contains(laterChanges, name), "the changelog does not name the retired setting %q", name)
	}
}
