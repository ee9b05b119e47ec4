package history

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Checksums maps the name of each file of a saved history to its SHA-256, in hexadecimal. A log ends in
// unused space and names no run, so nothing else shows that it is complete and belongs to the others.
type Checksums map[string]string

// ComputeChecksums covers run without its Checksums, every log in directory, and the file scenarioName there.
func ComputeChecksums(directory, scenarioName string, run Run) (Checksums, error) {
	run.Checksums = nil
	encoded, err := json.Marshal(run)
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", RunFileName, err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("read history directory: %w", err)
	}
	sum := sha256.Sum256(encoded)
	checksums := Checksums{RunFileName: hex.EncodeToString(sum[:])}
	for _, entry := range entries {
		if name := entry.Name(); name == scenarioName || strings.HasSuffix(name, logExtension) {
			if checksums[name], err = computeFileChecksum(filepath.Join(directory, name)); err != nil {
				return nil, err
			}
		}
	}
	return checksums, nil
}

func computeFileChecksum(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}

// VerifyChecksums returns an error if a file in directory is missing, changed or foreign. A run without Checksums passes.
func VerifyChecksums(directory, scenarioName string, run *Run) error {
	if run.Checksums == nil {
		return nil
	}
	actual, err := ComputeChecksums(directory, scenarioName, *run)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(run.Checksums)) {
		switch actual[name] {
		case run.Checksums[name]:
			delete(actual, name)
		case "":
			return fmt.Errorf("%s is missing from the history in %s", name, directory)
		default:
			return fmt.Errorf("%s in %s is truncated, corrupt or of another run: its checksum differs from the saved one", name, directory)
		}
	}
	if len(actual) > 0 {
		return fmt.Errorf("%v in %s are not of this run", slices.Sorted(maps.Keys(actual)), directory)
	}
	return nil
}
