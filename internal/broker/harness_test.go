package broker_test

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/server"
)

const testTimeout = 5 * time.Second

var discardLogger = slog.New(slog.DiscardHandler)

// testWorld runs real servers and brokers over scripted members.
type testWorld struct {
	*simulated.World
	t       *testing.T
	members []*scriptedMember
}

func newTestWorld(t *testing.T) *testWorld { return &testWorld{World: simulated.NewWorld(1), t: t} }

// scriptedMember is a server.Backend whose history the test writes.
type scriptedMember struct {
	// answersCommits acknowledges each commit at once, without applying it.
	answersCommits bool
	// isRolledBack makes ReadIndex ignore the versions that only other members of the store have.
	isRolledBack bool
	// readIndexError and renewalError, if set, refuse those requests. dropsRenewals answers none.
	readIndexError, renewalError error
	dropsRenewals                bool
	// dropsFullSizePackets applies a packetFilter to each new connection.
	dropsFullSizePackets bool
	// The new connections of filteredPeerName get an outputFilter. stalledOutputCount of them have stalled.
	filteredPeerName   string
	stalledOutputCount int
	world              *testWorld
	process            *simulated.Process
	loop               *simulated.Loop
	server             *server.Server

	// history holds the tree of each version, and oldestVersion the first that has not expired.
	history       []tree.Tree
	oldestVersion uint64
	quorumAge     time.Duration
	leaderName    string
	status        kv.Status

	// finishCommit answers the last commit.
	finishCommit    func(*wire.CommitReply, error)
	commitBodies    []string
	withdrawalCount int

	pinUsers               []uint32
	unpinnedVersions       []uint64
	omitsFingerprints      bool
	renewCount, watchCount int

	fetchedNodeCount, readKeyCount, keyWaitCount, commitCount, confirmCount int
	arrivals                                                                []*wire.ArrivalSets
	// onAccept, if set, observes each new connection.
	onAccept func(event.Peer)
	// onArrival, if set, answers arrivals in place of an immediate release.
	onArrival func(*wire.ArrivalSets, func(*wire.ArriveReply, error))
}

func (w *testWorld) startMember(name string, store kv.StoreID) *scriptedMember {
	m := &scriptedMember{world: w, history: []tree.Tree{tree.New(1)}}
	w.members = append(w.members, m)
	m.process = w.NewProcess(event.Peer{Role: event.RoleMember, Name: name})
	m.loop = m.process.NewLoop()
	m.server = server.New(m.loop, m, server.Options{Logger: discardLogger})
	m.server.SetStore(store, m.getSnapshot(0), 1)
	m.loop.Listen(event.ServiceStore, func(conn event.Conn, peer event.Peer) event.Handler {
		if m.onAccept != nil {
			m.onAccept(peer)
		}
		if peer.Name == m.filteredPeerName {
			conn = &outputFilter{Conn: conn, member: m}
		}
		if m.dropsFullSizePackets {
			return &packetFilter{Handler: m.server.Accept(conn, peer)}
		}
		return m.server.Accept(conn, peer)
	})
	return m
}

func (m *scriptedMember) getSnapshot(version uint64) server.Snapshot {
	content := m.history[version]
	return server.Snapshot{Root: wire.Root{Version: version, Hash: content.Root()}, View: content.View()}
}

// write commits alternating keys and values, and returns the version.
func (m *scriptedMember) write(pairs ...string) uint64 { return m.commit(nil, pairs) }

// commit deletes prefixes and then writes alternating keys and values.
func (m *scriptedMember) commit(prefixes, pairs []string) uint64 {
	version := uint64(len(m.history))
	editor := m.history[version-1].Edit()
	for _, prefix := range prefixes {
		editor.DeletePrefix(prefix)
	}
	var keys []string
	var keyFingerprints []byte
	for index := 0; index < len(pairs); index += 2 {
		editor.Put(pairs[index], []byte(pairs[index+1]), version)
		keys = append(keys, pairs[index])
		keyFingerprints = fingerprint.Hasher(m.server.Store()).AppendKey(keyFingerprints, pairs[index])
	}
	content, _ := editor.Finish()
	m.history = append(m.history, content)
	var changes wire.Changes
	if !m.omitsFingerprints {
		server.DescribeChanges(&changes, m.server.Store(), version-1, version, keyFingerprints, prefixes)
	}
	m.loop.Post(func() {
		m.server.Advance(m.getSnapshot(version), version, &changes)
		m.server.PublishChanges(&server.Transition{
			From: version - 1, To: version, Before: m.history[version-1], After: content, Keys: keys, Prefixes: prefixes,
		})
	})
	return version
}

