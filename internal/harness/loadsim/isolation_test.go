//go:build !race

package loadsim

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	heavyUser, lightUser = 5001, 5002
	// heavyLeafCount leaves of one relay have the heavy user, and one more has only the light user.
	heavyLeafCount = 24
	longTimeout    = 10 * time.Minute
	shortTimeout   = 3 * time.Second
	futureVersion  = 1 << 52
)

// userConnection is a restricted user's connection to a leaf. It never retries.
type userConnection struct {
	cluster *Cluster
	conn    event.Conn
	codec   wire.Codec
	lastID  uint64
	calls   map[uint64]func(body []byte, err error)
	welcome wire.Welcome
}

func dialAsUser(c *Cluster, leaf *Node, user uint32, onError func(error)) *userConnection {
	u := &userConnection{cluster: c, calls: map[uint64]func([]byte, error){}}
	u.calls[0] = func(_ []byte, err error) { onError(err) }
	loop := c.NewProcess(event.Peer{Role: event.RoleLocal, Name: clientName, UID: user}).NewLoop()
	u.conn = loop.Dial(event.Endpoint{Address: leaf.Name, Service: event.ServiceStore}, u)
	u.conn.Send(u.codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion}))
	return u
}

func (u *userConnection) HandleFrame(frame []byte) {
	messageType, id, body, err := wire.SplitFrame(frame)
	mustSucceed(err)
	if messageType == wire.TypeError {
		var refusal wire.Error
		mustSucceed(u.codec.Parse(body, &refusal))
		err = &refusal.Cause
	}
	if messageType == wire.TypeWelcome {
		mustSucceed(u.codec.Parse(body, &u.welcome))
	} else if handle := u.calls[id]; handle != nil && (id != 0 || err != nil) {
		delete(u.calls, id)
		handle(body, err)
	}
}

func (*userConnection) HandleClose(error) {}

func (u *userConnection) startCall(request wire.Request, done func(body []byte, err error)) {
	u.lastID++
	u.calls[u.lastID] = done
	u.conn.Send(u.codec.AppendFrame(nil, u.lastID, request))
}

// expectReply sends request. Its result waits for the reply, and fails the test if that is an error.
func (u *userConnection) expectReply(t *testing.T, request wire.Request, reply wire.Message) (awaitReply func()) {
	isAnswered := false
	u.startCall(request, func(body []byte, err error) {
		if isAnswered = true; err == nil {
			err = u.codec.Parse(slices.Clone(body), reply)
		}
		if commitReply, isCommit := reply.(*wire.CommitReply); err != nil || isCommit && commitReply.Result != kv.CodeOK {
			t.Errorf("the light user's %T got error %v and reply %+v", request, err, reply)
		}
	})
	return func() {
		if !u.cluster.RunUntil(2*shortTimeout, func() bool { return isAnswered }) || t.Failed() {
			t.Fatalf("the light user's %T did not succeed", request)
		}
	}
}

func (u *userConnection) buildCommit(operations ...kv.Operation) *wire.Commit {
	body := wire.CommitBody{RecentIndex: u.welcome.Head.LogIndex, Txn: kv.Txn{Operations: operations}}
	copy(body.ID.Client[:], u.cluster.DrawValue(len(body.ID.Client)))
	return &wire.Commit{Timeout: shortTimeout, Body: u.codec.Append(nil, &body)}
}

func (u *userConnection) buildWatch(key string) *wire.Watch {
	return &wire.Watch{Timeout: longTimeout, Target: kv.WatchTarget{Key: key}, Since: u.welcome.Head.Root.Version}
}

// expectChange starts a watch of key. Its result repeats the request until a reply has a change.
func (u *userConnection) expectChange(t *testing.T, key string) (awaitChange func()) {
	request, reply := u.buildWatch(key), new(wire.WatchReply)
	awaitReply := u.expectReply(t, request, reply)
	return func() {
		for awaitReply(); len(reply.Entries) == 0; {
			request.Since = reply.Version
			u.expectReply(t, request, reply)()
		}
	}
}

