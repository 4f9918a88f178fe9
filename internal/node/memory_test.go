package node

import (
	"testing"

	"holloway.example/rootcast/internal/node/config"
)

func TestMembersOfOneMachineAreCounted(t *testing.T) {
	members := []config.Member{
		{Name: "a", Address: "127.0.0.2:1"}, {Name: "b", Address: "localhost:2"}, {Name: "c", Address: "[::1]:3"},
		{Name: "d", Address: "node1:1"}, {Name: "e", Address: "node1:2"}, {Name: "f", Address: "node2:1"},
	}
	for name, expected := range map[string]int{"a": 3, "d": 2, "f": 1} {
		if actual := countLocalMembers(members, name); actual != expected {
			t.Errorf("member %s shares its machine among %d members, expected %d", name, actual, expected)
		}
	}
}
