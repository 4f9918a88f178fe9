package member

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func buildDenyRequest(names ...string) (request admin.DenyRequest) {
	for _, name := range names {
		request.Denials = append(request.Denials, wire.Denial{Name: name, MinGeneration: 1})
	}
	return request
}

func TestDenialsSurviveChangesCheckpointsAndDiskLoss(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	var names []string
	for index := range 12_000 {
		names = append(names, fmt.Sprintf("Compute%05d", index))
	}
	_, err := requestChange(c.waitForLeader(), buildDenyRequest("compute1"))
	requireRefusal(t, err, "needs the authority's key")
	c.adminName = admin.AuthorityName
	requireRefusal(t, completeChange(c, buildDenyRequest(admin.AuthorityName)), "is reserved")
	c.requireNoError(completeChange(c, buildDenyRequest(names...)))
	c.addSpare("s1").putMany("key", 100)
	for _, m := range c.members {
		m.cutPower()
	}
	c.members[0].disk = vfs.NewCrashableMem()
	c.startAll()
	c.requireConvergence()
	for _, m := range c.members {
		if roster := m.health.Roster; len(roster.Members) != 4 || len(roster.Denials) != len(names) || roster.Denials.GetMinGeneration("compute11999") != 1 {
			t.Errorf("%s has %d members and %d denials, expected 4 and %d", m.name, len(roster.Members), len(roster.Denials), len(names))
		}
		if size := len(m.replica.network.BuildAnnouncement().Members); size > 100 {
			t.Errorf("%s pings with a membership of %d bytes, expected none of the denials", m.name, size)
		}
	}
	for index := range names {
		names[index] += "-with-a-suffix-that-exceeds-the-limit"
	}
	requireRefusal(t, completeChange(c, buildDenyRequest(names...)), "and the limit is")
}

func TestDenialKeepsMajorityAndMovesLeadership(t *testing.T) {
	c := newTestCluster(t, 1, 3, 0)
	for _, m := range c.members {
		m.editConfig = func(config *ReplicaConfig) { config.GetExpiry = func() kv.Expiry { return kv.Expiry{Name: m.name} } }
	}
	c.adminName = admin.AuthorityName
	c.startAll()
	c.requireConvergence()
	requireRefusal(t, completeChange(c, buildDenyRequest("m1", "m2")), "only 1 of 3 voters")
	leader := c.waitForLeader()
	c.requireNoError(completeChange(c, buildDenyRequest(leader.name)))
	if leader.health.IsLeader {
		t.Errorf("%s still leads after its denial", leader.name)
	}
}

func TestDenialNeedsMajorityThatCanWrite(t *testing.T) {
	c := newTestCluster(t, 1, 3, 0)
	for _, m := range c.members {
		m.editConfig = func(config *ReplicaConfig) { config.GetExpiry = func() kv.Expiry { return kv.Expiry{Name: m.name} } }
	}
	c.adminName = admin.AuthorityName
	c.startAll()
	c.requireConvergence()
	leader := c.waitForLeader()
	followers := c.listOthers(leader)
	followers[0].hangDisk()
	_, err := requestChange(leader, buildDenyRequest(followers[1].name))
	requireRefusal(t, err, "only 1 of 3 voters")
}