// verifyService makes each kind of call once. Its keys are new, so that no cache or feed answers for the parents.
func (u *userConnection) verifyService(t *testing.T, prefix string) {
	key, latest := []byte(prefix+"key"), wire.Freshness{Mode: wire.ModeLatest}
	awaitChange := u.expectChange(t, string(key))
	awaitKey := u.expectReply(t, &wire.WaitKey{Timeout: shortTimeout, Key: key}, new(wire.ReadReply))
	u.cluster.Run(100 * time.Millisecond)
	var put, lease wire.CommitReply
	u.expectReply(t, u.buildCommit(kv.Operation{Kind: kv.OperationPut, Key: string(key)}), &put)()
	awaitKey()
	awaitChange()
	u.expectReply(t, &wire.Read{Timeout: shortTimeout, Freshness: latest, Keys: [][]byte{[]byte(prefix + "absent")}}, new(wire.ReadReply))()
	u.expectReply(t, &wire.Read{Timeout: shortTimeout, Freshness: latest, Keys: buildKeys(prefix, 1000)}, new(wire.ReadReply))()
	u.expectReply(t, &wire.Pin{Timeout: shortTimeout, Version: put.Version}, new(wire.PinReply))()
	u.expectReply(t, &wire.List{Timeout: shortTimeout, Freshness: latest, Prefix: []byte(prefix)}, new(wire.ListReply))()
	u.expectReply(t, u.buildCommit(kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Minute}), &lease)()
	u.expectReply(t, &wire.Renew{Timeout: shortTimeout, Leases: []kv.LeaseID{kv.LeaseID(lease.Version)}}, new(wire.RenewReply))()
	u.expectReply(t, &wire.Inspect{Timeout: shortTimeout, Prefix: prefix}, new(wire.InspectReply))()
	u.expectReply(t, &wire.ListWaits{Timeout: shortTimeout, Prefix: prefix}, new(wire.UsageReport))()
	var round wire.ReadIndexReply
	var arrival wire.ArriveReply
	u.expectReply(t, &wire.ReadIndex{Timeout: shortTimeout, Barrier: prefix + "barrier"}, &round)()
	u.expectReply(t, &wire.Arrive{Timeout: shortTimeout, Name: prefix + "barrier", Round: round.Round, Size: 1, Ranks: []uint32{0}}, &arrival)()
	if arrival.Outcome != wire.BarrierReleased {
		t.Errorf("the light user's barrier has outcome %v, expected its release", arrival.Outcome)
	}
}

func buildKeys(prefix string, keyCount int) (keys [][]byte) {
	for index := range keyCount {
		keys = append(keys, fmt.Append(nil, prefix, index))
	}
	return keys
}

// formatLongKey returns a key of the heavy user that fills a table with few requests.
func formatLongKey(leafIndex, index int) string {
	return fmt.Sprintf("heavy/%d/%01000d", leafIndex, index)
}

// resourceFill is how the heavy user fills one resource.
type resourceFill struct {
	name string
	// On each of leafCount leaves, the user opens connectionCount idle connections, and makes callCount calls on another.
	leafCount, connectionCount, callCount int
	buildRequest                          func(u *userConnection, leafIndex, index int) wire.Request
	// repeatsCalls follows each answer with another call.
	repeatsCalls bool
	// expectedRefusal is part of an error that the user must get. It is empty for a queue that only delays the user.
	expectedRefusal string
}

func buildWaitingRead(_ *userConnection, leafIndex, index int) wire.Request {
	keys := slices.Repeat([][]byte{[]byte(formatLongKey(leafIndex, index))}, wire.MaxNarrowReadKeys)
	return &wire.Read{Timeout: longTimeout, Freshness: wire.Freshness{Version: futureVersion}, Keys: keys}
}

func buildLongWatch(u *userConnection, leafIndex, index int) wire.Request {
	return u.buildWatch(formatLongKey(leafIndex, index))
}

func buildKeyWait(_ *userConnection, leafIndex, index int) wire.Request {
	return &wire.WaitKey{Timeout: longTimeout, Key: []byte(formatLongKey(leafIndex, index))}
}

func buildArrival(name string, rank int) wire.Request {
	return &wire.Arrive{Timeout: longTimeout, Name: name, Size: 100, Ranks: []uint32{uint32(rank)}}
}

// buildPutOrPin alternates puts with pins of the versions that they create.
func buildPutOrPin(u *userConnection, _, index int) wire.Request {
	if index%2 == 0 {
		return u.buildCommit(kv.Operation{Kind: kv.OperationPut, Key: "heavy/key"})
	}
	return &wire.Pin{Timeout: shortTimeout, Version: u.welcome.Head.Root.Version + uint64(index/2) + 1}
}

