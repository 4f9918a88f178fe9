package faults

import (
	"bytes"
	"context"
	"fmt"
	"iter"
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
		key := l.formatStreamKey(streamIndex)
		for range 2 {
			l.watchers.followerCount.Add(1)
			l.watchers.running.Go(func() {
				if l.runFollower(ctx, &checker.Cursor{Target: client.WatchKey(key)}, l.followThroughClient) {
					l.watchers.followerCount.Add(-1)
				}
			})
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

func (l *Load) formatStreamKey(index int) string {
	return fmt.Sprintf("%sstream/%d/%d", keyPrefix, l.config.Clock, index)
}

func buildAppendRequest(key string, appendIndex int, record []byte) checker.Request {
	return checker.Request{Kind: checker.KindCommit, Txn: kv.Txn{Operations: []kv.Operation{
		client.AddOperation(fmt.Sprint(key, "/marker/", appendIndex), 1), client.AppendOperation(key, record),
	}}}
}

// followFunction starts Follow or FollowSequence at cursor.
type followFunction func(ctx context.Context, random *rand.Rand, cursor *checker.Cursor) iter.Seq2[kv.Entry, error]

func (l *Load) followThroughClient(ctx context.Context, random *rand.Rand, cursor *checker.Cursor) iter.Seq2[kv.Entry, error] {
	session, freshness := drawElement(random, l.allClients).NewSession(), client.Eventual()
	if !cursor.Snapshot.IsZero() {
		freshness = client.AtLeast(cursor.Snapshot)
	}
	if cursor.Target.IsPrefix {
		return session.FollowSequence(ctx, cursor.Target.Key, cursor.LastKey, freshness)
	}
	return session.Follow(ctx, cursor.Target.Key, len(cursor.Value), freshness)
}

// runFollower follows a sequence until ctx ends, or a stream to its terminator, after which an earlier append
// with an unknown outcome may still be applied. It reports whether it has read a terminator.
func (l *Load) runFollower(ctx context.Context, cursor *checker.Cursor, follow followFunction) bool {
	id := l.allocateSessionID()
	random := rand.New(rand.NewPCG(l.config.Seed, uint64(id)))
	for {
		operation := l.recorder.Begin(id, cursor.BuildRequest(), 0)
		for entry, err := range follow(ctx, random, cursor) {
			if err != nil {
				l.reportWatchEnd(ctx, cursor.Target.Key, err)
				return false
			}
			l.recorder.Finish(operation, cursor.ApplyEntry(entry))
			if bytes.Contains(cursor.Value, []byte(streamTerminator)) {
				return true
			}
			if random.IntN(resumeInterval) == 0 {
				break
			}
			if random.IntN(stallInterval) == 0 {
				poll.Sleep(ctx, drawDuration(random, maxStallTime))
			}
			operation = l.recorder.Begin(id, cursor.BuildRequest(), 0)
		}
	}
}
