package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

const (
	costsPath   = "test/cmd/runtests/costs.txt"
	costsHeader = "# Package, test, seconds and average cores, as measured by runtests -record. Other tests get a default.\n"
)

// cost is the duration of a test, and the average CPU use of all its processes.
type cost struct{ seconds, cores float64 }

var (
	defaultUnitCost    = cost{seconds: 2, cores: 1}
	defaultClusterCost = cost{seconds: 30, cores: 1}
)

type costTable map[testID]cost

// readLines returns the lines of a file that are neither empty nor comments.
func readLines(path string) ([]string, error) {
	content, err := os.ReadFile(path)
	return slices.DeleteFunc(strings.Split(string(content), "\n"), func(line string) bool { return line == "" || line[0] == '#' }), err
}

func readCosts(path string) (costTable, error) {
	lines, err := readLines(path)
	costs := costTable{}
	for _, line := range lines {
		var id testID
		var c cost
		if _, err := fmt.Sscan(line, &id.packageName, &id.testName, &c.seconds, &c.cores); err != nil {
			return nil, fmt.Errorf("%s: line %q: %w", path, line, err)
		}
		costs[id] = c
	}
	return costs, err
}

func (costs costTable) estimate(id testID, usesHarness bool) cost {
	if c, isRecorded := costs[id]; isRecorded {
		return c
	}
	if usesHarness {
		return defaultClusterCost
	}
	return defaultUnitCost
}

// update records the tests that passed, except quick unit tests. If hasWholePackages is true, it also removes the
// tests of those packages that no longer exist.
func (costs costTable) update(results []result, hasWholePackages bool) {
	packageNames, ids := map[string]bool{}, map[testID]bool{}
	for _, r := range results {
		packageNames[r.packageName], ids[r.testID] = true, true
		if r.err == nil && (r.testPackage.usesHarness || r.cost.seconds > defaultUnitCost.seconds) {
			costs[r.testID] = r.cost
		} else if r.err == nil {
			delete(costs, r.testID)
		}
	}
	if hasWholePackages {
		maps.DeleteFunc(costs, func(id testID, _ cost) bool { return packageNames[id.packageName] && !ids[id] })
	}
}

func (costs costTable) write(path string) error {
	var lines []string
	for id, c := range costs {
		lines = append(lines, fmt.Sprintf("%s %.0f %.1f\n", id, c.seconds, c.cores))
	}
	slices.Sort(lines)
	return os.WriteFile(path, []byte(costsHeader+strings.Join(lines, "")), 0o644)
}
