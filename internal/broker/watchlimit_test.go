package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestLeafServesTwentyThousandWatchesAndRefusesThoseAboveItsLimit(t *testing.T) {
	const servedCount, sentCount = 20_000, 25_000
	for _, isRestricted := range []bool{false, true} {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		w.startBroker("leaf", broker.Config{}, "member")
		member.setGrants(writableGrant)
		c := w.connect("leaf")
		if isRestricted {
			c = w.connectUser()
		}
		formatKey := func(index int) string { return fmt.Sprintf("own/%060d", index) }
		var ids []uint64
		for index := range sentCount {
			ids = append(ids, c.send(&wire.Watch{Timeout: time.Minute, Since: 1, Target: kv.WatchTarget{Key: formatKey(index)}}))
		}
		w.Run(time.Second)
		refusedCount := len(c.frames)
		if refusedCount == 0 || refusedCount > sentCount-servedCount {
			t.Fatalf("%d of %d watches were refused, expected at least %d to be served", refusedCount, sentCount, servedCount)
		}
		for _, id := range ids[sentCount-refusedCount:] {
			_ = c.expectError(id, kv.CodeQuotaExceeded)
		}
		c.expectValues(c.sendRead(atLeast(0), "own/other"), "")
		member.write(formatKey(servedCount-1), "new")
		c.expectChanges(ids[servedCount-1], formatKey(servedCount-1)+"=new")
	}
}
