package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/report"
)

// mutant is one deliberate defect. Its paths are relative to the module's root.
type mutant struct {
	Name string `yaml:"name"`
	File string `yaml:"file"`
	Old  string `yaml:"old"`
	New  string `yaml:"new"`
	// Focus or Scenario selects the runs. Without either, they come from the default distribution.
	Focus    string `yaml:"focus"`
	Scenario string `yaml:"scenario"`
	// Violation is the counter that the defect must raise.
	Violation report.Violation `yaml:"violation"`
	// Explore names a test of the explorer that must find a counterexample. It replaces the three fields above.
	Explore string `yaml:"explore"`
	// Test is a package's directory, a space and a test that must fail. It replaces the four fields above.
	Test string `yaml:"test"`
}

func loadMutants(path string) ([]mutant, error) {
	var mutants []mutant
	_, err := config.DecodeFile(path, &mutants)
	return mutants, err
}

// mutateSource returns the content of m.File under root with the substitution applied.
func (m *mutant) mutateSource(root string) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, m.File))
	if err != nil {
		return "", fmt.Errorf("mutant %s: %w", m.Name, err)
	}
	if count := strings.Count(string(source), m.Old); count != 1 || m.Old == m.New {
		return "", fmt.Errorf("mutant %s: %s contains %q %d times, expected once and a different replacement", m.Name, m.File, m.Old, count)
	}
	return strings.Replace(string(source), m.Old, m.New, 1), nil
}

// writeOverlay writes the mutated file to directory, and returns the path of a file for 'go build -overlay'.
func (m *mutant) writeOverlay(directory string) (string, error) {
	source, err := m.mutateSource(".")
	if err != nil {
		return "", err
	}
	sourcePath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {m.File: sourcePath}})
	if err != nil {
		return "", err
	}
	if err := os.WriteFile(sourcePath, []byte(source), 0o600); err != nil {
		return "", err
	}
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

// listScenarioArguments returns the arguments of 'evpn lab sim' that select the runs.
func (m *mutant) listScenarioArguments() []string {
	if m.Scenario != "" {
		return []string{m.Scenario}
	}
	return []string{"--focus=" + m.Focus}
}
