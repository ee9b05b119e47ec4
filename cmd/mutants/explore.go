package main

import (
	"context"
	"fmt"
	"regexp"
	"strings"
)

// counterexamplePattern matches the first line of an explore.ViolationError in the output of 'go test'.
var counterexamplePattern = regexp.MustCompile(`\.go:\d+: (.*, after \d+ steps):`)

// exploreMutant reports whether the test m.Explore finds a counterexample. The unchanged program passes each.
func (r *runner) exploreMutant(ctx context.Context, m *mutant, overlayPath string) (isCaught bool, err error) {
	pattern := "^" + strings.ReplaceAll(m.Explore, "/", "$/^") + "$"
	output, errorOutput, err := r.runLimited(ctx, "go", "test", "-overlay="+overlayPath, "-vet=off", "-count=1", "-v", "./internal/lab/explore", "-run", pattern, "-large")
	if match := counterexamplePattern.FindSubmatch(output); match != nil {
		fmt.Printf("%-8s %-44s %s: %s\n", "caught", m.Name, m.Explore, match[1])
		return true, nil
	}
	if err != nil {
		return false, fmt.Errorf("mutant %s: %w\n%s%s", m.Name, err, output, errorOutput)
	}
	if !strings.Contains(string(output), "--- PASS: "+m.Explore+" ") {
		return false, fmt.Errorf("mutant %s: internal/lab/explore has no test %s", m.Name, m.Explore)
	}
	fmt.Printf("%-8s %-44s %s\n", "SURVIVED", m.Name, m.Explore)
	return false, nil
}
