package server

import (
	"bytes"
	"testing"

	"holloway.example/rootcast/internal/model/wire"
)

func TestPageCacheServesOnlyARepeatedRequest(t *testing.T) {
	var cache pageCache
	root, request := wire.Root{Version: 7}, wire.List{Prefix: []byte("a/")}
	reply := wire.EncodedListReply{Version: 7, EntryCount: 1, Entries: make([]byte, minCachedPageBytes)}
	cache.recordPage(root, &request, &reply)
	if cache.findPage(root, &request) != nil {
		t.Error("the page of a single request was retained")
	}
	cache.recordPage(root, &request, &reply)
	reply.Entries[0] = 1 // the next walk reuses this buffer
	if page := cache.findPage(root, &request); page == nil || !bytes.Equal(page.Entries, make([]byte, minCachedPageBytes)) {
		t.Error("the page of a repeated request is absent or modified")
	}
	for _, otherRoot := range []wire.Root{{Version: 8}, {Version: 7, Hash: wire.Hash{1}}} {
		if cache.findPage(otherRoot, &request) != nil {
			t.Errorf("root %v got the page of root %v", otherRoot, root)
		}
	}
	for _, modify := range []func(*wire.List){
		func(other *wire.List) { other.Prefix = []byte("a") },
		func(other *wire.List) { other.Start = []byte("a/1") },
		func(other *wire.List) { other.End = []byte("a/1") },
		func(other *wire.List) { other.OneLevel = true },
		func(other *wire.List) { other.KeysOnly = true },
		func(other *wire.List) { other.IsReverse = true },
		func(other *wire.List) { other.MaxEntries = 1 },
	} {
		other := request
		if modify(&other); cache.findPage(root, &other) != nil {
			t.Errorf("request %+v got the page of %+v", other, request)
		}
	}
}
