package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestFileMatchesPackage(t *testing.T) {
	const directory = "../../api"
	expected, err := generateDocument(directory)
	if err != nil {
		t.Fatal(err)
	}
	if committed, err := os.ReadFile(filepath.Join(directory, fileName)); err != nil || !bytes.Equal(committed, expected) {
		t.Errorf("api/%s differs from package api (read error: %v): run 'go generate ./api'", fileName, err)
	}
}
