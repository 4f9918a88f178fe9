package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
)

// TestOneLevelListingOfComponentsOfEverySize makes the scan meet missing nodes both while it skips keys and after a seek.
func TestOneLevelListingOfComponentsOfEverySize(t *testing.T) {
	w := newTestWorld(t)
	var pairs, expected []string
	for index := range 6000 {
		name := fmt.Sprintf("d/%04d", index)
		expected = append(expected, name, name+"/")
		pairs = append(append(pairs, name, "value"), makePairs(name+"/", 1+index%3+index%97/96*(index/20))...)
	}
	version := w.startMember("member", 1).write(pairs...)
	w.startBroker("leaf", broker.Config{CacheBytes: 8 << 10}, "member")
	keys := w.connect("leaf").listKeys(wire.List{Freshness: atLeast(version), Prefix: []byte("d/"), OneLevel: true}, func() {})
	if !slices.Equal(keys, expected) {
		t.Errorf("the %d listed names differ from the expected %d", len(keys), len(expected))
	}
}

func TestSlowListingEndsItsPagesBeforeTheTimeout(t *testing.T) {
	w := newTestWorld(t)
	var pairs, expected []string
	for index := range 200 {
		expected = append(expected, fmt.Sprintf("d/%03d/", index))
		pairs = append(pairs, makePairs(expected[index], 300)...)
	}
	version := w.startMember("member", 1).write(pairs...)
	w.startBroker("leaf", broker.Config{CacheBytes: 8 << 10}, "member")
	c := w.connect("leaf")
	var keys []string
	request := wire.List{Timeout: 4 * time.Millisecond, Freshness: atLeast(version), Prefix: []byte("d/"), OneLevel: true}
	pageCount := 0
	for ; pageCount == 0 || len(request.Start) > 0; pageCount++ {
		var reply wire.ListReply
		if err := c.receive(c.send(&request), &reply); err != nil {
			t.Fatal(err)
		}
		for _, entry := range reply.Entries {
			keys = append(keys, string(entry.Key))
		}
		request.Start = reply.Next
	}
	if !slices.Equal(keys, expected) || pageCount == 1 {
		t.Errorf("%d pages have %d names, expected several pages with %d", pageCount, len(keys), len(expected))
	}
}

func TestExpiryOfTheHeadPullsANewerVersion(t *testing.T) {
	for name, buildRequest := range map[string]func(kv.Item) wire.Request{
		"pin": func(kv.Item) wire.Request { return &wire.Pin{Timeout: time.Second, Version: 1} },
		"value": func(item kv.Item) wire.Request {
			return &wire.ReadValue{Timeout: time.Second, Version: 1, Key: []byte("key"), Manifest: wire.Hash(item.Data)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestWorld(t)
			member := w.startMember("member", 1)
			member.write("key", strings.Repeat("v", 100_000))
			w.startBroker("leaf", broker.Config{AnnounceDelay: transport.Delay{Base: time.Hour}}, "member")
			c := w.connect("leaf")
			var reply wire.ReadReply
			if err := c.receive(c.sendRead(atLeast(1), "key"), &reply); err != nil {
				t.Fatal(err)
			}
			member.oldestVersion = member.write("key", "new")
			_ = c.expectError(c.send(buildRequest(reply.Items[0])), kv.CodeSnapshotExpired)
			c.expectValues(c.sendRead(atLeast(1), "key"), "new")
		})
	}
}
