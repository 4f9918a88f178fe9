package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/platform/transport"
)

func TestReadsOfAConstantlyWrittenKeyTakeOneFetch(t *testing.T) {
	const readCount = 500
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("relay", broker.Config{LinkDelay: transport.Delay{Base: 5 * time.Millisecond}}, "member")
	c := w.connect("relay")
	for index := range readCount {
		member.write("hot", "value")
		c.sendRead(atLeast(0), "hot", fmt.Sprint("cold/", index))
		w.Run(time.Millisecond)
	}
	for id := range uint64(readCount) {
		c.expectValues(id+1, "value", "")
	}
	if limit := 2 * readCount * 21 / 20; member.readKeyCount > limit {
		t.Errorf("the member served %d keys for %d reads of 2 keys, expected at most %d", member.readKeyCount, readCount, limit)
	}
}
