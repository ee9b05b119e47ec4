package history

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestChangedHistoryFailsItsChecksums(t *testing.T) {
	const scenarioName, logName = "scenario.yaml", "switch-0.0" + logExtension
	for name, test := range map[string]struct {
		// An empty content removes the file.
		file, content, expectedError string
		addedSwitchCount             int
	}{
		"text log changed": {file: "switch-0.log", content: "other"},
		"log changed":      {file: logName, content: "lo\x00", expectedError: logName},
		"log removed":      {file: logName, expectedError: "missing"},
		"log added":        {file: "switch-0.1" + logExtension, content: "log", expectedError: "not of this run"},
		"scenario changed": {file: scenarioName, content: "other", expectedError: scenarioName},
		"record changed":   {file: logName, content: "log", addedSwitchCount: 1, expectedError: RunFileName},
	} {
		t.Run(name, func(t *testing.T) {
			directory, run := t.TempDir(), Run{CPUCores: 0.1}
			writeFile := func(name, content string) {
				if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			writeFile(scenarioName, "log")
			writeFile(logName, "log")
			var err error
			if run.Checksums, err = ComputeChecksums(directory, scenarioName, run); err != nil {
				t.Fatal(err)
			}
			if writeFile(test.file, test.content); test.content == "" {
				if err := os.Remove(filepath.Join(directory, test.file)); err != nil {
					t.Fatal(err)
				}
			}
			run.Processes.Switch += test.addedSwitchCount
			if err := VerifyChecksums(directory, scenarioName, &run); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("the error is %v, expected %q", err, test.expectedError)
			}
		})
	}
}
