package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
)

func (w *testWorld) buildConfig(config broker.Config, parents ...string) broker.Config {
	for _, parent := range parents {
		config.Parents = append(config.Parents, event.Endpoint{Name: parent, Address: parent, Service: event.ServiceStore})
	}
	config.Random, config.Server.Logger = w.Random, discardLogger
	return config
}

func (w *testWorld) reconfigureBroker(b *broker.Broker, config broker.Config, parents ...string) {
	b.Reconfigure(w.buildConfig(config, parents...))
	w.Run(time.Second)
}

func TestCachesStayValidWhenLeafBecomesRelayAndBack(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	leafConfig := broker.Config{FilterAnnouncements: true}
	middle := w.startBroker("middle", leafConfig, "member")
	w.startBroker("child", broker.Config{}, "middle", "member")
	local, remote := w.connect("middle"), w.connect("child")
	// The child caches the key through its fallback, so no filter of the middle broker covers it.
	remote.expectValues(remote.sendRead(atLeast(member.write("job/1", "1")), "job/1"), "1")

	w.reconfigureBroker(middle, broker.Config{FilterAnnouncements: true, Role: role.Relay}, "member")
	w.Run(10 * time.Second)
	w.SetBlocked("member", "child", true)
	expectValueAfterAnnouncement(remote, member.write("job/1", "2"), "job/1", "2")
	w.SetBlocked("member", "child", false)

	w.reconfigureBroker(middle, leafConfig, "member")
	version := member.write("job/1", "3")
	expectValueAfterAnnouncement(remote, version, "job/1", "3")
	expectValueAfterAnnouncement(local, version, "job/1", "3")
}

func TestReconfigureKeepsOnlyListedParent(t *testing.T) {
	w := newTestWorld(t)
	first, second := w.startMember("first", 1), w.startMember("second", 1)
	first.write("key", "value")
	second.write("key", "value")
	b := w.startBroker("leaf", broker.Config{FilterAnnouncements: true}, "first")
	c := w.connect("leaf")
	for _, test := range []struct {
		parents                 []string
		firstCount, secondCount int
		connectionCount         uint64
	}{{[]string{"first"}, 1, 0, 1}, {[]string{"absent", "first"}, 1, 0, 1}, {[]string{"second"}, 1, 1, 2}} {
		w.reconfigureBroker(b, broker.Config{FilterAnnouncements: true}, test.parents...)
		// The parent changes without a new version.
		w.expectParentState(b, test.parents[len(test.parents)-1], test.connectionCount)
		c.expectValues(c.sendRead(atLeast(1), "key"), "value")
		first.write("other", "value")
		version := second.write("other", "value")
		w.Run(time.Second)
		c.expectValues(c.sendRead(atLeast(version), "key"), "value")
		// A filtered cache outlasts the link to the parent only until the next version.
		if first.readKeyCount != test.firstCount || second.readKeyCount != test.secondCount {
			t.Fatalf("the members served %d and %d keys, expected %+v", first.readKeyCount, second.readKeyCount, test)
		}
	}
}

func TestBuffersStillYieldAfterReconfigure(t *testing.T) {
	w := newTestWorld(t)
	w.startMember("member", 1)
	memory := budget.New(inlineLoop{})
	b := w.startBroker("leaf", broker.Config{Server: server.Options{Memory: memory}}, "member")
	w.reconfigureBroker(b, broker.Config{}, "member")
	setGatewayBytes(memory, 17<<20)
	if yieldedBytes := memory.GetDemandBytes(); yieldedBytes != 17<<20 {
		t.Errorf("the buffers yielded %d bytes, expected %d", yieldedBytes, 17<<20)
	}
}
