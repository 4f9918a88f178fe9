package loadsim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"holloway.example/rootcast/internal/bench/keyspace"
	"holloway.example/rootcast/internal/event/simulated"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

// drawEntries returns 64 entries of the jobs workload, and the share of their bytes that is random.
func drawEntries(commitsPerEntry int) (entries [][]byte, randomShare float64) {
	c := &Cluster{World: simulated.NewWorld(1), scale: Scale{HasJobCommits: true}}
	l := &c.load
	l.cluster, l.contentSource = c, rand.NewChaCha8([32]byte{})
	var randomBytes, totalBytes int
	for range 64 {
		var batch []byte
		for range commitsPerEntry {
			l.commitCount++
			maxKeyCount := keyspace.StateSlotCount
			if l.commitCount%4 == 0 {
				maxKeyCount = 1
			}
			body := wire.CommitBody{RecentIndex: 1<<20 + c.Random.Uint64N(5000), Txn: kv.Txn{Operations: l.drawPuts(maxKeyCount)}}
			randomBytes += copy(body.ID.Client[:], c.DrawValue(len(body.ID.Client)))
			for _, put := range body.Txn.Operations {
				randomBytes += len(put.Value)
			}
			batch = statemachine.AppendCommit(batch, 0x5eed5eed12345678+l.commitCount, l.codec.Append(nil, &body))
		}
		entries, totalBytes = append(entries, batch), totalBytes+len(batch)
	}
	return entries, float64(randomBytes) / float64(totalBytes)
}

func BenchmarkCompressEntry(b *testing.B) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	mustSucceed(err)
	for name, encode := range map[string]func(buffer, data []byte) []byte{
		"s2": s2.Encode, "s2-better": s2.EncodeBetter, "zstd": func(buffer, data []byte) []byte { return encoder.EncodeAll(data, buffer[:0]) },
	} {
		for _, commitsPerEntry := range []int{4, 50, 500} {
			b.Run(fmt.Sprint(name, "/", commitsPerEntry), func(b *testing.B) {
				entries, randomShare := drawEntries(commitsPerEntry)
				buffer := make([]byte, 1<<20)
				var inputBytes, outputBytes int
				for index := 0; b.Loop(); index++ {
					entry := entries[index%len(entries)]
					inputBytes, outputBytes = inputBytes+len(entry), outputBytes+len(encode(buffer, entry))
				}
				b.SetBytes(int64(inputBytes / b.N))
				b.ReportMetric(float64(outputBytes)/float64(inputBytes), "ratio")
				b.ReportMetric(randomShare, "least-ratio")
			})
		}
	}
}
