package simulation

import (
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/recovery"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// getForcedStore returns the store ID of the last forced recovery.
func (s *schedule) getForcedStore() kv.StoreID {
	return s.digests.forcedStores[len(s.digests.forcedStores)-1]
}

func (o *operator) forceRecovery(voter *memberNode) {
	o.digests.forcedStores = append(o.digests.forcedStores, kv.StoreID(o.random.Uint64()))
	(&forceCall{operator: o, voter: voter}).sendRequest()
}

// forceSoleVoter repeats the request, as adminclient does, if the first one has left two voters without a leader.
// That happens if the log ends with a promotion, whose learner has discarded its own log.
func (o *operator) forceSoleVoter(voter *memberNode) {
	o.forceRecovery(voter)
	o.world.Schedule(soleVoterDelay, func() {
		if voter.health.HasLeader || o.isFinished {
			return
		}
		voter.collectVoters(func(voters []kv.MemberStatus, _ []string) {
			if len(voters) == 2 {
				o.forceRecovery(voter)
			}
		})
	})
}

// checkForcedRecovery replaces checkRecovery in a schedule that ends with a rebooted sole voter. That voter's disk
// is intact, so the new store must have every acknowledged commit. The workload ends first, because its tokens become invalid.
func (s *schedule) checkForcedRecovery() {
	s.world.Run(soleVoterDelay)
	s.load.close()
	s.operator.resumeSoleVoter(s.operator.forceSoleVoter)
	if !s.waitUntil("every member serves the forced store", recoveryTimeout, s.isRecovered) {
		return
	}
	s.updateOutdatedBrokers()
	s.load.markHealed()
	s.settings.FirstAttemptTimeout = retry.FirstAttemptTimeout // A retry would go to another broker.
	history, isListed := s.load.recorder.History(), false
	s.load.clients = append(s.load.clients, startClient(s, len(s.load.clients), func(c *client) {
		for index := range s.brokers {
			s.load.checkForcedStore(c, index, history)
		}
		isListed = true
	}))
	s.waitUntil("every broker serves the forced store", recoveryTimeout, func() bool { return isListed })
	s.waitUntil("all members of the forced store have the same digest", progressTimeout, s.hasConverged)
}

// updateOutdatedBrokers gives the brokers the new cluster file if the store lacks most members of theirs, which lists every machine.
func (s *schedule) updateOutdatedBrokers() {
	index := slices.IndexFunc(s.members, func(m *memberNode) bool { return m.process != nil && m.health.IsLeader })
	if succession := s.members[index].health.Succession; len(strings.Fields(succession.Members)) <= len(s.members)/2 {
		for _, b := range s.brokers {
			b.setStoreGeneration(succession.Generation)
		}
	}
}

// checkForcedStore commits through the broker with brokerIndex once that has adopted the new store, and compares a listing with history.
func (l *load) checkForcedStore(c *client, brokerIndex int, history checker.History) {
	listing := new(checker.Operation)
	for listing.Token.Store != l.getForcedStore() || int(c.core.PreferredIndex.Load()) != brokerIndex {
		if c.sleepBetweenCalls(100 * time.Millisecond); c.isClosed {
			return
		}
		c.preferBroker(brokerIndex)
		listing = l.runCall(l.newSession(c), l.workload.BuildFinalListing())
	}
	markerVersions := map[string]uint64{}
	for _, entry := range listing.Entries {
		markerVersions[entry.Key] = entry.ModifiedVersion
	}
	for _, operation := range history.Operations {
		if operation.Kind != checker.KindCommit || operation.Code != kv.CodeOK {
			continue
		}
		if version := markerVersions[operation.Txn.Operations[0].Key]; version != operation.Token.Version {
			l.addFailure("the forced store has the marker version %d for %v", version, operation)
		}
	}
	commit := l.runCall(l.newSession(c), l.workload.BuildFinalWatchedWrite())
	if commit.Token.Store != l.getForcedStore() || commit.Token.Version <= listing.Token.Version {
		l.addFailure("after the listing at %s, the forced store answered %v", listing.Token, commit)
	}
	l.finalVersion = commit.Token.Version
}

// forceCall requests a forced recovery. As a refusal tells it to, it stops each learner that has a longer log than voter.
type forceCall struct {
	operator        *operator
	voter           *memberNode
	conn            event.Conn
	stoppedLearners []*memberNode
}

func (c *forceCall) sendRequest() {
	c.operator.loop.Post(func() {
		c.conn = c.operator.loop.Dial(event.Endpoint{Name: c.voter.name, Address: c.voter.name, Service: event.ServiceAdmin}, c)
		request, err := admin.NewRequestFrame(admin.ForceRequest{NewStore: c.operator.getForcedStore()})
		base.MustSucceed(err)
		c.conn.Send(new(wire.Codec).Append(nil, request))
	})
}

// HandleFrame implements event.Handler.
func (c *forceCall) HandleFrame(frame []byte) {
	c.conn.Close()
	var reply wire.Error
	if err := new(wire.Codec).Parse(frame, &reply); err != nil {
		c.HandleClose(err)
		return
	}
	c.operator.world.Schedule(0, func() { c.handleResult(reply.Cause) })
}

func (c *forceCall) handleResult(result kv.Error) {
	if result.Code == kv.CodeOK {
		for _, learner := range c.stoppedLearners {
			learner.start()
		}
		return
	}
	for _, m := range c.operator.members {
		if m.process != nil && strings.Contains(result.Message, (&recovery.LearnerAheadError{Name: m.name}).Error()) {
			m.kill(false)
			c.stoppedLearners = append(c.stoppedLearners, m)
			c.sendRequest()
			return
		}
	}
	c.HandleClose(&result)
}

// HandleClose implements event.Handler.
func (c *forceCall) HandleClose(err error) {
	c.operator.addFailure("the forced recovery on %s failed: %v", c.voter.name, err)
}
