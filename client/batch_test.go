package client

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestBatchWaitsForOneOfItsOwnKeys(t *testing.T) {
	broker := startBroker(t, replyInOrder(newRefusal(kv.CodePermissionDenied)))
	batch := dialSession(t, broker).NewBatch()
	// A reused batch keeps its keys in one block.
	for range 4 {
		batch.Reset()
		for _, key := range []string{"job/1/size", "job/1/address/12"} {
			expectError(t, batch.AddKey([]byte(key)), nil)
		}
	}
	expectError(t, batch.WaitForKey(newContext(t, time.Minute), batch.Keys()[1]), ErrPermissionDenied)
	expectEqual(t, "key of the request", string(getRequests[*wire.WaitKey](broker)[0].Key), "job/1/address/12")
}
