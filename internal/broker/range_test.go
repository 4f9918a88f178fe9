package broker_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/wire"
)

func (c *testClient) countKeys(message wire.List) int {
	c.world.t.Helper()
	var reply wire.CountReply
	message.Timeout, message.IsCount, message.OneLevel = testTimeout, true, false
	if err := c.receive(c.send(&message), &reply); err != nil {
		c.world.t.Fatalf("counting %q: %v", message.Prefix, err)
	}
	return int(reply.KeyCount)
}

// selectNames returns the result of message for the sorted keys, and the number of keys in its range.
func selectNames(keys []string, message *wire.List) (names []string, keyCount int) {
	for _, key := range keys {
		rest, hasPrefix := strings.CutPrefix(key, string(message.Prefix))
		if !hasPrefix || key < string(message.Start) || len(message.End) > 0 && key >= string(message.End) {
			continue
		}
		if component, _, isNested := strings.Cut(rest, "/"); isNested && message.OneLevel {
			key = string(message.Prefix) + component + "/"
		}
		names, keyCount = append(names, key), keyCount+1
	}
	if names = slices.Compact(names); message.IsReverse {
		slices.Reverse(names)
	}
	return names, keyCount
}

func TestRangesMatchModel(t *testing.T) {
	for _, cacheBytes := range []int{8 << 10, 64 << 20} {
		w, random := newTestWorld(t), rand.New(rand.NewPCG(1, uint64(cacheBytes)))
		drawKey := func() []byte {
			return fmt.Appendf(nil, "%c/%d%c%d", "abc"[random.IntN(3)], random.IntN(1+random.IntN(60)), "/-"[random.IntN(20)/19], random.IntN(400))
		}
		var keys, pairs []string
		for range 12_000 {
			key := string(drawKey())
			keys, pairs = append(keys, key), append(pairs, key, strings.Repeat("v", random.IntN(200)))
		}
		keys = slices.Compact(slices.Sorted(slices.Values(keys)))
		version := w.startMember("member", 1).write(pairs...)
		w.startBroker("relay", broker.Config{CacheBytes: cacheBytes}, "member")
		w.startBroker("leaf", broker.Config{CacheBytes: cacheBytes}, "relay")
		clients := []*testClient{w.connect("leaf"), w.connect("member")}
		drawBound := func() []byte { return [][]byte{nil, drawKey(), drawKey()[:3], []byte("\x00")}[random.IntN(13)/4] }
		for range 100 {
			message := wire.List{
				Freshness: atLeast(version), Prefix: bytes.Clone(drawKey()[:random.IntN(4)]), Start: drawBound(), End: drawBound(),
				IsReverse: random.IntN(2) == 0, OneLevel: random.IntN(2) == 0, MaxEntries: uint32(random.IntN(2) * 37),
			}
			expectedNames, expectedCount := selectNames(keys, &message)
			for _, c := range clients {
				if keyCount := c.countKeys(message); keyCount != expectedCount {
					t.Fatalf("the count of %+v is %d, expected %d", message, keyCount, expectedCount)
				}
				if names := c.listKeys(message, func() {}); !slices.Equal(names, expectedNames) {
					t.Fatalf("the %d names of %+v differ from the expected %d", len(names), message, len(expectedNames))
				}
			}
		}
	}
}

func TestColdBrokerFetchesInProportionToTheResult(t *testing.T) {
	w := newTestWorld(t)
	var pairs []string
	for index := range 50 {
		pairs = append(pairs, makePairs(fmt.Sprintf("d/%02d/", index), 4000)...)
	}
	member := w.startMember("member", 1)
	version := member.write(pairs...)
	for index, test := range []struct {
		message      wire.List
		maxNodeCount int
	}{
		{wire.List{IsCount: true, Start: []byte("d/07/5"), End: []byte("d/41/5")}, 100},
		{wire.List{MaxEntries: 1, Start: []byte("d/07/5")}, 20},
		{wire.List{MaxEntries: 20, IsReverse: true}, 30},
		{wire.List{Start: []byte("d/07/5"), End: []byte("d/07/50")}, 60},
		{wire.List{OneLevel: true}, 50 * 5},
		{wire.List{OneLevel: true, IsReverse: true}, 50 * 5},
	} {
		name := fmt.Sprint("leaf", index)
		w.startBroker(name+"-relay", broker.Config{}, "member")
		w.startBroker(name, broker.Config{}, name+"-relay")
		c, message := w.connect(name), test.message
		message.Timeout, message.Freshness, message.Prefix = testTimeout, atLeast(version), []byte("d/")
		member.fetchedNodeCount = 0
		if message.IsCount {
			c.countKeys(message)
		} else if err := c.receive(c.send(&message), &wire.ListReply{}); err != nil {
			t.Fatal(err)
		}
		t.Logf("case %d fetched %d nodes", index, member.fetchedNodeCount)
		if member.fetchedNodeCount > test.maxNodeCount {
			t.Errorf("%+v fetched %d nodes, expected at most %d", test.message, member.fetchedNodeCount, test.maxNodeCount)
		}
	}
}
