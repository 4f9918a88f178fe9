package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestGeneratedFilesAreCurrent(t *testing.T) {
	files, err := generateFiles()
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range files {
		actual, err := os.ReadFile(filepath.Join(clientsDirectory, path))
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(actual, expected) {
			t.Errorf("clients/%s is stale: run go generate ./internal/harness/clientgen", path)
		}
	}
}
