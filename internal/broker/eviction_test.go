package broker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
)

// Each read's chunks evict the other reads' manifests and chunks.
func TestConcurrentValuesLargerThanTheCacheAreRead(t *testing.T) {
	for _, smallName := range []string{"leaf", "relay"} {
		w := newTestWorld(t)
		var pairs []string
		for index := range 16 {
			pairs = append(pairs, fmt.Sprint(index), strings.Repeat(fmt.Sprint(index, "-"), tree.ChunkBytes))
		}
		member := w.startMember("member", 1)
		version := member.write(pairs...)
		configs := map[string]broker.Config{smallName: {CacheBytes: 8 << 10, LinkDelay: transport.Delay{Base: 5 * time.Millisecond}}}
		w.startBroker("relay", configs["relay"], "member")
		w.startBroker("leaf", configs["leaf"], "relay")
		c := w.connect("leaf")
		var ids []uint64
		for index := 0; index < len(pairs); index += 2 {
			key := []byte(pairs[index])
			item, _, _ := member.getSnapshot(version).View.Get(key)
			ids = append(ids, c.send(&wire.ReadValue{Timeout: testTimeout, Version: version, Key: key, Manifest: wire.Hash(item.Data)}))
			w.Run(time.Millisecond)
		}
		for index, id := range ids {
			var reply wire.ValueReply
			if err, expected := c.receive(id, &reply), pairs[2*index+1]; err != nil || string(reply.Data) != expected {
				t.Errorf("with a small cache at the %s, read %d bytes and error %v, expected %d bytes", smallName, len(reply.Data), err, len(expected))
			}
		}
	}
}
