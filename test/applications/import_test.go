package applications

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestImportScriptCopiesATreeFromTwoNodes(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "rsync")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	differences := testfs.RunScript(t, t.TempDir(), `
		mkdir -p source/sub source/empty
		for index in $(seq 510); do echo "$index" > "source/sub/file $index"; done
		echo data > "source/$(printf -- '-two\nlines')"
		ln "source/sub/file 1" source/hard; ln -s sub source/soft
		"$1" list source "$2/lists"
		"$1" copy source "$2/lists" "$2/data" 1 &
		"$1" copy source "$3/lists" "$3/data" 1
		wait $!
		"$1" finish source "$2/lists" "$2/data"
		rsync -aHni --checksum source/ "$3/data/"`,
		harness.GetModuleRoot(t)+"/packaging/examples/import-tree", cluster.GetMount(0), cluster.GetMount(1))
	require.Empty(t, differences)
}

func TestImportRefusesTheListsOfAFailedListing(t *testing.T) {
	t.Parallel()
	statuses := testfs.RunScript(t, t.TempDir(), `
		mkdir source bin && echo data > source/file
		printf '#!/bin/sh\n%s "$@"\nexit 130\n' "$(command -v find)" > bin/find && chmod +x bin/find
		PATH="$PWD/bin:$PATH" "$1" list source lists || echo list failed
		for step in copy finish; do
			if ! "$1" $step source lists data 2> error; then grep -o "list has not finished" error; fi
		done`,
		harness.GetModuleRoot(t)+"/packaging/examples/import-tree")
	require.Equal(t, "list failed\nlist has not finished\nlist has not finished\n", statuses)
}
