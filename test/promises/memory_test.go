package promises

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	overloadDuration = 10 * time.Second
	floodBatchSize   = 64
	// The bounds on resident memory that the brokers keep under any load.
	maxLeafBytes  = 128 << 20
	maxRelayBytes = 1 << 30
)

// overload is a set of loads on one broker. They run until ctx ends.
type overload struct {
	*fixture
	ctx     context.Context
	broker  *devcluster.Node
	keys    [][]byte
	callers sync.WaitGroup
	// hasCallLimit keeps the Go client's limit on concurrent calls for the greedy loads.
	hasCallLimit bool
	// Of the flooding connections and the Redis clients.
	sequence, successCount, refusalCount, logIndex atomic.Uint64
}

// startGreedyLoads gives each load a connection of its own.
func (o *overload) startGreedyLoads(loads ...greedyLoad) {
	ctx := o.ctx
	if !o.hasCallLimit {
		ctx = clientcore.WithoutCallLimit(ctx)
	}
	for _, load := range loads {
		session := testcluster.Dial(o.T, o.broker).NewSession()
		for range load.callerCount {
			o.callers.Go(func() {
				for o.ctx.Err() == nil {
					if load.sendRequest(ctx, session, int64(o.sequence.Add(1))) != nil {
						poll.Sleep(o.ctx, 10*pollInterval)
					}
				}
			})
		}
	}
}

func appendFrame(buffer []byte, id uint64, message wire.Message) []byte {
	frame := new(wire.Codec).AppendFrame(nil, id, message)
	return wire.AppendWithLength(buffer, frame)
}

// startConnections is startSocketConnections on the native protocol, and sends Hello.
func (o *overload) startConnections(count int, use func(net.Conn)) {
	o.startSocketConnections(o.broker.Endpoint, count, func(conn net.Conn) {
		if _, err := conn.Write(appendFrame(nil, 0, &wire.Hello{Protocol: wire.ProtocolVersion})); err == nil {
			use(conn)
		}
	})
}

// startSocketConnections runs use on count connections, each of which is dialed again when use returns.
func (o *overload) startSocketConnections(path string, count int, use func(net.Conn)) {
	for range count {
		o.callers.Go(func() {
			for ; o.ctx.Err() == nil; poll.Sleep(o.ctx, pollInterval) {
				conn, err := net.Dial("unix", path)
				if err != nil {
					continue
				}
				stop := context.AfterFunc(o.ctx, func() { _ = conn.Close() })
				use(conn)
				stop()
				_ = conn.Close()
			}
		})
	}
}

// writeRequests sends requests as fast as the broker reads them, whatever it answers.
func (o *overload) writeRequests(conn net.Conn, buildRequest func(sequence uint64) wire.Message) {
	for err := error(nil); err == nil; {
		var batch []byte
		for range floodBatchSize {
			sequence := o.sequence.Add(1)
			batch = appendFrame(batch, sequence, buildRequest(sequence))
		}
		_, err = conn.Write(batch)
	}
}

func (o *overload) startFlood(connectionCount int, buildRequest func(sequence uint64) wire.Message) {
	o.startConnections(connectionCount, func(conn net.Conn) {
		o.callers.Go(func() { o.writeRequests(conn, buildRequest) })
		reader := wire.NewFrameReader(conn)
		for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
			var reply wire.CommitReply
			if messageType, id, body, _ := wire.SplitFrame(frame); messageType == wire.TypeError ||
				messageType == wire.TypeCommitReply && new(wire.Codec).Parse(body, &reply) == nil && reply.Result != kv.CodeOK {
				o.refusalCount.Add(1)
			} else if id != 0 {
				o.successCount.Add(1)
			}
			if reply.LogIndex != 0 {
				o.logIndex.Store(reply.LogIndex)
			}
		}
	})
}

func (o *overload) startCommitFlood() {
	body := wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{client.PutOperation("flood", make([]byte, 100))}}}
	_, _ = rand.Read(body.ID.Client[:])
	o.startFlood(8, func(sequence uint64) wire.Message {
		unique := body
		unique.ID.Sequence, unique.RecentIndex = sequence, o.logIndex.Load()
		return &wire.Commit{Timeout: 2 * time.Second, Body: new(wire.Codec).Append(nil, &unique)}
	})
}

func (o *overload) startMissFlood() {
	o.startFlood(8, func(sequence uint64) wire.Message {
		return &wire.Read{Timeout: 2 * time.Second, Keys: [][]byte{fmt.Append(nil, "absent/", sequence)}}
	})
}

func (o *overload) startStalledReaders() {
	o.startConnections(300, func(conn net.Conn) {
		o.writeRequests(conn, func(sequence uint64) wire.Message {
			return &wire.Read{Timeout: 2 * time.Second, Keys: o.keys[sequence*64%9900:][:64]}
		})
	})
}

func (o *overload) startPartialRequests() {
	o.startConnections(8000, func(conn net.Conn) {
		if _, err := conn.Write(append(wire.AppendLength(nil, 2040), make([]byte, 2000)...)); err == nil {
			<-o.ctx.Done()
		}
	})
}

func (o *overload) startLargestCommits() {
	o.startGreedyLoads(
		commitRepeatedly(2, 2, func(index int) client.Operation {
			return client.PutOperation(fmt.Sprint("large/", index), make([]byte, client.MaxValueBytes-100))
		}),
		commitRepeatedly(1, 100_000, func(index int) client.Operation { return client.DeleteOperation(fmt.Sprintf("%0330d", index)) }))
}

func (o *overload) startSnapshotReads() {
	_, keys := buildPuts("wide/", len(o.keys), nil)
	o.startGreedyLoads(greedyLoad{32, func(ctx context.Context, session *client.Session, _ int64) error {
		snapshot, err := session.Snapshot(ctx)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return dropResult(snapshot.GetMany(ctx, keys))
	}})
}

