package exec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestCommandPassesArgumentsAndStatus(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "cc")
	directory, noCompiler := harness.CreateDirectory(t), []string{"CC=/absent/cc"}
	harness.RunWithEnv(t, noCompiler, "exec", "--library-dir", directory, "true").RequireFailure(t, "needs a C compiler")
	harness.Run(t, "exec", "--library-dir", directory, "/absent/program").RequireFailure(t, "/absent/program")
	harness.Run(t, "exec", "--library-dir", directory+"/a b", "true").RequireFailure(t, "LD_PRELOAD")
	harness.RunWithEnv(t, []string{"CC=cc -Wall -Wextra -Werror"}, "exec", "--library-dir", directory, "true").RequireSuccess(t)

	result := harness.RunWithEnv(t, append(noCompiler, "LD_PRELOAD=libm.so.6"), "exec", "--library-dir", directory, "sh", "-c", `echo "$1 $LD_PRELOAD"; exit 7`, "sh", "--help")
	require.Equal(t, 7, result.ExitCode, result.Stderr)
	require.Regexp(t, `^--help libm\.so\.6:`+directory+`/libleasefs-\S+\.so\n$`, result.Stdout)
}

func TestCommandIgnoresAConfigurationThatOnlyRootCanRead(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "cc", "setpriv")
	testfs.RunScript(t, harness.CreateDirectory(t), `
		cp "$1" leasefs; install -m 600 /dev/null private.yaml; install -d -o 65534 cache
		LEASEFS_CONFIG=private.yaml XDG_CACHE_HOME=$PWD/cache TMPDIR=$PWD/cache setpriv --reuid=65534 --regid=65534 --clear-groups ./leasefs exec true
		ls cache/leasefs/*.so`, harness.GetBinary(t))
}

func TestExecStartsScriptsAndSanitizedPrograms(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "gcc")
	directory := harness.CreateDirectory(t)
	testfs.RunScript(t, directory, `echo 'echo "$1"' > script; chmod +x script; echo 'int main(void) { return 0; }' | gcc -fsanitize=address -o sanitized -x c -`)
	require.Equal(t, "argument\n", harness.Run(t, "exec", "--library-dir", directory, directory+"/script", "argument").Stdout)
	harness.Run(t, "exec", "--library-dir", directory, directory+"/sanitized").RequireSuccess(t)
}
