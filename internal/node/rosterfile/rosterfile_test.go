package rosterfile

import (
	"path/filepath"
	"testing"

	"holloway.example/rootcast/internal/model/wire"
)

func TestBootstrapGenerationLastsUntilClusterFileNamesAnother(t *testing.T) {
	file := File{Path: filepath.Join(t.TempDir(), "b1"+Extension), ClusterGeneration: 4, ClusterMembers: []string{"kv2", "kv1"}}
	roster := &Roster{Store: 1, Generation: 6, Members: []wire.RosterMember{{Name: "kv1"}, {Name: "kv2"}}, IsBootstrapped: true}
	if err := file.Save(roster); err != nil {
		t.Fatal(err)
	}
	for clusterGeneration, expected := range map[uint64]uint64{4: 6, 5: 0} {
		file.ClusterGeneration = clusterGeneration
		if loaded, err := file.Load(); err != nil || loaded.GetMinGeneration() != expected || loaded.ListMembers(0) != nil {
			t.Errorf("with store_generation %d, Load returned %+v, %v; expected the minimum %d, and no members", clusterGeneration, loaded, err, expected)
		}
	}
}