func listOverloads() map[string][]func(*overload) {
	startReads := func(o *overload) { o.startGreedyLoads(slices.Collect(maps.Values(listReadLoads()))...) }
	startCommits := func(o *overload) { o.startGreedyLoads(slices.Collect(maps.Values(listCommitLoads()))...) }
	startWideReads := func(o *overload) { o.startGreedyLoads(listReadLoads()["20 MB reads"]) }
	stalled, largest := (*overload).startStalledReaders, (*overload).startLargestCommits
	commitFlood, missFlood := (*overload).startCommitFlood, (*overload).startMissFlood
	overloads := map[string][]func(*overload){
		"largest commits":                     {largest},
		"largest commits and stalled readers": {largest, stalled},
		"largest commits and largest reads":   {largest, startWideReads},
		"snapshot reads":                      {(*overload).startSnapshotReads},
		"greedy readers":                      {startReads},
		"commit flood":                        {commitFlood},
		"miss flood":                          {missFlood},
		"all":                                 {largest, stalled, startReads, startCommits, commitFlood, missFlood, (*overload).startPartialRequests},
	}
	// Fewer waiting requests leave the caches and the buffers more memory.
	overloads["all within the call limit"] = slices.Insert(slices.Clone(overloads["all"]), 0, func(o *overload) { o.hasCallLimit = true })
	for name, start := range listRedisOverloads() {
		overloads["redis "+name] = []func(*overload){start}
		overloads["redis all"] = append(overloads["redis all"], start)
	}
	for _, name := range []string{"redis values", "redis largest commits", "redis longest commits", "redis all"} {
		overloads[name+" and all native"] = slices.Concat(overloads[name], overloads["all"])
	}
	return overloads
}

// Without the flag -audit, this is the one overload that checks the memory bounds. It asserts no duration.
func TestLeafStaysWithinItsMemoryBound(t *testing.T) {
	if hasRaceDetector() {
		t.Skip("the race detector multiplies resident memory")
	}
	f, overloads := startFixture(t, devcluster.Options{BrokerCount: 2, Fanout: 1}), listOverloads()
	f.runOverload(f.Brokers[1], slices.Concat(overloads["largest commits and stalled readers"], overloads["redis largest commits"]))
	f.checkPeakMemory()
}

// The brokers must stay within their memory bounds under each overload, and serve another client after it.
// The test logs the figures of docs/performance.md.
func TestBrokerSurvivesCombinedOverloads(t *testing.T) {
	requireAuditFlag(t)
	overloads := listOverloads()
	for _, name := range slices.Sorted(maps.Keys(overloads)) {
		for index, role := range []string{"relay", "leaf"} {
			t.Run(role+"/"+name, func(t *testing.T) {
				f := startFixture(t, devcluster.Options{BrokerCount: 2, Fanout: 1})
				other := f.runOverload(f.Brokers[index], overloads[name])
				stopTime := time.Now()
				for f.probeService(other) > maxRecoveryTime/4 && !t.Failed() {
					continue
				}
				t.Logf("recovery took %s", time.Since(stopTime).Round(time.Millisecond))
				f.checkPeakMemory()
			})
		}
	}
}

// runOverload returns, once the loads have ended, a session that was idle during them.
func (f *fixture) runOverload(broker *devcluster.Node, starters []func(*overload)) *client.Session {
	o, other := &overload{fixture: f, broker: broker}, testcluster.Dial(f.T, broker).NewSession()
	// These reads and the listing fill both caches of a leaf. The reads are small, so that the entry cache does not yield.
	for _, prefix := range []string{"first/", "second/", "third/", "wide/"} {
		operations, keys := buildPuts(prefix, 10_000, make([]byte, 2000))
		f.CommitOperations(testcluster.Dial(f.T, f.Brokers[0]).NewSession(), operations...)
		o.keys = nil
		for chunk := range slices.Chunk(keys, 500) {
			requireNoError(f.T, dropResult(other.GetMany(f.Ctx, chunk, client.Latest())))
		}
		for _, key := range keys {
			o.keys = append(o.keys, []byte(key))
		}
	}
	requireNoError(f.T, dropResult(collectEntries(other.List(f.Ctx, "wide/"))))
	ctx, cancel := context.WithTimeout(f.Ctx, overloadDuration)
	defer cancel()
	o.ctx = ctx
	for _, start := range starters {
		start(o)
	}
	o.callers.Wait()
	f.T.Logf("flood: %d served, %d refused", o.successCount.Load(), o.refusalCount.Load())
	return other
}

// checkPeakMemory fails the test if the relay or the leaf has ever had more resident memory than its bound.
func (f *fixture) checkPeakMemory() {
	relayBytes, leafBytes := f.readPeakBytes(f.Brokers[0]), f.readPeakBytes(f.Brokers[1])
	f.T.Logf("peak RSS: relay %d MiB, leaf %d MiB", relayBytes>>20, leafBytes>>20)
	if (relayBytes > maxRelayBytes || leafBytes > maxLeafBytes) && !hasRaceDetector() {
		f.T.Errorf("the relay had %d and the leaf %d resident bytes, expected at most %d and %d", relayBytes, leafBytes, maxRelayBytes, maxLeafBytes)
	}
}

// hasRaceDetector reports whether the test, and therefore each node, was built with -race.
func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func (f *fixture) readPeakBytes(node *devcluster.Node) uint64 {
	process, err := procfs.NewProc(node.PID())
	requireNoError(f.T, err)
	status, err := process.NewStatus()
	requireNoError(f.T, err)
	if status.VmHWM == 0 {
		f.T.Fatal("the kernel reports no VmHWM")
	}
	return status.VmHWM
}
