package applications

import (
	"testing"
	"time"

	"github.com/leasefs/leasefs/test/testfs"
)

// step is a script that runs in the shared directory, with a local source tree as $1.
type step struct{ name, script string }

// workflows lists the steps of each program. Each step runs on the next mount, and checks its own result.
var workflows = map[string][]step{
	"git": {
		{"clone", `git clone -q --no-local "$1" repository`},
		{"status", `cd repository; test -z "$(git status --porcelain)"`},
		{"commit", `cd repository; git checkout -qb topic; git mv http renamed; echo change >> net.go; git commit -qam change`},
		{"checkout", `cd repository; git checkout -q main; diff -r -x .git "$1" .; git merge -q topic; tail -1 net.go | grep -x change`},
		{"gc", `cd repository; git gc -q --prune=now`},
		{"fsck", `cd repository; git fsck --strict --full; test "$(git rev-list --count HEAD)" = 2; test -z "$(git status --porcelain)"`},
	},
	"rsync": {
		{"copy", `rsync -aHX --exclude .git "$1/" copy`},
		{"compare", `test -z "$(rsync -aHX --exclude .git --checksum --dry-run --itemize-changes "$1/" copy)"`},
		{"modify", `rm -r copy/http/httptest; echo change 1<> copy/net.go; touch copy/extra`},
		{"update", `rsync -aHX --exclude .git --delete --inplace --no-whole-file "$1/" copy`},
		{"diff", `diff -r -x .git "$1" copy`},
	},
	"tar": {
		{"create", `tar -cf archive.tar --format=posix --exclude .git -C "$1" .`},
		{"extract", `mkdir copy; tar -xpf archive.tar -C copy`},
		{"compare", `tar -df archive.tar -C copy`},
		{"archive", `tar -cSf - -C copy . | tar -df - -C "$1"`},
		{"remove", `rm -r copy archive.tar; test -z "$(ls -A)"`},
	},
	"go": {
		{"build", `go mod init example; printf 'package main\nimport "os"\nfunc main() { os.Stdout.WriteString("first") }\n' > main.go
			mkdir tmp; GOCACHE="$PWD/cache" GOTMPDIR="$PWD/tmp" go build -trimpath -buildvcs=false`},
		{"run", `test "$(./example)" = first; sed -i s/first/other/ main.go`},
		{"rebuild", `GOCACHE="$PWD/cache" GOTMPDIR="$PWD/tmp" go build -trimpath -buildvcs=false`},
		{"rerun", `test "$(./example)" = other`},
	},
}

// prepareSource returns a local git repository with the source of Go's net packages, a hard link and a symlink.
func prepareSource(t *testing.T) string {
	testfs.SkipWithoutPrograms(t, "git")
	t.Setenv("GIT_CONFIG_GLOBAL", t.TempDir()+"/gitconfig")
	source := t.TempDir()
	testfs.RunScript(t, source, `cp -r --no-preserve=mode "$(go env GOROOT)/src/net/." .; ln dial.go hardlink; ln -s dial.go symlink
		git config --global user.name test; git config --global user.email test@example.com
		git init -q -b main; git add .; git commit -qm initial`)
	return source
}

func TestWorkflows(t *testing.T) {
	source := prepareSource(t)
	suite := testfs.NewSuite(t, 3)
	for program, steps := range workflows {
		suite.RunOnAllMounts(program, func(t *testing.T, directories []string) {
			testfs.SkipWithoutPrograms(t, program)
			for index, step := range steps {
				start := time.Now()
				testfs.RunScript(t, directories[index%len(directories)], step.script, source)
				t.Logf("%s %s took %.3f s", program, step.name, time.Since(start).Seconds())
			}
		})
	}
}
