package server

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// chainSource returns remainingCount copies of inner, each with another hash in place of childHash, and then leaf.
type chainSource struct {
	inner, leaf    []byte
	childHash      tree.Hash
	remainingCount uint64
}

func (s *chainSource) Node(tree.Hash) []byte {
	if s.remainingCount == 0 {
		return s.leaf
	}
	var nextHash tree.Hash
	binary.LittleEndian.PutUint64(nextHash[:], s.remainingCount)
	s.remainingCount--
	return bytes.Replace(s.inner, s.childHash[:], nextHash[:], 1)
}

func TestFetchReplyOfDeepPathFitsInFrame(t *testing.T) {
	editor := tree.New(1).Edit()
	for index := range 10 {
		editor.Put(fmt.Sprintf("%d%01000d", index, 0), make([]byte, 1024), 1)
	}
	content, _ := editor.Finish()
	var source chainSource
	content.View().Collect(nil, 0, func(hash tree.Hash, node []byte) {
		source.inner, source.leaf, source.childHash = source.leaf, node, hash
	})
	source.remainingCount = uint64(event.MaxFrameBytes/len(source.inner) + 1)

	reply, misses, err := collectNodes(&wire.Fetch{Locators: []wire.Locator{{}}}, math.MaxInt, func(locator wire.Locator) (tree.View, error) {
		return tree.NewView(locator.Hash, &source), nil
	})
	if replyBytes := len(slices.Concat(reply.Nodes...)); err != nil || len(misses) > 0 || replyBytes == 0 || replyBytes > event.MaxFrameBytes-1<<20 {
		t.Errorf("the reply has %d bytes, %d misses and error %v, expected a part of the path that fits in a frame", replyBytes, len(misses), err)
	}
}