// resourceFills omits what this cluster lacks, or would take minutes to fill. In these tests, one user fills it and another is served:
//
//   - The bytes of pins: history.TestNewPinsPastPinBytesEvictOnlyTheirUsers, and TestAdoptedPinsPastPinBytesEvictOnlyTheirUsers.
//   - Redis memory: resp.TestUsersTakeTurnsOverLimit, TestStalledAccountsOfTheLargestUserAreEvictedFirst,
//     and the scenario open-multi-makes-leaf-refuse-all-users.
//   - Open rounds: statemachine.TestUserLeavesRoomForBarriersOfOthers, and TestUserAtItsShareEvictsNoRecentWithdrawalOfAnother.
//   - Outcomes of barriers: statemachine.TestBarriersOfOneUserEvictNoLastOutcomeOfAnother.
//   - Leases: statemachine.TestLeaseBelongsToItsUser. Their keys: TestJobLeavesRoomForExpiringKeysOfOthers.
//   - The bytes of deduplication records: statemachine.TestLargeResultsOfOneUserEvictNoRecordOfAnother.
//     Their number has no shares, which TestSmallCommitsOfOneUserEvictTheRecordsOfAnother shows.
var resourceFills = []resourceFill{
	{name: "pins", leafCount: 12, callCount: 800, buildRequest: buildPutOrPin, expectedRefusal: "user 5001 has pinned"},
	{name: "waiting reads", leafCount: heavyLeafCount, callCount: 200, buildRequest: buildWaitingRead, expectedRefusal: "from user 5001"},
	{name: "connections and requests", leafCount: 1, connectionCount: 16_000, callCount: 200, buildRequest: buildWaitingRead, expectedRefusal: "from user 5001"},
	{name: "watches of a leaf", leafCount: 1, callCount: 9000, buildRequest: buildLongWatch, expectedRefusal: "those of user 5001"},
	{name: "watches of the parents", leafCount: 16, callCount: 4000, buildRequest: buildLongWatch, expectedRefusal: "those of user 5001"},
	{name: "key waits of a leaf", leafCount: 1, callCount: 9000, buildRequest: buildKeyWait, expectedRefusal: "from user 5001"},
	{name: "key waits of the parents", leafCount: heavyLeafCount, callCount: 3500, buildRequest: buildKeyWait, expectedRefusal: "from user 5001"},
	{
		name: "all tables of a leaf", leafCount: 1, connectionCount: 16_000, callCount: 20_000, expectedRefusal: "from user 5001",
		buildRequest: func(u *userConnection, leafIndex, index int) wire.Request {
			return []func(*userConnection, int, int) wire.Request{buildLongWatch, buildKeyWait, buildWaitingRead}[index/9800](u, leafIndex, index)
		},
	},
	{
		name: "barriers", leafCount: heavyLeafCount, callCount: 5000, expectedRefusal: "from user 5001",
		buildRequest: func(_ *userConnection, leafIndex, index int) wire.Request {
			return buildArrival(formatLongKey(0, index), leafIndex)
		},
	},
	{
		name: "wide reads", leafCount: 2, callCount: 8, repeatsCalls: true,
		buildRequest: func(u *userConnection, _, _ int) wire.Request {
			return &wire.Read{Timeout: shortTimeout, Keys: buildKeys(fmt.Sprint("heavy/", u.cluster.Random.Uint32(), "/"), 2000)}
		},
	},
	{
		name: "inspections", leafCount: heavyLeafCount, callCount: 8, repeatsCalls: true, expectedRefusal: "inspections queued",
		buildRequest: func(*userConnection, int, int) wire.Request {
			return &wire.Inspect{Timeout: shortTimeout, Prefix: "heavy/"}
		},
	},
	{
		name: "listings of awaited keys", leafCount: heavyLeafCount, callCount: 8, repeatsCalls: true, expectedRefusal: "from user 5001",
		buildRequest: func(_ *userConnection, leafIndex, index int) wire.Request {
			return &wire.ListWaits{Timeout: shortTimeout, Prefix: fmt.Sprint("heavy/", leafIndex, "/", index)}
		},
	},
	{
		name: "commits", leafCount: 4, callCount: 200, repeatsCalls: true,
		buildRequest: func(u *userConnection, leafIndex, index int) wire.Request {
			return u.buildCommit(kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint("heavy/", leafIndex, "/", index)})
		},
	},
}

