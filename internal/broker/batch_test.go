package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/server"
)

// The reads of a round arrive together. They mix hits, misses, shared fetches and absent keys, and reuse the memory of earlier reads.
func TestBatchedReadsGetTheirOwnValues(t *testing.T) {
	const keyCount = 2000
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{Role: role.Relay, CacheBytes: 256 << 10}, "member")
	w.startBroker("leaf", broker.Config{CacheBytes: 128 << 10}, "relay")
	makeKey := func(number int) string { return fmt.Sprint(strings.Repeat("k", number%50*number%300), "/", number) }
	values := map[string]string{}
	for round := range 4 {
		var pairs []string
		for range keyCount / 4 {
			key := makeKey(w.Random.IntN(keyCount))
			values[key] = fmt.Sprint(key, " in round ", round)
			pairs = append(pairs, key, values[key])
		}
		freshness := atLeast(member.write(pairs...))
		c, closed := w.connect("leaf"), w.connect("leaf")
		c.expectValues(c.sendRead(freshness))
		expected := make([][]string, 100)
		for index := range expected {
			keys := make([]string, []int{0, 1, 1, 3, 16, 70}[w.Random.IntN(6)])
			for position := range keys {
				keys[position] = makeKey(w.Random.IntN(1 + w.Random.IntN(keyCount)))
				expected[index] = append(expected[index], values[keys[position]])
			}
			c.sendRead(freshness, keys...)
			closed.sendRead(freshness, slices.Concat(keys, []string{"absent"})...)
		}
		closed.conn.Close()
		for index := range expected {
			c.expectValues(uint64(2+index), expected[index]...)
		}
	}
}

func TestLateReplyToAnExpiredReadCachesItsOwnKey(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	c, freshness := w.connect("leaf"), atLeast(member.write("key1", "value1", "key2", "value2"))
	c.expectValues(c.sendRead(freshness))
	member.process.SetPaused(true)
	c.send(&wire.Read{Timeout: time.Millisecond, Keys: [][]byte{[]byte("key1")}})
	w.Run(10 * time.Millisecond)
	second := c.sendRead(freshness, "key2")
	w.Run(10 * time.Millisecond)
	member.process.SetPaused(false)
	c.expectValues(second, "value2")
	if c.expectValues(c.sendRead(freshness, "key1", "key2"), "value1", "value2"); member.readKeyCount != 2 {
		t.Errorf("the member read %d keys, expected 2", member.readKeyCount)
	}
}

func TestLeafKeepsSpareEntriesUntilBuffersNeedTheMemory(t *testing.T) {
	const readCount, keysPerRead = 400, 50 // 40 MB
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	memory := budget.New(nil)
	w.startBroker("leaf", broker.Config{Server: server.Options{Memory: memory}}, "member")
	var keys, values, pairs []string
	for index := range readCount * keysPerRead {
		keys, values = append(keys, fmt.Sprint("key", index)), append(values, fmt.Sprintf("%02000d", index))
		pairs = append(pairs, keys[index], values[index])
	}
	c, freshness := w.connect("leaf"), atLeast(member.write(pairs...))
	countFetches := func() int {
		initialCount := member.readKeyCount
		for end := len(keys); end > 0; end -= keysPerRead {
			c.expectValues(c.sendRead(freshness, keys[end-keysPerRead:end]...), values[end-keysPerRead:end]...)
		}
		return member.readKeyCount - initialCount
	}
	countFetches()
	if count := countFetches(); count > 0 {
		t.Errorf("%d keys were fetched again, expected none", count)
	}
	memory.SetBufferBytes(32 << 20)
	memory.SetBufferBytes(0)
	if count := countFetches(); count < len(keys)/3 || count > len(keys)*2/3 {
		t.Errorf("%d of %d keys were fetched after the cache yielded, expected about half", count, len(keys))
	}
}