func (m *scriptedMember) LookupKeys(keys [][]byte, items []kv.Item, missing []int) []int {
	for index, key := range keys {
		items[index], _, _ = m.history[m.server.Version()].View().Get(key)
	}
	m.readKeyCount += len(keys)
	return missing
}

// WaitForKey polls, which is enough to test what the hops below it do.
func (m *scriptedMember) WaitForKey(message *wire.WaitKey, done func(*wire.ReadReply, error)) {
	m.keyWaitCount++
	deadline := m.loop.Now() + message.Timeout
	var timer event.Timer
	timer = m.loop.NewTimer(func() {
		switch item, _, _ := m.history[m.server.Version()].View().Get(message.Key); {
		case item.Exists():
			done(&wire.ReadReply{Version: m.server.Version(), Items: []kv.Item{item}}, nil)
		case m.loop.Now() >= deadline:
			done(nil, kv.ErrNotFresh)
		default:
			timer.Reset(time.Millisecond)
		}
	})
	timer.Reset(0)
}

func (m *scriptedMember) DescribeQuorum() (time.Duration, string) { return m.quorumAge, m.leaderName }

func (m *scriptedMember) OpenView(version uint64, locator wire.Locator) (tree.View, error) {
	if version > m.server.Version() {
		return tree.View{}, kv.ErrNotFresh
	}
	view, isFound := m.history[version].Locate(locator.Hash, locator.Key)
	if version < m.oldestVersion || !isFound {
		return view, kv.ErrSnapshotExpired
	}
	return view, nil
}

func (m *scriptedMember) CountFetch(nodeCount int) { m.fetchedNodeCount += nodeCount }

func (m *scriptedMember) Pin(request wire.Pin, done func(server.Snapshot, error)) {
	version := request.Version
	if !request.IsTransient && !request.IsReleased {
		m.pinUsers = append(m.pinUsers, request.User)
	}
	if version < m.oldestVersion {
		done(server.Snapshot{}, kv.ErrSnapshotExpired)
		return
	}
	done(m.getSnapshot(version), nil)
}

func (m *scriptedMember) Unpin(version uint64) {
	m.unpinnedVersions = append(m.unpinnedVersions, version)
}

func (m *scriptedMember) ReadIndex(_ *wire.ReadIndex, done func(*wire.ReadIndexReply, error)) {
	if m.confirmCount++; m.readIndexError != nil {
		done(nil, m.readIndexError)
		return
	}
	reply := &wire.ReadIndexReply{}
	for _, member := range m.world.members {
		if member == m || member.server.Store() == m.server.Store() && !m.isRolledBack {
			reply.Version = max(reply.Version, uint64(len(member.history)-1))
		}
	}
	done(reply, nil)
}

// Commit never completes, like a commit whose leader has died.
func (m *scriptedMember) Commit(message *wire.Commit, done func(*wire.CommitReply, error)) func() {
	m.commitCount++
	if m.answersCommits {
		done(&wire.CommitReply{Version: m.server.Version()}, nil)
		return nil
	}
	m.finishCommit, m.commitBodies = done, append(m.commitBodies, string(message.Body))
	return func() { m.withdrawalCount++ }
}

func (m *scriptedMember) Arrive(message *wire.ArrivalSets, done func(*wire.ArriveReply, error)) {
	m.arrivals = append(m.arrivals, message)
	if m.onArrival != nil {
		m.onArrival(message, done)
		return
	}
	done(&wire.ArriveReply{Outcome: wire.BarrierReleased, Size: message.Size}, nil)
}

func (m *scriptedMember) CollectStatus(_ *wire.Status, done func(*wire.StatusReply, error)) {
	encoded, err := json.Marshal(m.status)
	done(&wire.StatusReply{JSON: encoded}, err)
}

// startBroker returns once the broker has had time to reach a parent.
func (w *testWorld) startBroker(name string, config broker.Config, parents ...string) *broker.Broker {
	return w.startBrokerInProcess(w.NewProcess(event.Peer{Role: event.RoleBroker, Name: name}), config, parents...)
}

func (w *testWorld) startBrokerInProcess(process *simulated.Process, config broker.Config, parents ...string) *broker.Broker {
	for _, parent := range parents {
		config.Parents = append(config.Parents, event.Endpoint{Name: parent, Address: parent, Service: event.ServiceStore})
	}
	config.Random, config.Server.Logger = w.Random, discardLogger
	loop := process.NewLoop()
	b := broker.New(loop, config)
	loop.Listen(event.ServiceStore, b.Accept)
	loop.Post(b.Start)
	w.Run(10*time.Millisecond + config.LinkDelay.Base)
	return b
}

