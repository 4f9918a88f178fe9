package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestWitnessInsideDataDirectoryIsRefusedThroughLinks(t *testing.T) {
	target, link := testcluster.CreateWitnessDirectory(t), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(target, link); err != nil {
		t.Fatal(err)
	}
	for directory, dataDirectory := range map[string]string{
		target + "/witness": link, link + "/parent/witness": target, target + "/absent/witness": link + "/absent",
	} {
		if err := createWitnessDirectory(directory, dataDirectory); err == nil || !strings.Contains(err.Error(), "outside the data directory") {
			t.Errorf("createWitnessDirectory(%q, %q) = %v, expected a refusal", directory, dataDirectory, err)
		}
		if entries, err := os.ReadDir(target); err != nil || len(entries) > 0 {
			t.Errorf("the refusal of %q left %v (%v), expected no entries", directory, entries, err)
		}
	}
}

func TestWitnessMustBeMemoryBacked(t *testing.T) {
	// procfs stands for a disk, since the temporary directory may be on tmpfs.
	if err := checkWitnessDirectory("/proc/self/task", t.TempDir()); err == nil || !strings.Contains(err.Error(), "expected tmpfs") {
		t.Errorf("checkWitnessDirectory on procfs = %v, expected a refusal", err)
	}
}
