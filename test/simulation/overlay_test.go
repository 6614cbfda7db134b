package simulation

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// instrumentedPackages and their subpackages get a pause point before every statement.
var instrumentedPackages = []string{"alloc", "chunkio", "kv", "lock", "membership", "quota", "vfs"}

// counterPattern matches the declaration of a process-wide counter.
var counterPattern = regexp.MustCompile(`(?m)^var (\w+) atomic\.Uint64$`)

// runtimeEdits each replace text that occurs once in a file of the standard library.
var runtimeEdits = []struct{ file, original, replacement string }{
	// Hash functions have the same keys in every process.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	// Map order and math/rand depend on the simulated time alone, so a lazy initialization that only
	// the first seed of a process performs does not change later draws.
	{"runtime/synctest.go", "type synctestBubble struct {", `func mixBits(x uint64) uint64 {
			x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
			x = (x ^ x>>27) * 0x94d049bb133111eb
			return x ^ x>>31
		}
		func drawInBubble() uint32 {
			b := getg().bubble
			if b == nil { return cheaprand() }
			b.drawCount++
			return uint32(mixBits(uint64(b.now) + b.drawCount*0x9e3779b97f4a7c15))
		}
		type synctestBubble struct { drawCount uint64`},
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 { if b := getg().bubble; b != nil { return mixBits(uint64(b.now)) }"},
	// The choice of a select and the order of simultaneous timers are a sequence for each bubble.
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "drawInBubble() % uint32(norder+1)"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = drawInBubble()"},
	// A select sorts its channels by creation, not by address. The sort is unstable, and decides which
	// case wins if two have the same channel.
	{"runtime/chan.go", "lock mutex\n}", "lock mutex; serial uintptr }\nvar lastChannelSerial atomic.Uintptr"},
	{"runtime/chan.go", "c.dataqsiz = uint(size)", "c.dataqsiz, c.serial = uint(size), lastChannelSerial.Add(1)"},
	{"runtime/select.go", "return uintptr(unsafe.Pointer(c))", "return c.serial"},
	// Neither preemption nor the fairness of a mutex depends on real time.
	{"runtime/proc.go", "const forcePreemptNS = 10 * 1000 * 1000", "const forcePreemptNS = 1 << 60"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "func internal_sync_nanotime() int64 { if b := getg().bubble; b != nil { return b.now }"},
	// A context cancels its children in the order of their creation, not in that of their addresses.
	{"context/context.go", "children map[canceler]struct{}", "lastChild uint64; children map[canceler]uint64"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]uint64)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.lastChild++; p.children[child] = p.lastChild"},
	{"context/context.go", "for child := range c.children {", `for len(c.children) > 0 {
		var child canceler
		for other, number := range c.children { if child == nil || number < c.children[child] { child = other } }
		delete(c.children, child)`},
	// Simulated time advances while a goroutine waits for a mutex whose holder is paused.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"var isIdleInSynctest = [len(waitReasonStrings)]bool{ waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
}

// writeOverlay returns the path of a file for go build -overlay. No source file is changed.
func writeOverlay(outputDirectory string) (string, error) {
	contents := map[string]string{}
	if err := editRuntime(contents); err != nil {
		return "", err
	}
	if err := instrumentPackages(contents); err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("%d.go", len(replacements)))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}

func editRuntime(contents map[string]string) error {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	for _, edit := range runtimeEdits {
		path := filepath.Join(strings.TrimSpace(string(root)), "src", edit.file)
		if contents[path] == "" {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			contents[path] = string(content)
		}
		if count := strings.Count(contents[path], edit.original); count != 1 {
			return fmt.Errorf("%s has %d occurrences of %q; update runtimeEdits for this Go version", path, count, edit.original)
		}
		contents[path] = strings.Replace(contents[path], edit.original, edit.replacement, 1)
	}
	return nil
}

func instrumentPackages(contents map[string]string) error {
	root, err := filepath.Abs("../../internal")
	if err != nil {
		return err
	}
	statementCount := 0
	for _, name := range instrumentedPackages {
		err := filepath.WalkDir(filepath.Join(root, name), func(path string, _ os.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
				contents[path], err = instrumentFile(path, &statementCount)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// instrumentFile keeps every statement on its line.
func instrumentFile(path string, statementCount *int) (string, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err != nil {
		return "", err
	}
	statements := listStatements(file)
	if len(statements) == 0 {
		return string(source), nil
	}
	offset := files.Position(file.Name.End()).Offset
	output := fmt.Appendf(nil, `%s; import simulatedstatement "github.com/leasefs/leasefs/test/simulation/statement"`, source[:offset])
	for _, start := range statements {
		position := files.Position(start)
		location := fmt.Sprintf("%s/%s:%d", file.Name.Name, filepath.Base(path), position.Line)
		output = fmt.Appendf(output, "%ssimulatedstatement.Enter(%d, %q); ", source[offset:position.Offset], *statementCount, location)
		offset = position.Offset
		*statementCount++
	}
	output = append(output, source[offset:]...)
	for _, match := range counterPattern.FindAllSubmatch(source, -1) {
		output = fmt.Appendf(output, "func init() { simulatedstatement.Counters = append(simulatedstatement.Counters, &%s) }\n", match[1])
	}
	return string(output), nil
}

func listStatements(file *ast.File) (starts []token.Pos) {
	for node := range ast.Preorder(file) {
		var body []ast.Stmt
		switch typed := node.(type) {
		case *ast.BlockStmt:
			body = typed.List
		case *ast.CaseClause:
			body = typed.Body
		case *ast.CommClause:
			body = typed.Body
		}
		for _, statement := range body {
			switch statement.(type) {
			case *ast.CaseClause, *ast.CommClause:
			default:
				starts = append(starts, statement.Pos())
			}
		}
	}
	slices.Sort(starts)
	return starts
}
