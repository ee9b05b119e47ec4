// Package testtier separates the tests that `go test -short` runs from the long ones.
package testtier

import "testing"

// SkipIfShort marks a test that takes several seconds of CPU time, or waits that long for a real timeout.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("a long test: run it without -short")
	}
}
