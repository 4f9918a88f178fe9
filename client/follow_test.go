package client

import (
	"crypto/rand"
	"testing"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/tree"
	"holloway.example/rootcast/internal/wire"
)

func TestFollowReadsThePrefixFromABrokerThatSendsNoManifest(t *testing.T) {
	const offset = 2 * tree.ChunkBytes
	value := make([]byte, offset+3)
	_, _ = rand.Read(value)
	editor := tree.New(1).Edit()
	editor.Put("log", value, 1)
	content, _ := editor.Finish()
	item, _, _ := content.View().Get([]byte("log"))
	broker := startBroker(t, replyInOrder(&wire.ReadReply{Version: 1, Items: []kv.Item{item}},
		&wire.ValueReply{Data: value[offset:]}, newRefusal(kv.CodeInvalidArgument), &wire.ValueReply{Data: value}))
	var followed []byte
	for entry, err := range dialSession(t, broker).Follow(newContext(t, testTimeout), "log", offset) {
		expectError(t, err, nil)
		followed = entry.Value
		break
	}
	expectEqual(t, "followed bytes", string(followed), string(value[offset:]))
}
