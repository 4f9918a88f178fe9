package cache

import (
	"encoding/binary"
	"testing"

	"holloway.example/rootcast/internal/model/tree"
)

func makeHash(number int) (hash tree.Hash) {
	binary.LittleEndian.PutUint64(hash[:], uint64(number))
	return hash
}

func TestScanKeepsHotNodesAndRespectsLimit(t *testing.T) {
	const hotCount, nodeBytes, limitBytes = 20, 1000, 100_000
	nodes := NewNodes(limitBytes)
	for number := range hotCount {
		nodes.Add(makeHash(number), make([]byte, nodeBytes))
		nodes.Node(makeHash(number))
		nodes.Node(makeHash(number))
	}
	for number := hotCount; number < 10_000; number++ {
		nodes.Add(makeHash(number), make([]byte, nodeBytes))
		nodes.Trim()
		if nodes.Node(makeHash(number)) == nil {
			t.Fatalf("node %d was evicted before its first use", number)
		}
	}
	for number := range hotCount {
		if nodes.Node(makeHash(number)) == nil {
			t.Errorf("the scan evicted hot node %d", number)
		}
	}
	if len(nodes.nodes)*nodeBytes > limitBytes {
		t.Errorf("the cache holds %d nodes of %d bytes, and the limit is %d", len(nodes.nodes), nodeBytes, limitBytes)
	}
}
