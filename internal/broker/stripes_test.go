package broker_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/transport"
)

// stripeFixture is a relay with a least fetch window of 8 keys, whose parent is members[0]. The last member is the leader.
type stripeFixture struct {
	*testWorld
	relay  *broker.Broker
	client *testClient
	// parentLatency applies to what members[0] sends. All other latencies are 1 ms. The initial one causes stripes and no move.
	parentLatency time.Duration
}

func newStripeFixture(t *testing.T, config broker.Config) *stripeFixture {
	f := &stripeFixture{testWorld: newTestWorld(t), parentLatency: 4800 * time.Microsecond}
	f.NetworkLatency = func(from, _ string) time.Duration {
		if from == "follower0" {
			return f.parentLatency
		}
		return time.Millisecond
	}
	names := []string{"follower0", "follower1", "follower2", "leader"}
	for _, name := range names {
		f.startMember(name, 1).leaderName = "leader"
	}
	config.Role, config.MinCommitWindow = role.TopRelay, 1
	f.relay = f.startBroker("relay", config, names...)
	f.Run(50 * time.Millisecond)
	f.client = f.connect("relay")
	f.client.sendMisses(atLeast(0), time.Second)
	return f
}

// sendBurst returns the IDs of readCount reads, each of a new key.
func (f *stripeFixture) sendBurst(readCount int) (ids []uint64) {
	for range readCount {
		ids = append(ids, f.client.sendRead(atLeast(0), fmt.Sprint("burst/", f.client.lastID)))
	}
	return ids
}

func TestBacklogIsStripedOverFasterFollowers(t *testing.T) {
	const readCount = 2000
	f := newStripeFixture(t, broker.Config{})
	if count := f.relay.GetStats().StripedKeys; count != 0 {
		t.Errorf("%d keys were striped within the least window, expected 0", count)
	}
	f.members[0].readKeyCount = 0
	for _, id := range f.sendBurst(readCount) {
		f.client.expectValues(id, "")
	}
	for index, member := range f.members[:3] {
		if member.readKeyCount < readCount/8 {
			t.Errorf("follower %d served %d of %d keys, expected at least an eighth", index, member.readKeyCount, readCount)
		}
	}
	if stats := f.relay.GetStats(); stats.ParentConnections != 1 {
		t.Errorf("the relay had %d parents, expected 1", stats.ParentConnections)
	}
}

func TestFilteredBrokerStripesNothing(t *testing.T) {
	f := newStripeFixture(t, broker.Config{})
	leaf := f.startBroker("leaf", broker.Config{Role: role.TopLeaf, MinCommitWindow: 1, FilterAnnouncements: true}, "follower0", "follower1")
	f.client = f.connect("leaf")
	f.client.sendMisses(atLeast(0), time.Second)
	for _, id := range f.sendBurst(1000) {
		f.client.expectValues(id, "")
	}
	if count := leaf.GetStats().StripedKeys; count != 0 {
		t.Errorf("%d keys were striped, expected 0", count)
	}
}

func TestParentAnswersTheStripesOfAFailedMember(t *testing.T) {
	for name, fail := range map[string]func(*stripeFixture){
		"pause":     func(f *stripeFixture) { f.members[1].process.SetPaused(true) },
		"partition": func(f *stripeFixture) { f.SetBlocked("follower1", "relay", true) },
		"lag": func(f *stripeFixture) {
			for _, member := range slices.Delete(slices.Clone(f.members), 1, 2) {
				member.write()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStripeFixture(t, broker.Config{})
			ids := f.sendBurst(1000)
			if !f.RunUntil(time.Second, func() bool { return f.members[1].readKeyCount > 0 }) {
				t.Fatal("follower1 got no stripe")
			}
			fail(f)
			f.Run(time.Second)
			for _, id := range ids {
				if f.client.frames[id] == nil {
					t.Fatalf("read %d has no reply 1s after the failure", id)
				}
				f.client.expectValues(id, "")
			}
		})
	}
}

// Each member applies one random history at its own pace, so stripes return versions before and after the relay's.
func TestStripedReadsEqualTheTree(t *testing.T) {
	const directoryCount, keysPerDirectory, stepCount = 16, 32, 2000
	for name, delay := range map[string]time.Duration{"prompt": 0, "delayed": 5 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			f := newStripeFixture(t, broker.Config{AnnounceDelay: transport.Delay{Base: delay}})
			f.parentLatency = 6 * time.Millisecond
			drawDirectory := func() string { return fmt.Sprintf("job/%d/", f.Random.IntN(directoryCount)) }
			drawKey := func() string { return fmt.Sprint(drawDirectory(), f.Random.IntN(keysPerDirectory)) }
			var commits []func(*scriptedMember)
			reads := map[uint64][]string{}
			for step := range stepCount {
				var prefixes, pairs []string
				for range 16 {
					pairs = append(pairs, drawKey(), fmt.Sprint(step))
				}
				if draw := f.Random.IntN(30); draw == 0 {
					prefixes = []string{"job"} // It has no directory, so its announcement drops all entries.
				} else if draw < 15 {
					prefixes = []string{drawDirectory()}
				}
				commits = append(commits, func(m *scriptedMember) { m.commit(prefixes, pairs) })
				for _, member := range f.members {
					for isDue := f.Random.IntN(2) == 0; isDue && len(member.history) <= len(commits); {
						commits[len(member.history)-1](member)
					}
				}
				for range 12 {
					keys := []string{drawKey(), drawKey(), drawKey()}[:1+f.Random.IntN(3)]
					reads[f.client.sendRead(atLeast(0), keys...)] = keys
				}
				f.Run(time.Millisecond)
			}
			for _, member := range f.members {
				for _, commit := range commits[len(member.history)-1:] {
					commit(member)
				}
			}
			f.Run(testTimeout)
			for id, keys := range reads {
				var reply wire.ReadReply
				if err := f.client.receive(id, &reply); err != nil {
					t.Fatalf("read %d failed: %v", id, err)
				}
				for index, key := range keys {
					expected, _, _ := f.members[0].history[reply.Version].View().Get([]byte(key))
					if actual := reply.Items[index]; actual.Version != expected.Version || !bytes.Equal(actual.Data, expected.Data) {
						t.Fatalf("key %q at version %d is %+v, expected %+v", key, reply.Version, actual, expected)
					}
				}
			}
			if stats := f.relay.GetStats(); stats.StripedKeys < stats.FetchedKeys/20 {
				t.Errorf("%d of %d fetched keys were striped, expected at least 5%%", stats.StripedKeys, stats.FetchedKeys)
			}
		})
	}
}
