package main

import (
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
)

const moduleRoot = "../.."

func TestEachMutantStillApplies(t *testing.T) {
	mutants, err := loadMutants("mutants.yaml")
	if err != nil || len(mutants) == 0 {
		t.Fatalf("found %d mutants: %v", len(mutants), err)
	}
	isUsed := map[string]bool{}
	for _, m := range mutants {
		if _, err := m.mutateSource(moduleRoot); err != nil {
			t.Errorf("%v. After a move or a rename, run 'go run ./cmd/mutants -update'", err)
		}
		if _, isCounter := report.New().Violations[m.Violation]; isCounter == (m.Explore != "" || m.Test != "") || isUsed[m.Name] || strings.Contains(strings.TrimSpace(m.Old), "\n") {
			t.Errorf("mutant %q: expected a unique name, one line, and explore, test or a violation counter instead of %q", m.Name, m.Violation)
		}
		if err = new(chaos.Focus).Set(m.Focus); err == nil && m.Scenario != "" {
			_, err = scenario.LoadFile(filepath.Join(moduleRoot, m.Scenario))
		}
		if isUsed[m.Name] = true; err != nil {
			t.Errorf("mutant %s: %v", m.Name, err)
		}
	}
}

func TestAmbiguousOrMissingTextIsAnError(t *testing.T) {
	for _, old := range []string{"func ", "text that main.go lacks"} {
		if _, err := (&mutant{File: "main.go", Old: old}).mutateSource("."); err == nil {
			t.Errorf("%q was accepted, expected an error", old)
		}
	}
}
