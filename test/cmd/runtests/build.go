package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

type testPackage struct {
	// name is the import path within the module.
	name      string
	directory string
	// usesHarness means that its tests can start daemons.
	usesHarness bool
	binary      string
}

// runProgram returns the standard output of a program that succeeds in directory.
func runProgram(ctx context.Context, directory, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Stderr = directory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w\n%s", program, arguments[0], err, output)
	}
	return output, nil
}

// listPackages returns the module's directory, and the packages that match patterns and have tests.
func listPackages(ctx context.Context, patterns []string) (root string, packages []*testPackage, err error) {
	output, err := runProgram(ctx, "", "go", append([]string{"list", "-test", "-json=Name,ImportPath,Dir,Deps,Module"}, patterns...)...)
	if err != nil {
		return "", nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var entry struct {
			Name, ImportPath, Dir string
			Deps                  []string
			Module                struct{ Path, Dir string }
		}
		if err := decoder.Decode(&entry); err != nil {
			return "", nil, fmt.Errorf("decode the output of go list: %w", err)
		}
		if importPath, isTest := strings.CutSuffix(entry.ImportPath, ".test"); isTest && entry.Name == "main" {
			root = entry.Module.Dir
			packages = append(packages, &testPackage{
				name:      strings.TrimPrefix(importPath, entry.Module.Path+"/"),
				directory: entry.Dir,
				// A dependency that is compiled again for a test has that test's name as a suffix.
				usesHarness: slices.ContainsFunc(entry.Deps, func(dependency string) bool {
					return strings.HasPrefix(dependency, entry.Module.Path+"/test/harness")
				}),
			})
		}
	}
	if len(packages) == 0 {
		return "", nil, fmt.Errorf("no package in %q has tests", patterns)
	}
	return root, packages, nil
}

// buildBinaries sets the binary of each package, and returns the environment variables that name the other programs.
func buildBinaries(ctx context.Context, root, directory string, packages []*testPackage, usesRace bool) ([]string, error) {
	raceFlag := fmt.Sprint("-race=", usesRace)
	// One run of "go test -c" cannot build two packages with the same base name.
	var batches [][]string
	baseNameCounts := map[string]int{}
	for _, p := range packages {
		index := baseNameCounts[path.Base(p.name)]
		baseNameCounts[path.Base(p.name)]++
		if index == len(batches) {
			batches = append(batches, []string{"test", "-c", raceFlag, "-vet=off", "-ldflags=-s -w", "-o", filepath.Join(directory, strconv.Itoa(index)) + "/"})
		}
		batches[index] = append(batches[index], "./"+p.name)
		p.binary = filepath.Join(directory, strconv.Itoa(index), path.Base(p.name)+".test")
	}
	var environment []string
	if slices.ContainsFunc(packages, func(p *testPackage) bool { return p.usesHarness }) {
		batches = append(batches,
			[]string{"build", raceFlag, "-tags=testhooks", "-buildvcs=false", "-o", directory, "./cmd/leasefs"},
			[]string{"build", "-buildvcs=false", "-o", directory, "./test/history/cmd/history"})
		environment = []string{"LEASEFS_TEST_BINARY=" + directory + "/leasefs", "LEASEFS_TEST_HISTORY_BINARY=" + directory + "/history"}
	}
	for _, arguments := range batches {
		if _, err := runProgram(ctx, root, "go", arguments...); err != nil {
			return nil, err
		}
	}
	return environment, nil
}
