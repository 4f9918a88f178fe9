package client

import (
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestFollowSequenceSkipsThePagesOfATrim(t *testing.T) {
	broker := startBroker(t, func(request wire.Message) wire.Message {
		switch request := request.(type) {
		case *wire.Watch:
			if len(request.Start) > 0 {
				return newRefusal(kv.CodeInvalidArgument)
			}
			deletions := []wire.ListEntry{{Key: []byte("log/1")}}
			return &wire.WatchReply{ListReply: wire.ListReply{Version: 9, Entries: deletions, Next: []byte("log/2")}, Base: request.Since}
		case *wire.List:
			if len(request.Start) == 0 {
				return newPage(6, "log/7", "")
			}
			return newPage(9, "log/8", "")
		}
		return &wire.PinReply{}
	})
	var keys []string
	for entry, err := range dialSession(t, broker).FollowSequence(newContext(t, testTimeout), "log/", "") {
		expectError(t, err, nil)
		if keys = append(keys, entry.Key); len(keys) == 2 {
			break
		}
	}
	expectEqual(t, "keys", strings.Join(keys, " "), "log/7 log/8")
	listing := getRequests[*wire.List](broker)[1]
	expectEqual(t, "start", string(listing.Start), "log/7\x00")
	expectEqual(t, "freshness", listing.Freshness, wire.Freshness{Version: 9})
}

func TestFollowSequenceAdvancesThroughPagesOfOneKey(t *testing.T) {
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if list, isList := request.(*wire.List); isList && string(list.Start) <= "log/7" {
			return newPage(6, "log/7", "log/8")
		}
		return newPage(6, "log/8", "")
	})
	for entry, err := range dialSession(t, broker).FollowSequence(newContext(t, testTimeout), "log/", "log/7") {
		expectError(t, err, nil)
		expectEqual(t, "key", entry.Key, "log/8")
		break
	}
	expectEqual(t, "count of listings", len(getRequests[*wire.List](broker)), 1)
}
