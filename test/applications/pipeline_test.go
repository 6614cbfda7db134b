package applications

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestVariantCalling(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "snakemake", "bwa", "samtools", "wgsim", "bcftools", "python3")
	// Seven mounts run one step each, one runs Snakemake, and the last is killed.
	const stepCount, schedulerIndex, victimIndex = 7, 7, 8
	snakefile := filepath.Join(harness.GetModuleRoot(t), "examples", "variant-calling", "Snakefile")
	runPipeline := func(directory string, stepDirectories []string) error {
		start := time.Now()
		_, err := testfs.TryScript(t.Context(), directory, `snakemake --snakefile "$1" --cores 4 --latency-wait 0 --config directories="$2"`,
			snakefile, strings.Join(stepDirectories, ","))
		t.Logf("pipeline in %s took %.3f s", directory, time.Since(start).Seconds())
		return err
	}
	reference := t.TempDir()
	require.NoError(t, runPipeline(reference, []string{reference}))
	variants := testfs.RunScript(t, reference, "bcftools view --no-header variants.vcf")
	require.Greater(t, strings.Count(variants, "\n"), 300, "the three samples have about 200 mutations each")

	suite := testfs.NewSuite(t, victimIndex+1)
	suite.RunOnAllMounts("equals a local run", func(t *testing.T, directories []string) {
		result := make(chan error, 1)
		go func() { result <- runPipeline(directories[schedulerIndex], directories[:stepCount]) }()
		if suite.Cluster != nil {
			// The victim reads the pipeline's files, so that it dies with locks on them.
			harness.WaitUntil(t, "the start of the read generation", func() bool {
				_, err := os.ReadFile(directories[victimIndex] + "/reads/sample1_1.fq")
				return err == nil || len(result) > 0
			})
			suite.Cluster.GetNode(victimIndex).Kill()
		}
		require.NoError(t, <-result)
		testfs.RunScript(t, directories[0], `diff -r -x .snakemake "$1" .`, reference)
	})
}
