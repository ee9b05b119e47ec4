package main

import (
	"context"
	"fmt"
	"strings"
)

// testMutant reports whether m.Test fails. The unchanged program passes each.
func (r *runner) testMutant(ctx context.Context, m *mutant, overlayPath string) (isCaught bool, err error) {
	directory, name, _ := strings.Cut(m.Test, " ")
	output, errorOutput, err := r.runLimited(ctx, "go", "test", "-overlay="+overlayPath, "-vet=off", "-count=1", "-v", "./"+directory, "-run", "^"+name+"$")
	switch {
	case strings.Contains(string(output), "--- FAIL: "+name+" "):
		fmt.Printf("%-8s %-44s %s\n", "caught", m.Name, name)
		return true, nil
	case err != nil:
		return false, fmt.Errorf("mutant %s: %w\n%s%s", m.Name, err, output, errorOutput)
	case !strings.Contains(string(output), "--- PASS: "+name+" "):
		return false, fmt.Errorf("mutant %s: %s has no test %s", m.Name, directory, name)
	}
	fmt.Printf("%-8s %-44s %s\n", "SURVIVED", m.Name, name)
	return false, nil
}
