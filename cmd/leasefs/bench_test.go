package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/bench"
)

func runBenchCommand(t *testing.T, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs(append([]string{"bench", "--config="}, arguments...))
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestBenchSweepWritesAReportThatMergePrints(t *testing.T) {
	output, err := runBenchCommand(t, "publish", t.TempDir(), "--rate=100,200", "--seed=5", "--warmup=0", "--duration=200ms", "--json")
	require.NoError(t, err)
	var report bench.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Len(t, report.Results, 2)
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(path, []byte(output), 0o644))
	table, err := runBenchCommand(t, "merge", path)
	require.NoError(t, err)
	require.Contains(t, table, "publish, seed 6, open loop at 200/s")
	require.Regexp(t, fmt.Sprintf(`\nread +%d `, report.Results[1].GetOperation(bench.OperationRead).Count), table)
}

func TestBenchFailsOnAWrongAnswer(t *testing.T) {
	incoherent := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(incoherent, "leasefs-bench-5"), 0o755))
	output, err := runBenchCommand(t, "stream", t.TempDir(), incoherent, "--seed=5", "--size=1MiB")
	require.ErrorContains(t, err, "1 wrong answers")
	require.Contains(t, output, "failure: ")
}

func TestBenchRejectsInvalidArguments(t *testing.T) {
	mount := t.TempDir()
	for expected, arguments := range map[string][]string{
		"no mount is given":       {"publish"},
		"--peers requires --seed": {"publish", mount, "--peers=127.0.0.1:0"},
		"--peer-index is 1":       {"publish", mount, "--peers=127.0.0.1:0", "--seed=1", "--peer-index=1"},
		"one initial --rate":      {"publish", mount, "--rate=1,2", "--search-p99=1s"},
		"rate is NaN":             {"publish", mount, "--rate=NaN"},
		"duration is 0s":          {"flock", mount, "--duration=0"},
		`sync is "always"`:        {"append", mount, "--sync=always"},
		"call size is 0":          {"stream", mount, "--call-size=0"},
		"no such file":            {"merge", filepath.Join(mount, "missing.json")},
	} {
		_, err := runBenchCommand(t, arguments...)
		require.ErrorContains(t, err, expected)
	}
}
