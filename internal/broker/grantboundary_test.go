package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// The owner's watch keeps a feed at each hop, in which one step spans the deletion and the grant.
func TestWatchNamesNoKeyThatWasDeletedBeforeItsGrant(t *testing.T) {
	checkGrantBoundary(t, true)
}

// The leaf then lacks the user's grants when it adds the step.
func TestWatchOfLaterUserNamesNoKeyThatWasDeletedBeforeItsGrant(t *testing.T) {
	checkGrantBoundary(t, false)
}

func checkGrantBoundary(t *testing.T, isConnectedFirst bool) {
	w, member, _ := startGrantedChain(t, broker.Config{})
	member.setGrants(writableGrant)
	owner, target := w.connect("leaf"), kv.WatchTarget{Key: "shared/", IsPrefix: true}
	if isConnectedFirst {
		w.connectUser()
	}
	owner.send(&wire.Watch{Timeout: testTimeout, Target: target, Since: 2})
	w.Run(50 * time.Millisecond)
	member.write("shared/secret", "1")
	member.commit([]string{"shared/"}, nil)
	start := member.startReadOnlyGrant()
	member.write("shared/new", "2")
	w.Run(50 * time.Millisecond)
	c := w.connectUser()
	var reply wire.WatchReply
	err := c.receive(c.send(&wire.Watch{Timeout: testTimeout, Target: target, Since: start}), &reply)
	if err != nil || len(reply.Entries) != 1 || string(reply.Entries[0].Key) != "shared/new" {
		t.Errorf("the watch returned %d entries and %v, expected only shared/new", len(reply.Entries), err)
	}
}