func startClusterWithUsers(t *testing.T) *Cluster {
	if testing.Short() {
		t.Skip("-short omits the load simulation")
	}
	scale := Scale{MemberCount: 3, RelayCount: 1, LeavesPerRelay: heavyLeafCount + 1, CommitsPerSecond: 10, ReadsPerSecond: 10}
	c := Start(*firstSeed, scale, func(*simulated.World) *slog.Logger { return slog.New(slog.DiscardHandler) })
	c.FindLeader().Replica.Propose(statemachine.AppendPolicyChanges(nil, 0, wire.PolicyChanges{
		{Kind: kv.ChangeGrantWrite, User: heavyUser, Prefix: []byte("heavy/")}, {Kind: kv.ChangeGrantWrite, User: lightUser, Prefix: []byte("light/")},
	}), mustSucceed)
	c.Run(time.Second)
	return c
}

// heavyLoad is the heavy user's part of one subtest.
type heavyLoad struct {
	resourceFill
	t *testing.T
	// isRefused is set once the user has got expectedRefusal.
	isRefused bool
}

func (l *heavyLoad) recordError(err error) {
	l.isRefused = l.isRefused || err != nil && strings.Contains(err.Error(), l.expectedRefusal)
}

func (l *heavyLoad) startCall(u *userConnection, leafIndex, index int) {
	request := l.buildRequest(u, leafIndex, index)
	u.startCall(request, func(body []byte, err error) {
		l.recordError(err)
		if watch, isWatch := request.(*wire.Watch); isWatch && err == nil {
			l.continueWatch(u, watch, body)
		} else if l.repeatsCalls {
			u.cluster.Schedule(u.cluster.DrawDuration(time.Millisecond, 20*time.Millisecond), func() { l.startCall(u, leafIndex, index) })
		}
	})
}

// continueWatch follows a reply. The watch is then established, so even the heavy user's must not end.
func (l *heavyLoad) continueWatch(u *userConnection, watch *wire.Watch, body []byte) {
	var reply wire.WatchReply
	mustSucceed(u.codec.Parse(body, &reply))
	watch.Since = reply.Version
	u.startCall(watch, func(body []byte, err error) {
		if err == nil {
			l.continueWatch(u, watch, body)
		} else if !kv.IsRetryable(err) && !l.t.Failed() {
			l.t.Errorf("an established watch of the heavy user ended: %v", err)
		}
	})
}

func (l *heavyLoad) fillResource(c *Cluster) {
	for leafIndex, leaf := range c.Leaves[:l.leafCount] {
		u := dialAsUser(c, leaf, heavyUser, l.recordError)
		c.Run(20 * time.Millisecond)
		for index := range l.callCount {
			if l.startCall(u, leafIndex, index); index%1000 == 999 {
				c.Run(10 * time.Millisecond)
			}
		}
		for range l.connectionCount {
			dialAsUser(c, leaf, heavyUser, l.recordError)
		}
	}
	c.Run(500 * time.Millisecond)
}

// The subtests are serial, because each fills tables of their real sizes.
func TestUserWhoFillsAResourceDisturbsNoOther(t *testing.T) {
	for _, fill := range resourceFills {
		t.Run(fill.name, func(t *testing.T) {
			c := startClusterWithUsers(t)
			failConnection := func(err error) { t.Errorf("the light user's connection ended: %v", err) }
			established := dialAsUser(c, c.Leaves[0], lightUser, failConnection)
			c.Run(50 * time.Millisecond)
			awaitChange := established.expectChange(t, "light/0/key")
			heavy := heavyLoad{resourceFill: fill, t: t, isRefused: fill.expectedRefusal == ""}
			heavy.fillResource(c)
			for _, leafIndex := range []int{0, heavyLeafCount} {
				u := dialAsUser(c, c.Leaves[leafIndex], lightUser, failConnection)
				c.Run(200 * time.Millisecond)
				u.verifyService(t, fmt.Sprint("light/", leafIndex, "/"))
			}
			if awaitChange(); !heavy.isRefused {
				t.Errorf("the heavy user got no error that contains %q", fill.expectedRefusal)
			}
		})
	}
}
