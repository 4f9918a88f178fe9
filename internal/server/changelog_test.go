package server

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/fingerprint"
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
		log.add(version, &wire.Changes{From: version, Keys: keys}, time.Duration(version)*time.Second)
		since := version - min(version, random.Uint64N(200))
		if changes := log.getChanges(since, version+1); changes.From != since || !bytes.Equal(changes.Keys, stream[offsets[since]:]) {
			t.Fatalf("changes from version %d to %d start at %d with %d bytes, expected the last %d bytes that were added",
				since, version+1, changes.From, len(changes.Keys), len(stream)-offsets[since])
		}
	}
	if len(log.keys.storage) > 2*minChangeBytes {
		t.Errorf("storage has %d bytes after %d were added, expected at most %d", len(log.keys.storage), len(stream), 2*minChangeBytes)
	}
}

func TestChangeLogFollowsTheWriteRate(t *testing.T) {
	var log changeLog
	var version uint64
	// Each version takes a millisecond.
	addVersions := func(versionCount, keysPerVersion int) {
		keys := make([]byte, wire.FingerprintBytes*keysPerVersion)
		for range versionCount {
			log.add(version, &wire.Changes{From: version, Keys: keys}, time.Duration(version)*time.Millisecond)
			version++
		}
	}
	addVersions(10_000, 400)
	if since := version - 3250; log.getChanges(since, version).From != since {
		t.Errorf("the log starts at version %d, expected at most %d at 400,000 keys a second", log.records[0].from, since)
	}
	if addVersions(1000, 10_000); len(log.keys.data) > maxChangeBytes {
		t.Errorf("the log has %d bytes, expected at most %d", len(log.keys.data), maxChangeBytes)
	}
	if addVersions(100_000, 30); len(log.keys.storage) > 2*minChangeBytes {
		t.Errorf("storage has %d bytes after the rate has fallen, expected at most %d", len(log.keys.storage), 2*minChangeBytes)
	}
}

func TestStepWithOmittedFingerprintsInvalidatesEverything(t *testing.T) {
	var keyFingerprints []byte
	for keyCount := 1; keyCount < fingerprint.MaxStepCount+10; keyCount++ {
		keyFingerprints = fingerprint.Hasher(1).AppendKey(keyFingerprints, "key")
		var changes wire.Changes
		DescribeChanges(&changes, 1, 10, 20, keyFingerprints, nil)
		expectedFrom, expectedBytes := uint64(10), keyCount*wire.FingerprintBytes
		if keyCount > fingerprint.MaxStepCount {
			expectedFrom, expectedBytes = 20, 0
		}
		if changes.From != expectedFrom || len(changes.Keys) != expectedBytes {
			t.Fatalf("%d keys gave %d bytes from version %d, expected %d from %d", keyCount, len(changes.Keys), changes.From, expectedBytes, expectedFrom)
		}
	}
}
