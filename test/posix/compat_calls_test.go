package posix

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// compatWriterSource writes "AB" to descriptor 3 at offset 1, with the pwritev2 flags FLAGS. Its exit code is the errno.
const compatWriterSource = `
.globl _start
_start:	mov $379, %eax; mov $3, %ebx; mov $vector, %ecx; mov $2, %edx; mov $1, %esi; mov $0, %edi; mov $FLAGS, %ebp; int $0x80
	mov $0, %ebx; neg %eax; cmovns %eax, %ebx; mov $1, %eax; int $0x80
vector:	.long data, 1, data + 1, 1
data:	.ascii "AB"
`

func TestAppendFlagsOfA32BitProgram(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "gcc")
	suite := testfs.NewSuite(t, 2)
	for name, testCase := range map[string]struct {
		openFlags            int
		writeFlags, expected string
	}{"RWF_APPEND": {0, "0x10", "123remoteAB"}, "RWF_NOAPPEND": {unix.O_APPEND, "0x20", "1ABremote"}} {
		suite.Run(name, func(t *testing.T, a, b string) {
			if testCase.openFlags == unix.O_APPEND {
				skipWithoutWriteFlags(t, unix.RWF_NOAPPEND)
			}
			program := filepath.Join(t.TempDir(), "writer")
			compiler := exec.CommandContext(t.Context(), "gcc", "-m32", "-static", "-nostdlib", "-DFLAGS="+testCase.writeFlags, "-x", "assembler-with-cpp", "-o", program, "-")
			compiler.Stdin = strings.NewReader(compatWriterSource)
			if output, err := compiler.CombinedOutput(); err != nil {
				t.Skipf("cannot build a program for i386: %s", output)
			}
			testfs.WriteFile(t, a+"/f", "123")
			writer := exec.CommandContext(t.Context(), program)
			writer.ExtraFiles = []*os.File{testfs.OpenFile(t, a+"/f", unix.O_WRONLY|testCase.openFlags)}
			testfs.Append(t, b+"/f", "remote")
			err := writer.Run()
			if writer.ProcessState == nil {
				t.Skipf("the kernel lacks i386 emulation: %v", err)
			}
			require.NoError(t, err)
			testfs.RequireContent(t, b+"/f", testCase.expected)
		})
	}
}