// testClient speaks the wire protocol, without retries.
type testClient struct {
	world  *testWorld
	conn   event.Conn
	codec  wire.Codec
	lastID uint64
	frames map[uint64][]byte // the last frame of each ID
	// lastFrameID is that of the last frame with an ID.
	lastFrameID uint64
	isClosed    bool
	welcome     wire.Welcome
}

func (w *testWorld) connect(address string) *testClient {
	w.t.Helper()
	return w.connectAtRevision(address, wire.Revision)
}

func (w *testWorld) connectAtRevision(address string, revision uint64) *testClient {
	w.t.Helper()
	c := w.dial(address, event.Peer{Role: event.RoleLocal, Name: "client"})
	c.conn.Send(c.codec.AppendFrame(nil, revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	if err := c.receive(0, &c.welcome); err != nil {
		w.t.Fatalf("connecting to %s: %v", address, err)
	}
	return c
}

func (w *testWorld) dial(address string, peer event.Peer) *testClient {
	c := &testClient{world: w, frames: map[uint64][]byte{}}
	c.conn = w.NewProcess(peer).NewLoop().Dial(event.Endpoint{Address: address, Service: event.ServiceStore}, c)
	return c
}

func (c *testClient) HandleFrame(frame []byte) {
	_, id, _, _ := wire.SplitFrame(frame)
	c.frames[id], c.lastFrameID = append([]byte(nil), frame...), cmp.Or(id, c.lastFrameID)
}

func (c *testClient) HandleClose(error) { c.isClosed = true }

func (c *testClient) send(message wire.Message) uint64 {
	c.lastID++
	c.conn.Send(c.codec.AppendFrame(nil, c.lastID, message))
	return c.lastID
}

func (c *testClient) receive(id uint64, reply wire.Message) error {
	t := c.world.t
	t.Helper()
	if !c.world.RunUntil(time.Minute, func() bool { return c.frames[id] != nil }) {
		t.Fatalf("request %d got no reply", id)
	}
	messageType, _, body, _ := wire.SplitFrame(c.frames[id])
	delete(c.frames, id)
	failure := &wire.Error{}
	if messageType == wire.TypeError {
		reply = failure
	}
	if err := c.codec.Parse(body, reply); err != nil || messageType != reply.Type() {
		t.Fatalf("request %d got a reply of type %d, expected %d: %v", id, messageType, reply.Type(), err)
	}
	if messageType == wire.TypeError {
		return &failure.Cause
	}
	return nil
}

func (c *testClient) sendRead(freshness wire.Freshness, keys ...string) uint64 {
	message := &wire.Read{Timeout: testTimeout, Freshness: freshness}
	for _, key := range keys {
		message.Keys = append(message.Keys, []byte(key))
	}
	return c.send(message)
}

// expectValues fails the test unless the reply to a read has the expected values, where "" means absent.
func (c *testClient) expectValues(id uint64, expected ...string) (version uint64) {
	t := c.world.t
	t.Helper()
	var reply wire.ReadReply
	if err := c.receive(id, &reply); err != nil || len(reply.Items) != len(expected) {
		t.Fatalf("read returned %d items and error %v, expected %d items", len(reply.Items), err, len(expected))
	}
	for index, item := range reply.Items {
		if string(item.Data) != expected[index] {
			t.Fatalf("item %d at version %d is %q, expected %q", index, reply.Version, item.Data, expected[index])
		}
	}
	return reply.Version
}

func (c *testClient) expectError(id uint64, expected kv.Code) error {
	c.world.t.Helper()
	err := c.receive(id, &wire.ReadReply{})
	if kv.CodeOf(err) != expected {
		c.world.t.Fatalf("request %d returned %v, expected %s", id, err, expected)
	}
	return err
}

func atLeast(version uint64) wire.Freshness { return wire.Freshness{Version: version} }

// Renew reports every lease with an odd ID as present.
func (m *scriptedMember) Renew(message *wire.Renew, done func(*wire.RenewReply, error)) {
	if m.renewCount++; m.dropsRenewals {
		return
	} else if m.renewalError != nil {
		done(nil, m.renewalError)
		return
	}
	reply := &wire.RenewReply{Version: m.server.Version()}
	for _, id := range message.Leases {
		reply.TTLs = append(reply.TTLs, time.Duration(id%2*id)*time.Second)
	}
	done(reply, nil)
}

func (m *scriptedMember) Watch(message *wire.Watch, done func(*wire.WatchReply, error)) {
	m.watchCount++
	if message.Since < m.oldestVersion {
		done(nil, kv.ErrSnapshotExpired)
		return
	}
	version := cmp.Or(message.Until, m.server.Version())
	done(server.CompareSnapshots(message, m.history[message.Since], m.history[version], version), nil)
}
