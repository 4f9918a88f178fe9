package faults

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/poll"
)

// A stream is a key that only receives appends, as Follow requires. Each of a follower's
// responses holds the whole value, so streams are short and follow one another.
const (
	streamAppendCount = 16
	streamTerminator  = "."
	maxAppendDelay    = 100 * time.Millisecond
	// One append in largeAppendInterval is large, so that values change from inline to several chunks.
	largeAppendInterval = 10
	// A follower resumes through another client after one entry in resumeInterval.
	resumeInterval = 6
)

// runStreams writes streams until the load stops. Two followers read each.
func (l *Load) runStreams(ctx context.Context) {
	id := l.allocateSessionID()
	random := rand.New(rand.NewPCG(l.config.Seed, uint64(id)))
	session := drawElement(random, l.allClients).NewSession()
	for streamIndex := 0; !l.hasStopped(); streamIndex++ {
		key := fmt.Sprintf("%sstream/%d/%d", keyPrefix, l.config.Clock, streamIndex)
		for range 2 {
			l.watchers.followerCount.Add(1)
			l.watchers.running.Go(func() { l.runFollower(ctx, key) })
		}
		for appendIndex, isTerminated := 0, false; !isTerminated; appendIndex++ {
			record, isStopped := fmt.Appendf(nil, "%d;", appendIndex), l.hasStopped()
			if random.IntN(largeAppendInterval) == 0 {
				record = bytes.Repeat(record, 1+random.IntN(tree.ChunkBytes/len(record)))
			}
			isLast, timeout := appendIndex >= streamAppendCount || isStopped, drawElement(random, callTimeouts)
			if isLast {
				record = append(record, streamTerminator...)
			}
			if l.hasHealed() {
				timeout = l.config.RecoveryTimeout
			} else if isStopped {
				return
			}
			operation := l.recorder.Begin(id, buildAppendRequest(key, appendIndex, record), timeout)
			l.executeCall(session, operation)
			isTerminated = isLast && operation.Error == "" || isStopped
			time.Sleep(drawDuration(random, maxAppendDelay))
		}
	}
}

func buildAppendRequest(key string, appendIndex int, record []byte) checker.Request {
	return checker.Request{Kind: checker.KindCommit, Txn: kv.Txn{Operations: []kv.Operation{
		client.AddOperation(fmt.Sprint(key, "/marker/", appendIndex), 1), client.AppendOperation(key, record),
	}}}
}

// runFollower follows key to its terminator, after which an earlier append with an unknown outcome may still be
// applied. After each entry, the bytes so far must equal the model at that entry's snapshot.
func (l *Load) runFollower(ctx context.Context, key string) {
	id, mirror := l.allocateSessionID(), checker.NewMirror(client.WatchKey(key))
	random := rand.New(rand.NewPCG(l.config.Seed, uint64(id)))
	var value []byte
	for freshness := client.Eventual(); !bytes.Contains(value, []byte(streamTerminator)); freshness = client.AtLeast(mirror.Snapshot) {
		operation := l.recorder.Begin(id, mirror.BuildRequest(), 0)
		for entry, err := range drawElement(random, l.allClients).NewSession().Follow(ctx, key, len(value), freshness) {
			if err != nil {
				l.reportWatchEnd(ctx, key, err)
				return
			}
			value = append(value, entry.Value...)
			entry.Value = value
			l.recorder.Finish(operation, mirror.ApplyBatch(entry.Snapshot, false, []kv.Entry{entry}))
			if bytes.Contains(value, []byte(streamTerminator)) || random.IntN(resumeInterval) == 0 {
				break
			}
			if random.IntN(stallInterval) == 0 {
				poll.Sleep(ctx, drawDuration(random, maxStallTime))
			}
			operation = l.recorder.Begin(id, mirror.BuildRequest(), 0)
		}
	}
	l.watchers.followerCount.Add(-1)
}
