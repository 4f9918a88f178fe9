package broker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
)

func TestTimeoutNamesWhatTheReadWaitedFor(t *testing.T) {
	const timeout, linkDelay = 50 * time.Millisecond, 200 * time.Millisecond
	keys := make([][]byte, kv.MaxReadKeys)
	for index := range keys {
		keys[index] = fmt.Append(nil, index)
	}
	buildRead := func(mode wire.Mode, version uint64, keyCount int) wire.Message {
		return &wire.Read{Timeout: timeout, Freshness: wire.Freshness{Mode: mode, Version: version}, Keys: keys[:keyCount]}
	}
	const satisfied = "; the broker has version 2, which satisfies the required version 1"
	// The last request of each case must time out with the case's name.
	for expected, requests := range map[string][]wire.Message{
		"a newer version: version 9 is required, and the broker has version 2": {buildRead(wire.ModeAtLeast, 9, 1)},
		"a newer version: version 8 is required, and the broker has version 2": {buildRead(wire.ModeAtLeast, 8, 0)},

		"confirmation of the latest version":                {buildRead(wire.ModeLatest, 1, 1)},
		"a fetch of keys from the parent" + satisfied:       {buildRead(wire.ModeAtLeast, 1, 1)},
		"a fetch of tree nodes from the parent" + satisfied: {&wire.List{Timeout: timeout, Freshness: atLeast(1)}},
		"the parent to pin the snapshot" + satisfied:        {buildRead(wire.ModeExact, 1, 1)},
		"the key to be written" + satisfied:                 {&wire.WaitKey{Timeout: 3 * linkDelay, Freshness: atLeast(1), Key: keys[0]}},
		"its turn in the broker's read queue" + satisfied:   {buildRead(wire.ModeAtLeast, 1, len(keys)), buildRead(wire.ModeAtLeast, 1, 2000)},
	} {
		w := newTestWorld(t)
		member := w.startMember("member", 1)
		member.write("key", "1")
		member.write("key", "2")
		w.startBroker("leaf", broker.Config{LinkDelay: transport.Delay{Base: linkDelay}}, "member")
		c := w.connect("leaf")
		for _, request := range requests {
			c.send(request)
		}
		if err := c.expectError(c.lastID, kv.CodeNotFresh); !strings.Contains(err.Error(), "timed out waiting for "+expected) {
			t.Errorf("error is %q, expected a timeout waiting for %q", err, expected)
		}
	}
}
