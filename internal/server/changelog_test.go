package server

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/wire"
)

func TestChangeLogReusesStorageAndKeepsItsSuffix(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var log changeLog
	var stream []byte
	var offsets []int // by version
	for version := range uint64(4000) {
		keys := make([]byte, wire.FingerprintBytes*random.IntN(500))
		_, _ = source.Read(keys)
		offsets, stream = append(offsets, len(stream)), append(stream, keys...)
		log.add(version, &wire.Changes{From: version, Keys: keys})
		since := version - min(version, random.Uint64N(200))
		if changes := log.getChanges(since, version+1); changes.From != since || !bytes.Equal(changes.Keys, stream[offsets[since]:]) {
			t.Fatalf("changes from version %d to %d start at %d with %d bytes, expected the last %d bytes that were added",
				since, version+1, changes.From, len(changes.Keys), len(stream)-offsets[since])
		}
	}
	if len(log.keys.storage) > 2*maxChangeBytes {
		t.Errorf("storage has %d bytes after %d were added, expected at most %d", len(log.keys.storage), len(stream), 2*maxChangeBytes)
	}
}
