package rosterfile

import (
	"os"
	"path/filepath"
	"testing"

	"holloway.example/rootcast/internal/model/wire"
)

func saveRoster(t *testing.T) File {
	file := File{Path: filepath.Join(t.TempDir(), "b1"+Extension), ClusterGeneration: 4, ClusterMembers: []string{"kv2", "kv1"}}
	if err := file.Save(&Roster{Store: 1, Generation: 6, Version: 2, Members: []wire.RosterMember{{Name: "kv3"}}, IsBootstrapped: true}); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestBootstrapGenerationLastsUntilClusterFileChanges(t *testing.T) {
	path := saveRoster(t).Path
	for _, test := range []struct {
		file                File
		expectedGeneration  uint64
		expectedMemberCount int
	}{
		{File{Path: path, ClusterGeneration: 4, ClusterMembers: []string{"kv1", "kv2"}}, 6, 1},
		{File{Path: path, ClusterGeneration: 5, ClusterMembers: []string{"kv1", "kv2"}}, 0, 1},
		{File{Path: path, ClusterGeneration: 4, ClusterMembers: []string{"kv1", "kv4"}}, 0, 0},
	} {
		if loaded, err := test.file.Load(); err != nil || loaded.GetMinGeneration() != test.expectedGeneration || len(loaded.Members) != test.expectedMemberCount || loaded.Version != 2 {
			t.Errorf("Load returned %+v, %v; expected version 2 and %+v", loaded, err, test)
		}
	}
}

func TestNoFlippedBitBecomesEvidence(t *testing.T) {
	file := saveRoster(t)
	data, err := os.ReadFile(file.Path)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(file.Path, data, 0o644); err != nil {
			t.Fatal(err)
		}
		if loaded, _ := file.Load(); loaded != nil && (loaded.Version != 0 || loaded.GetMinGeneration() != 0) {
			t.Fatalf("Load of %q returned %+v, expected no version and no minimum", data, loaded)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestOnlyAClusterFileWithNewsReplacesSavedMembers(t *testing.T) {
	file := File{Path: filepath.Join(t.TempDir(), "b1"+Extension), ClusterMembers: []string{"kv1", "kv2"}}
	for _, names := range [][2]string{{"kv1", "kv2"}, {"kv2", "kv3"}, {"kv3", "kv4"}, {"kv4", "kv5"}} {
		if err := file.Save(&Roster{Store: 1, Members: []wire.RosterMember{{Name: names[0]}, {Name: names[1]}}}); err != nil {
			t.Fatal(err)
		}
	}
	for names, expectedCount := range map[[2]string]int{{"kv2", "kv3"}: 2, {"kv3", "kv4"}: 2, {"kv3", "kv6"}: 0, {"kv4", "kv5"}: 0} {
		file.ClusterMembers = names[:]
		if loaded, err := file.Load(); err != nil || len(loaded.Members) != expectedCount {
			t.Errorf("with the cluster members %v, Load returned %+v, %v; expected %d members", names, loaded, err, expectedCount)
		}
	}
}
