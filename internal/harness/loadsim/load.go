package loadsim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// unanswered is the latency of a call until it succeeds.
const unanswered = time.Duration(math.MaxInt64)

// Series holds the latency of each call, in order of their starts.
type Series struct{ startTimes, latencies []time.Duration }

func (s *Series) startCall(now time.Duration) (finish func(now time.Duration)) {
	index := len(s.startTimes)
	s.startTimes, s.latencies = append(s.startTimes, now), append(s.latencies, unanswered)
	return func(now time.Duration) { s.latencies[index] = now - s.startTimes[index] }
}

// MeasureQuantile covers the calls that started in [startTime, endTime), of which there must be one.
func (s *Series) MeasureQuantile(quantile float64, startTime, endTime time.Duration) time.Duration {
	first, _ := slices.BinarySearch(s.startTimes, startTime)
	end, _ := slices.BinarySearch(s.startTimes, endTime)
	sorted := slices.Sorted(slices.Values(s.latencies[first:end]))
	return sorted[int(quantile*float64(len(sorted)-1))]
}

// load is an open loop of calls through every leaf. Relays have no clients, which could only share their slowdowns.
type load struct {
	cluster         *Cluster
	clients         []*client
	handoffs, reads Series
	requestCount    int
	commitCount     uint64
	codec           wire.Codec
	contentSource   *rand.ChaCha8
}

// Handoffs returns the latencies from the start of a commit until its read through another leaf.
func (c *Cluster) Handoffs() *Series { return &c.load.handoffs }

// Reads returns the latencies of the other reads.
func (c *Cluster) Reads() *Series { return &c.load.reads }

func (l *load) start(c *Cluster) {
	l.cluster, l.contentSource = c, rand.NewChaCha8([32]byte{})
	loop := c.NewProcess(event.Peer{Role: event.RoleLocal, Name: clientName}).NewLoop()
	for _, leaf := range c.Leaves {
		connected := &client{load: l, calls: map[uint64]func(wire.Type, []byte){}}
		connected.conn = loop.Dial(event.Endpoint{Address: leaf.Name, Service: event.ServiceStore}, connected)
		connected.conn.Send(l.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
		l.clients = append(l.clients, connected)
	}
	l.repeatCalls(c.scale.CommitsPerSecond/4, l.startHandoff)
	l.repeatCalls(c.scale.CommitsPerSecond*3/4, func() { l.drawClient().commit(l.drawPuts(keyspace.StateSlotCount), func(uint64) {}) })
	l.repeatCalls(c.scale.ReadsPerSecond, func() { l.drawClient().read(l.drawKey(), 0, l.reads.startCall(c.Now())) })
}

func (l *load) repeatCalls(callsPerSecond float64, startCall func()) {
	l.cluster.Schedule(time.Duration(l.cluster.Random.ExpFloat64()/callsPerSecond*float64(time.Second)), func() {
		startCall()
		l.repeatCalls(callsPerSecond, startCall)
	})
}

func (l *load) drawClient() *client { return l.clients[l.cluster.Random.IntN(len(l.clients))] }

func (l *load) startHandoff() {
	put, finish := l.drawPuts(1), l.handoffs.startCall(l.cluster.Now())
	l.drawClient().commit(put, func(version uint64) { l.drawClient().read(put[0].Key, version, finish) })
}

// Commit starts a commit beside the load, through the leaf with leafIndex, and calls done once it is applied.
func (c *Cluster) Commit(leafIndex int, operations []kv.Operation, done func()) {
	c.load.clients[leafIndex].commit(operations, func(uint64) { done() })
}

// client is one connection to a leaf.
type client struct {
	load     *load
	conn     event.Conn
	calls    map[uint64]func(wire.Type, []byte)
	lastID   uint64
	logIndex uint64
	mergerID uint64
}

// call sends request, with the backoff of the real client, until it gets a reply that is no error, or Cluster.CallTimeout has passed.
func (c *client) call(request wire.Request, reply wire.Message, done func()) {
	l, startTime := c.load, c.load.cluster.Now()
	var backoff retry.Backoff
	var sendAttempt func()
	sendAttempt = func() {
		l.requestCount++
		c.lastID++
		c.calls[c.lastID] = func(messageType wire.Type, body []byte) {
			switch {
			case l.cluster.CallTimeout != 0 && l.cluster.Now()-startTime > l.cluster.CallTimeout:
			case messageType == wire.TypeError:
				l.cluster.Schedule(l.cluster.DrawDuration(backoff.NextRange()), sendAttempt)
			default:
				mustSucceed(l.codec.Parse(body, reply))
				done()
			}
		}
		c.conn.Send(l.codec.AppendFrame(nil, c.lastID, request))
	}
	sendAttempt()
}

func (c *client) commit(operations []kv.Operation, done func(version uint64)) {
	c.load.commitCount++
	body := wire.CommitBody{RecentIndex: c.logIndex, Txn: kv.Txn{Operations: operations}}
	copy(body.ID.Client[:], c.load.cluster.DrawValue(len(body.ID.Client)))
	var reply wire.CommitReply
	c.call(&wire.Commit{Timeout: retry.FirstAttemptTimeout, Body: c.load.codec.Append(nil, &body)}, &reply, func() {
		if reply.Result != kv.CodeOK {
			panic(fmt.Sprintf("a commit has result %s: %s", reply.Result, reply.Message))
		}
		c.logIndex = max(c.logIndex, reply.LogIndex)
		c.load.cluster.AnsweredCommitCount++
		done(reply.Version)
	})
}

func (c *client) read(key string, version uint64, finish func(now time.Duration)) {
	var reply wire.ReadReply
	request := &wire.Read{Timeout: retry.FirstAttemptTimeout, Freshness: wire.Freshness{Version: version}, Keys: [][]byte{[]byte(key)}}
	c.call(request, &reply, func() {
		if actual := reply.Items[0].Version; actual < version {
			panic(fmt.Sprintf("key %q has version %d, expected at least %d", key, actual, version))
		}
		finish(c.load.cluster.Now())
	})
}

// HandleFrame implements event.Handler.
func (c *client) HandleFrame(frame []byte) {
	messageType, id, body, err := wire.SplitFrame(frame)
	mustSucceed(err)
	if handle := c.calls[id]; handle != nil {
		delete(c.calls, id)
		handle(messageType, body)
	} else if messageType == wire.TypeWelcome {
		var welcome wire.Welcome
		mustSucceed(c.load.codec.Parse(body, &welcome))
		c.mergerID, c.logIndex = welcome.MergerID, welcome.Head.LogIndex
	}
}

// HandleClose implements event.Handler. No scenario stops a leaf.
func (c *client) HandleClose(err error) { panic(err) }
