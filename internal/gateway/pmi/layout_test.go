package pmi

import (
	"fmt"
	"strings"
	"testing"
)

func TestLayouts(t *testing.T) {
	for _, test := range []struct {
		size, nodeIndex        int
		ranksPerNode, expected string
	}{
		{64, 7, "8", "(vector,(0,8,8)) 56+8"},
		{20, 2, "8", "(vector,(0,2,8),(2,1,4)) 16+4"},
		{3, 0, "8", "(vector,(0,1,3)) 0+3"},
		{20, 1, "8, 08,4", "(vector,(0,2,8),(2,1,4)) 8+8"},
		{12, 3, "2(x2),4(x2)", "(vector,(0,2,2),(2,2,4)) 8+4"},
		{16, 2, "8", "the node index is 2: expected 0 to 1"},
		{16, -1, "8", "the node index is -1"},
		{17, 0, "8,8", "total 16: expected the job's size, 17"},
		{8, 0, "8,0", `"0" is invalid`},
		{8, 0, "8,", `"" is invalid`},
		{8, 0, "8(x0)", "is invalid"},
		{5000, 0, "5000", "expected 1 to 4096"},
		{0, 0, "1", "size is 0"},
	} {
		layout, err := ParseLayout(test.size, test.ranksPerNode)
		var firstRank, rankCount int
		if err == nil {
			firstRank, rankCount, err = layout.findRanks(test.nodeIndex)
		}
		result := fmt.Sprintf("%s %d+%d", layout.formatMapping(), firstRank, rankCount)
		if err != nil {
			result = err.Error()
		}
		if !strings.Contains(result, test.expected) {
			t.Errorf("%+v gave %q", test, result)
		}
	}
}

func TestPMIxLayout(t *testing.T) {
	layout, err := ParseLayout(8, "2(x2),1,3")
	if err != nil {
		t.Fatal(err)
	}
	nodeMap, processMap := layout.formatPMIxMaps(2, "host")
	if nodeMap != "rootcast-node-0,rootcast-node-1,host,rootcast-node-3" || processMap != "0,1;2,3;4;5,6,7" {
		t.Errorf("formatPMIxMaps returned %q and %q", nodeMap, processMap)
	}
	for rank, expected := range []int{0, 0, 1, 1, 2, 3, 3, 3} {
		if nodeIndex, isFound := layout.findNode(rank); !isFound || nodeIndex != expected {
			t.Errorf("findNode(%d) = %d, %t, expected %d", rank, nodeIndex, isFound, expected)
		}
	}
	if _, isFound := layout.findNode(8); isFound {
		t.Error("findNode found rank 8 in a job of 8 ranks")
	}
}
