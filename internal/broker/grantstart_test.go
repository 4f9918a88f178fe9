package broker_test

import (
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
)

// startReadOnlyGrant commits writableGrant, and a readOnlyGrant that starts at the returned version.
func (m *scriptedMember) startReadOnlyGrant() uint64 {
	grant := readOnlyGrant
	grant.StartVersion = uint64(len(m.history))
	m.setGrants(writableGrant, grant)
	return grant.StartVersion
}

func TestSnapshotsBeforeAGrantAreExpired(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	key, target := []byte("shared/a"), kv.WatchTarget{Key: "shared/", IsPrefix: true}
	member.setGrants(writableGrant)
	before := member.write("shared/a", strings.Repeat("s", 2*kv.MaxInlineBytes), "own/a", "1")
	_, item := member.history[before].Value(key)
	start := member.startReadOnlyGrant()
	latest := member.write("shared/a", "new")
	c := w.connectUser()
	c.expectValues(c.sendRead(atLeast(latest), "shared/a"), "new")
	c.expectValues(c.sendRead(wire.Freshness{Mode: wire.ModeExact, Version: before}, "own/a"), "1")
	for version, expected := range map[uint64]kv.Code{before: kv.CodeSnapshotExpired, start: kv.CodeOK} {
		exact := wire.Freshness{Mode: wire.ModeExact, Version: version}
		for name, test := range map[string]struct{ request, reply wire.Message }{
			"read":           {&wire.Read{Timeout: testTimeout, Freshness: exact, Keys: [][]byte{[]byte("own/a"), key}}, &wire.ReadReply{}},
			"key wait":       {&wire.WaitKey{Timeout: testTimeout, Freshness: exact, Key: key}, &wire.ReadReply{}},
			"listing":        {&wire.List{Timeout: testTimeout, Freshness: exact, Prefix: []byte(target.Key)}, &wire.ListReply{}},
			"large value":    {&wire.ReadValue{Timeout: testTimeout, Version: version, Key: key, Manifest: wire.Hash(item.Data)}, &wire.ValueReply{}},
			"watch":          {&wire.Watch{Timeout: testTimeout, Target: target, Since: version}, &wire.WatchReply{}},
			"backward watch": {&wire.Watch{Timeout: testTimeout, Target: target, Since: latest, Until: version}, &wire.WatchReply{}},
		} {
			if err := c.receive(c.send(test.request), test.reply); kv.CodeOf(err) != expected {
				t.Errorf("%s at version %d returned %v, expected %s", name, version, err, expected)
			}
		}
	}
}

func TestPinBeforeEveryGrantIsRefused(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	member.setGrants(kv.Grant{User: testUser, Prefix: "own/", StartVersion: 2})
	c := w.connectUser()
	c.expectValues(c.sendRead(atLeast(2)))
	_ = c.expectError(c.send(&wire.Pin{Timeout: testTimeout, Version: 1}), kv.CodeSnapshotExpired)
	if err := c.receive(c.send(&wire.Pin{Timeout: testTimeout, Version: 2}), &wire.PinReply{}); err != nil {
		t.Error(err)
	}
}

func TestOutcomeRecordedBeforeAGrantIsWithheld(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	member.setGrants(kv.Grant{User: testUser, Prefix: "own/", IsWritable: true, StartVersion: 2})
	c := w.connectUser()
	c.expectValues(c.sendRead(atLeast(2)))
	for version, expected := range map[uint64]kv.Code{1: kv.CodeOutcomeUnknown, 2: kv.CodeOK} {
		id := c.send(buildWrite(kv.OperationAdd, "own/counter"))
		w.Run(50 * time.Millisecond)
		member.loop.Post(func() { member.finishCommit(&wire.CommitReply{Version: version, Results: []int64{7}}, nil) })
		if err := c.receive(id, &wire.CommitReply{}); kv.CodeOf(err) != expected {
			t.Errorf("the outcome of version %d returned %v, expected %s", version, err, expected)
		}
	}
}

func TestLaggingBrokerForwardsNoArrivalAfterARevocation(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{AnnounceDelay: transport.Delay{Base: time.Hour}})
	c := w.connectUser()
	member.setGrants(readOnlyGrant)
	arrive := &wire.Arrive{Timeout: testTimeout, Name: "own/b", Size: 2, Ranks: []uint32{0}}
	_ = c.expectError(c.send(arrive), kv.CodeUnavailable)
	err := c.receive(c.send(arrive), &wire.ArriveReply{})
	if kv.CodeOf(err) != kv.CodePermissionDenied || len(member.arrivals) > 0 {
		t.Errorf("the arrival returned %v, and %d reached the member, expected %s and none", err, len(member.arrivals), kv.CodePermissionDenied)
	}
}

// policyRecorder keeps the last PolicyDelta of a connection.
type policyRecorder struct {
	delta wire.PolicyDelta
	err   error
}

func (r *policyRecorder) HandleFrame(frame []byte) {
	if messageType, _, body, _ := wire.SplitFrame(frame); messageType == wire.TypePolicy {
		r.err = new(wire.Codec).Parse(body, &r.delta)
	}
}

func (r *policyRecorder) HandleClose(err error) { r.err = err }

func TestStartVersionsReachChildBrokers(t *testing.T) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	start := member.startReadOnlyGrant()
	w.Run(50 * time.Millisecond)
	recorder, loop := &policyRecorder{}, w.NewProcess(event.Peer{Role: event.RoleBroker, Name: "child"}).NewLoop()
	hello := &wire.Hello{Protocol: wire.ProtocolVersion, WithPolicy: true}
	loop.Dial(event.Endpoint{Address: "member", Service: event.ServiceStore}, recorder).Send(new(wire.Codec).AppendFrame(nil, wire.OldestRevision, hello))
	w.Run(50 * time.Millisecond)
	if added := recorder.delta.Added; recorder.err != nil || len(added) != 2 || added[1].StartVersion != start {
		t.Errorf("the grants are %v (%v), expected StartVersion %d", added, recorder.err, start)
	}
}
