package loadsim

import (
	"fmt"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// valueBytes makes a commit of one key as large as the mean one of the jobs workload.
	valueBytes          = 400
	jobCount, rankCount = 100, 20
)

// DrawValue returns incompressible bytes. It leaves World.Random unchanged.
func (c *Cluster) DrawValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, err := c.load.contentSource.Read(value)
	mustSucceed(err)
	return value
}

// drawRank returns one of jobCount*rankCount ranks, whose numbers have as many digits as in a large benchmark.
func (l *load) drawRank() (job keyspace.Job, rank int) {
	jobHash := keyspace.Mix(uint64(1 + l.cluster.Random.IntN(jobCount)))
	return keyspace.NewJob(keyspace.KindJob, int(jobHash%64), jobHash>>8%1000), int(jobHash>>32%1000) + l.cluster.Random.IntN(rankCount)
}

func (l *load) drawKey() string {
	if l.cluster.scale.HasJobCommits {
		job, rank := l.drawRank()
		return job.Key(rank, keyspace.SlotState).String()
	}
	return fmt.Sprintf("job/%d/%d", l.cluster.Random.IntN(jobCount), l.cluster.Random.IntN(rankCount))
}

// drawPuts ignores maxKeyCount without Scale.HasJobCommits.
func (l *load) drawPuts(maxKeyCount int) []kv.Operation {
	if !l.cluster.scale.HasJobCommits {
		return []kv.Operation{{Kind: kv.OperationPut, Key: l.drawKey(), Value: l.cluster.DrawValue(valueBytes)}}
	}
	job, rank := l.drawRank()
	puts := make([]kv.Operation, 1+l.cluster.Random.IntN(maxKeyCount))
	for index := range puts {
		key := job.Key(rank, keyspace.SlotState+index)
		puts[index] = kv.Operation{Kind: kv.OperationPut, Key: key.String(), Value: keyspace.Values{}.Append(nil, key, keyspace.WriteID(l.commitCount))}
	}
	return puts
}
