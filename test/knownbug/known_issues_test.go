package knownbug

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	rowPattern      = regexp.MustCompile(`(?m)^\| ([A-Z]\d+) \|.*`)
	testNamePattern = regexp.MustCompile(`\bTest[A-Z]\w+`)
)

func TestKnownIssuesNameEachTestOfAKnownBug(t *testing.T) {
	for _, mismatch := range listMismatches(t, os.DirFS("../..")) {
		t.Error(mismatch)
	}
}

func TestReadmeHasALineForEachKnownIssue(t *testing.T) {
	listIDs := func(path string, pattern *regexp.Regexp) (ids []string) {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range pattern.FindAllStringSubmatch(string(page), -1) {
			ids = append(ids, match[1])
		}
		return ids
	}
	assert.ElementsMatch(t, listIDs("../../docs/known-issues.md", rowPattern), listIDs("../../README.md", regexp.MustCompile(`(?m)^- ([A-Z]\d+): `)))
}

func TestMismatchesWithKnownIssuesAreFound(t *testing.T) {
	assert.ElementsMatch(t, []string{
		"docs/known-issues.md names TestRemoved, which does not exist",
		"test/a_test.go:4:20: docs/known-issues.md has no row E2 that names one of [TestUnlisted]",
		"test/a_test.go:6:21: docs/known-issues.md has no row E3 that names one of [TestListed]",
	}, listMismatches(t, fstest.MapFS{
		"docs/known-issues.md": {Data: []byte("| E1 | `TestListed` |\n| E2 | `TestRemoved` |\n")},
		"test/a_test.go": {Data: []byte(`package a
func TestListed() { checkListed(); checkClosed() }
func TestUnlisted() { checkOther() }
func checkOther() {knownbug.ExpectViolation(t, "E2", "x", nil) }
func checkListed() {knownbug.ExpectViolation(t, "E1", "x", nil) }
func checkClosed() {knownbug.ExpectViolation(t, "E3", "x", nil) }`)},
	}))
}

// declaration identifies the top-level functions, methods and variables of one name.
type declaration struct{ directory, name string }

// call is a call of this package. Its issueID is empty if the function takes none.
type call struct {
	position token.Position
	caller   declaration
	issueID  string
}

// sourceIndex holds the declarations that mention each name, and the calls of this package.
type sourceIndex struct {
	users map[declaration][]declaration
	calls []call
	tests []string
}

// listMismatches compares the known issues with the Go files under root.
func listMismatches(t *testing.T, root fs.FS) (mismatches []string) {
	page, err := fs.ReadFile(root, "docs/known-issues.md")
	require.NoError(t, err)
	testsByIssue := map[string][]string{"": testNamePattern.FindAllString(string(page), -1)}
	for _, row := range rowPattern.FindAllStringSubmatch(string(page), -1) {
		testsByIssue[row[1]] = testNamePattern.FindAllString(row[0], -1)
	}
	index := indexSources(t, root)
	for _, name := range testsByIssue[""] {
		if !slices.Contains(index.tests, name) {
			mismatches = append(mismatches, fmt.Sprintf("docs/known-issues.md names %s, which does not exist", name))
		}
	}
	for _, c := range index.calls {
		tests := index.listTestsThatReach(c.caller)
		if !slices.ContainsFunc(tests, func(name string) bool { return slices.Contains(testsByIssue[c.issueID], name) }) {
			mismatches = append(mismatches, fmt.Sprintf("%s: docs/known-issues.md has no row %s that names one of %v", c.position, c.issueID, tests))
		}
	}
	return mismatches
}

func indexSources(t *testing.T, root fs.FS) *sourceIndex {
	index, files := &sourceIndex{users: map[declaration][]declaration{}}, token.NewFileSet()
	require.NoError(t, fs.WalkDir(root, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, ".go") {
			return err
		}
		content, err := fs.ReadFile(root, filePath)
		require.NoError(t, err)
		file, err := parser.ParseFile(files, filePath, content, parser.SkipObjectResolution)
		require.NoError(t, err)
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.FuncDecl:
				index.addDeclaration(files, declaration{path.Dir(filePath), node.Name.Name}, node)
			case *ast.ValueSpec:
				index.addDeclaration(files, declaration{path.Dir(filePath), node.Names[0].Name}, node)
			default:
				return true
			}
			return false
		})
		return nil
	}))
	return index
}

func (s *sourceIndex) addDeclaration(files *token.FileSet, d declaration, root ast.Node) {
	if strings.HasPrefix(d.name, "Test") {
		s.tests = append(s.tests, d.name)
	}
	for node := range ast.Preorder(root) {
		switch node := node.(type) {
		case *ast.Ident:
			used := declaration{d.directory, node.Name}
			s.users[used] = append(s.users[used], d)
		case *ast.CallExpr:
			if selector, ok := node.Fun.(*ast.SelectorExpr); ok && fmt.Sprint(selector.X) == "knownbug" {
				c := call{position: files.Position(node.Pos()), caller: d}
				if literal, ok := node.Args[1].(*ast.BasicLit); ok {
					c.issueID = strings.Trim(literal.Value, "\"`")
				}
				s.calls = append(s.calls, c)
			}
		}
	}
}

// listTestsThatReach returns the tests of start's package that mention it, directly or through other declarations.
func (s *sourceIndex) listTestsThatReach(start declaration) []string {
	isReached := map[string]bool{start.name: true}
	for queue := []declaration{start}; len(queue) > 0; queue = queue[1:] {
		for _, user := range s.users[queue[0]] {
			if !isReached[user.name] {
				isReached[user.name], queue = true, append(queue, user)
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isReached)), func(name string) bool { return !strings.HasPrefix(name, "Test") })
}
