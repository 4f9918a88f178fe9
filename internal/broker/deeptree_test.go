package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// truncatingConn ends each FetchReply after maxNodeCount nodes, as a server does at its limit in bytes.
type truncatingConn struct {
	event.Conn
	maxNodeCount int
}

func (c truncatingConn) Send(frame []byte) {
	var (
		codec wire.Codec
		reply wire.FetchReply
	)
	if messageType, id, body, _ := wire.SplitFrame(frame); messageType == reply.Type() && codec.Parse(body, &reply) == nil {
		reply.Nodes = reply.Nodes[:min(len(reply.Nodes), c.maxNodeCount)]
		frame = codec.AppendFrame(nil, id, &reply)
	}
	c.Conn.Send(frame)
}

// findChainKeys returns sorted keys whose priorities decrease under the seed of a scriptedMember.
func findChainKeys(keyCount uint64) (keys []string) {
	for index := range keyCount {
		key := fmt.Appendf(nil, "job/%04d/...", index)
		for nonce := 0; xxh3.HashSeed(key, 1)>>33*keyCount>>31 != keyCount-1-index; nonce++ {
			key = append(key[:len(key)-3], byte(nonce), byte(nonce>>8), byte(nonce>>16))
		}
		keys = append(keys, string(key))
	}
	return keys
}

func TestPathLongerThanAFetchReplyIsRead(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	proxy := w.NewProcess(event.Peer{Role: event.RoleMember, Name: "proxy"}).NewLoop()
	proxy.Listen(event.ServiceStore, func(conn event.Conn, peer event.Peer) event.Handler {
		return member.server.Accept(truncatingConn{conn, 70}, peer)
	})
	keys, value := findChainKeys(2400), strings.Repeat("v", kv.MaxInlineBytes)
	var pairs, components []string
	for _, key := range keys {
		pairs, components = append(pairs, key, value), append(components, key[:len(key)-3])
	}
	version := member.write(pairs...)
	w.startBroker("leaf", broker.Config{CacheBytes: 8 << 10}, "proxy")
	c := w.connect("leaf")
	for isOneLevel, expected := range map[bool][]string{false: keys, true: components} {
		listed := c.listKeys(wire.List{Freshness: atLeast(version), Prefix: []byte("job/"), OneLevel: isOneLevel}, func() {})
		if !slices.Equal(listed, expected) {
			t.Errorf("with OneLevel %t, the %d listed keys differ from the expected %d", isOneLevel, len(listed), len(expected))
		}
	}
	c.expectValues(c.sendRead(wire.Freshness{Mode: wire.ModeExact, Version: version}, keys[2399], keys[0], keys[2000]), value, value, value)
}
