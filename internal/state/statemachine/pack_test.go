package statemachine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// buildJobEntry returns an entry with commits of eight clients, and the size of its keys and values. The last partCount are parts of a merged commit.
func buildJobEntry(commitCount, partCount int) (data []byte, payloadBytes int) {
	source := rand.NewChaCha8([32]byte{})
	var batch, parts []byte
	for index := range commitCount {
		operation := kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("job/%d/rank/%d/address", index%3, index), Value: make([]byte, 100)}
		_, _ = source.Read(operation.Value)
		body := wire.CommitBody{ID: wire.CommitID{Client: [16]byte{byte(index % 8), 1}, Sequence: uint64(index)}, RecentIndex: 1 << 20}
		body.Txn.Operations = []kv.Operation{operation}
		if index < commitCount-partCount {
			batch = AppendCommit(batch, 1<<62+uint64(index), new(wire.Codec).Append(nil, &body))
		} else {
			body.ID = wire.NewPartID(testGroup, body.ID)
			parts = replicated.AppendSized(parts, new(wire.Codec).Append(nil, &body))
		}
		payloadBytes += len(operation.Key) + len(operation.Value)
	}
	if partCount > 0 {
		batch = AppendCommit(batch, 1<<62, new(wire.Codec).Append(nil, &wire.CommitBody{Txn: wire.NewMergedTxn("job/barrier", parts)}))
	}
	return EncodeEntry(1, AppendPause(batch, 1)), payloadBytes
}

func TestPackingRemovesMostOverhead(t *testing.T) {
	data, payloadBytes := buildJobEntry(200, 0)
	packed := new(Packer).PackEntry(data)
	if unpacked, err := UnpackEntry(packed); err != nil || !bytes.Equal(unpacked, data) {
		t.Fatalf("UnpackEntry returned other data, with error %v", err)
	}
	if overheadBytes := len(data) - payloadBytes; len(packed)-payloadBytes > overheadBytes/2 {
		t.Errorf("packed %d bytes into %d, expected at most half of the %d bytes beside keys and values", len(data), len(packed), overheadBytes)
	}
}

func TestPackingShortensParts(t *testing.T) {
	const partCount, expectedSavedBytes = 100, 24
	data, _ := buildJobEntry(partCount, partCount)
	packed := new(Packer).PackEntry(data)
	if unpacked, err := UnpackEntry(packed); err != nil || !bytes.Equal(unpacked, data) {
		t.Fatalf("UnpackEntry returned other data, with error %v", err)
	}
	if len(data)-len(packed) < partCount*expectedSavedBytes {
		t.Errorf("packed %d bytes into %d, expected at least %d fewer for each of %d parts", len(data), len(packed), expectedSavedBytes, partCount)
	}
}

func TestPackingKeepsDamagedEntriesAndRefusesDamagedInput(t *testing.T) {
	original, _ := buildJobEntry(30, 10)
	var packer Packer
	random := rand.New(rand.NewPCG(1, 1))
	damageBytes := func(input []byte) []byte {
		damaged := bytes.Clone(input[:len(input)-random.IntN(2)*random.IntN(len(input))])
		damaged[random.IntN(len(damaged))] = byte(random.Uint32())
		return damaged
	}
	for iteration := range 20_000 {
		data := damageBytes(original)
		packed := packer.PackEntry(data)
		if packed == nil {
			continue
		}
		if unpacked, err := UnpackEntry(packed); err != nil || !bytes.Equal(unpacked, data) {
			t.Fatalf("iteration %d: UnpackEntry returned other data, with error %v", iteration, err)
		}
		if _, err := UnpackEntry(packed[:random.IntN(len(packed))]); err == nil {
			t.Fatalf("iteration %d: UnpackEntry accepted a truncated input", iteration)
		}
		_, _ = UnpackEntry(damageBytes(packed)) // It must not panic.
	}
}

// BenchmarkPackParts packs the addresses of 100 ranks that each have their own client.
func BenchmarkPackParts(b *testing.B) {
	const partCount, valueBytes = 100, 256
	source := rand.NewChaCha8([32]byte{})
	var parts []byte
	for index := range partCount {
		put := kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("job/1234567/0/%d/address", 500_000+109*index), Value: make([]byte, valueBytes)}
		own := wire.CommitID{Sequence: 1}
		_, _ = source.Read(put.Value)
		_, _ = source.Read(own.Client[:])
		body := wire.CommitBody{ID: wire.NewPartID(testGroup, own), RecentIndex: 1<<20 + source.Uint64()%100, Txn: kv.Txn{Operations: []kv.Operation{put}}}
		parts = replicated.AppendSized(parts, new(wire.Codec).Append(nil, &body))
	}
	data := EncodeEntry(1, AppendCommit(nil, 1, new(wire.Codec).Append(nil, &wire.CommitBody{Txn: wire.NewMergedTxn("job/barrier", parts)})))
	var packer Packer
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packer.PackEntry(data)
		}
		b.ReportMetric(float64(len(packer.PackEntry(data)))/partCount, "B/part")
	})
	b.Run("unpack", func(b *testing.B) {
		for packed := packer.PackEntry(data); b.Loop(); {
			_, _ = UnpackEntry(packed)
		}
	})
}
