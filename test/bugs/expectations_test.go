// Package bugs runs the script or scenario of each bug, and compares its result with EXPECTED_FAILURES.tsv.
package bugs

import (
	"encoding/csv"
	"flag"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/lab/report"
)

const repositoryRoot = "../.."

var isEnabled = flag.Bool("bugs", false, "run the scripts and scenarios, which need idle cores")

// expectedFailure is a row of EXPECTED_FAILURES.tsv.
type expectedFailure struct {
	// isIntermittent permits a pass.
	isIntermittent bool
	// maxFailedStreams limits the timing streams in which a scenario fails.
	maxFailedStreams int
	// maxCounts has the counters of a scenario that may be above zero, each with its limit in one run.
	maxCounts map[report.Violation]int
	// knownChecks matches the start of each check that a script may fail, as "DESCRIPTION: DETAIL".
	knownChecks *regexp.Regexp
}

func requireEnabled(t *testing.T) {
	t.Helper()
	if !*isEnabled {
		t.Skip("needs the flag -bugs")
	}
}

// readRows returns the rows of a tab-separated file, without the header.
func readRows(t *testing.T, path string) [][]string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	reader := csv.NewReader(strings.NewReader(string(content)))
	reader.Comma, reader.LazyQuotes = '\t', true
	rows, err := reader.ReadAll()
	if err != nil || len(rows) == 0 {
		t.Fatalf("%s has %d rows: %v", path, len(rows), err)
	}
	return rows[1:]
}

// parseLimit splits NAME<=COUNT. The limit of a plain NAME is math.MaxInt.
func parseLimit(t *testing.T, text string) (name string, limit int) {
	t.Helper()
	name, count, hasLimit := strings.Cut(text, "<=")
	if !hasLimit {
		return name, math.MaxInt
	}
	limit, err := strconv.Atoi(count)
	if err != nil {
		t.Fatalf("EXPECTED_FAILURES.tsv has %q, expected NAME<=COUNT", text)
	}
	return name, limit
}

// readExpectedFailures returns the rows by their path, which is relative to repositoryRoot.
func readExpectedFailures(t *testing.T) map[string]expectedFailure {
	t.Helper()
	failures := map[string]expectedFailure{}
	for _, row := range readRows(t, "EXPECTED_FAILURES.tsv") {
		path, permitted := row[0], row[2]
		frequency, maxFailedStreams := parseLimit(t, row[1])
		if frequency != "always" && frequency != "intermittent" {
			t.Fatalf("%s has the frequency %q, expected always or intermittent", path, frequency)
		}
		failure := expectedFailure{isIntermittent: frequency == "intermittent", maxFailedStreams: maxFailedStreams}
		if failure.isIntermittent && filepath.Dir(path) == openDirectory && maxFailedStreams >= int(openStreamCount) {
			t.Fatalf("%s has the frequency %q, expected always, or intermittent<=STREAM_COUNT with fewer than %d", path, row[1], openStreamCount)
		}
		if strings.HasPrefix(path, scriptDirectory) {
			failure.knownChecks = parseKnownChecks(t, path, permitted, failure.isIntermittent)
		} else {
			failure.maxCounts = parseMaxCounts(t, path, permitted)
		}
		failures[path] = failure
	}
	return failures
}

func parseMaxCounts(t *testing.T, path, counters string) map[report.Violation]int {
	t.Helper()
	maxCounts := map[report.Violation]int{}
	for counter := range strings.FieldsSeq(counters) {
		name, maxCount := parseLimit(t, counter)
		if maxCount == math.MaxInt {
			t.Fatalf("%s has the counter %q, expected NAME<=COUNT", path, counter)
		}
		maxCounts[report.Violation(name)] = maxCount
	}
	return maxCounts
}

// parseKnownChecks compiles pattern. "-" matches every check, so an intermittent script with it could never fail.
func parseKnownChecks(t *testing.T, path, pattern string, isIntermittent bool) *regexp.Regexp {
	t.Helper()
	if pattern == "-" && !isIntermittent {
		pattern = ""
	}
	knownChecks, err := regexp.Compile("^(?:" + pattern + ")")
	if err != nil || pattern == "-" {
		t.Fatalf("%s has the pattern %q, expected a regular expression for the start of each check that may fail: %v", path, pattern, err)
	}
	return knownChecks
}

// checkOutcome fails t unless hasFailed agrees with the row of path in failures.
func checkOutcome(t *testing.T, failures map[string]expectedFailure, path string, hasFailed bool, output string) {
	t.Helper()
	switch failure, isListed := failures[path]; {
	case hasFailed && !isListed:
		t.Errorf("%s fails:\n%s", path, output)
	case hasFailed:
		t.Logf("expected failure of %s:\n%s", path, output)
	case isListed && !failure.isIntermittent:
		t.Errorf("%s passes: remove it from EXPECTED_FAILURES.tsv, and from docs/known-issues.md", path)
	}
}

func TestEveryExpectedFailureIsRun(t *testing.T) {
	paths := slices.Concat(listScripts(t), listScenarios(t))
	for path := range readExpectedFailures(t) {
		if !slices.Contains(paths, path) {
			t.Errorf("EXPECTED_FAILURES.tsv lists %s, which no test runs", path)
		}
	}
}

func TestEveryScriptIsIndexed(t *testing.T) {
	paths, err := filepath.Glob("*/*.py")
	if err != nil {
		t.Fatal(err)
	}
	indexed := listScripts(t)
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			t.Fatal(err)
		}
		// A harness is not executable.
		if isScript := info.Mode()&0o100 != 0; isScript != slices.Contains(indexed, scriptDirectory+path) {
			t.Errorf("%s has the mode %v, expected that it is executable if and only if INDEX.tsv lists it", path, info.Mode())
		}
	}
}
