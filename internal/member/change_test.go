package member

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
)

// requestChange sends one request to m.
func requestChange(m *testMember, request admin.Request) (progress admin.ChangeProgress, err error) {
	stream := openAdminStream(m, request)
	if err = stream.waitForReply(); err == nil {
		err = json.Unmarshal(stream.data, &progress)
	}
	return progress, err
}

// completeChange repeats a request until it is complete or refused.
func completeChange(c *testCluster, request admin.Request) error {
	c.t.Helper()
	var progress admin.ChangeProgress
	var err error
	for deadline := c.world.Now() + 10*time.Second; c.world.Now() < deadline; c.world.Run(20 * time.Millisecond) {
		if progress, err = requestChange(c.waitForLeader(), request); err == nil && progress.Waiting == "" || errors.Is(err, kv.ErrInvalidArgument) {
			return err
		}
	}
	return cmp.Or(err, fmt.Errorf("request %q %+v is waiting for %s", request.Kind(), request, progress.Waiting))
}

// startEmptyMember starts a machine with an empty disk.
func (c *testCluster) startEmptyMember(name string) *testMember {
	m := &testMember{cluster: c, name: name, disk: vfs.NewCrashableMem(), witness: vfs.NewMem()}
	c.members = append(c.members, m)
	m.start()
	return m
}

func (c *testCluster) addMember(m *testMember, isLearner bool) {
	c.t.Helper()
	c.requireNoError(completeChange(c, admin.AddRequest{Name: m.name, Address: m.name, IsLearner: isLearner}))
}

// RemoveMember also takes m out of the cluster file of members that start later.
func (c *testCluster) removeMember(m *testMember) {
	c.t.Helper()
	c.requireNoError(completeChange(c, admin.RemoveRequest{Name: m.name}))
	c.members = c.listOthers(m)
}

func requireRefusal(t *testing.T, err error, fragment string) {
	t.Helper()
	if err == nil || kv.IsRetryable(err) || !strings.Contains(err.Error(), fragment) {
		t.Fatalf("error is %v, expected a refusal with %q", err, fragment)
	}
}

func requireMemberNames(t *testing.T, m *testMember, expected ...string) {
	t.Helper()
	var names []string
	for _, member := range m.collectStatus().Members {
		names = append(names, member.Name)
	}
	if !slices.Equal(names, expected) {
		t.Fatalf("the status of %s lists members %q, expected %q", m.name, names, expected)
	}
}

func TestReplacingEveryMemberKeepsWrites(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	for index, old := range slices.Clone(c.members) {
		old.putMany(old.name, 100)
		c.addMember(c.startEmptyMember(fmt.Sprintf("n%d", index+1)), false)
		c.removeMember(old)
		c.waitUntil("the removed member stops serving", func() bool { return !old.health.IsServing })
	}
	for _, m := range c.members {
		m.cutPower()
	}
	c.members[0].disk = vfs.NewCrashableMem()
	c.startAll()
	c.requireConvergence()
	requireMemberNames(t, c.members[0], "n1", "n2", "n3")
}

func TestStoreGrowsFromOneVoterAndShrinksBack(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	first := c.members[0]
	first.putMany("key", 20)
	second, third := c.startEmptyMember("m2"), c.startEmptyMember("m3")
	c.addMember(second, false)
	c.addMember(third, true)
	requireRefusal(t, completeChange(c, admin.TransferRequest{To: third.name}), "is not among the voters")
	c.addMember(third, false)
	requireRefusal(t, completeChange(c, admin.AddRequest{Name: third.name, Address: third.name, IsLearner: true}), "is a voter")
	requireRefusal(t, completeChange(c, admin.AddRequest{Name: "m4", Address: third.name}), `member "m3" at "m3" has the name or the address`)
	for _, m := range []*testMember{first, second} {
		c.removeMember(m)
		m.kill(false)
	}
	requireRefusal(t, completeChange(c, admin.RemoveRequest{Name: third.name}), "last voter")
	third.cutPower()
	third.start()
	c.requireNoServiceFor(5*time.Second, third)
	c.requireNoError(third.requestForce(event.RoleAdmin))
	c.requireConvergence()
}

func TestSecondChangeIsRefusedUntilFirstIsCommitted(t *testing.T) {
	c := startTestCluster(t, 1, 5)
	leader := c.waitForLeader()
	leader.put("key", nil)
	c.world.Run(time.Second)
	first, second := c.listOthers(leader)[0], c.listOthers(leader)[1]
	c.world.WorkLatency = func(string) time.Duration { return 200 * time.Millisecond }
	for range 2 {
		if progress, err := requestChange(leader, admin.RemoveRequest{Name: first.name}); err != nil || progress.Waiting == "" {
			t.Fatalf("the first change returned %+v, %v; expected it to wait", progress, err)
		}
	}
	_, err := requestChange(leader, admin.RemoveRequest{Name: second.name})
	requireRefusal(t, err, "one at a time")
	c.world.WorkLatency = func(string) time.Duration { return time.Millisecond }
	c.removeMember(first)
	c.removeMember(second)
}

func TestChangeCountsOnlyCaughtUpVoters(t *testing.T) {
	for expected, breakMember := range map[string]func(*testCluster, *testMember){
		"is unreachable": func(c *testCluster, m *testMember) { c.setIsolated(m, true) },
		"is behind":      (*testCluster).stallWorkers,
	} {
		c := startTestCluster(t, 1, 3)
		leader := c.waitForLeader()
		broken, healthy := c.listOthers(leader)[0], c.listOthers(leader)[1]
		c.requireConvergence()
		breakMember(c, broken)
		leader.putMany("key", 10)
		c.world.Run(2 * time.Second)
		for _, m := range []*testMember{leader, healthy} {
			requireRefusal(t, completeChange(c, admin.RemoveRequest{Name: m.name}), broken.name+" "+expected)
		}
		c.removeMember(broken)
	}
}

// Two removed members and one that is rolled back are a majority of the first membership.
func TestOldDiskCannotReviveOldMembership(t *testing.T) {
	c := startTestCluster(t, 1, 5)
	c.requireConvergence()
	initial := slices.Clone(c.members)
	stale, victim := initial[:2], initial[2]
	backup := victim.copyDisk()
	for _, m := range stale {
		m.kill(true)
	}
	for index, m := range stale {
		c.removeMember(m)
		c.addMember(c.startEmptyMember(fmt.Sprintf("n%d", index+1)), false)
	}
	victim.putMany("late", 20)
	current := c.members
	for _, m := range current {
		m.kill(true)
	}

	// A majority of the first membership runs, with logs and cluster files that know of no change.
	c.members, victim.disk, victim.witness = initial, backup, vfs.NewMem()
	for _, m := range initial[:3] {
		m.start()
	}
	c.requireNoServiceFor(10*time.Second, victim)
	if awaited := victim.collectStatus().AwaitedMembers; !slices.Equal(awaited, []string{"m4", "m5"}) {
		t.Errorf("the status awaits %q, expected m4 and m5", awaited)
	}
	c.members = current
	for _, m := range c.listOthers(victim) {
		m.start()
	}
	c.requireConvergence()
	requireMemberNames(t, victim, "m3", "m4", "m5", "n1", "n2")
	c.waitUntil("the removed members stop serving", func() bool { return !stale[0].health.IsServing && !stale[1].health.IsServing })
}

func TestRemovedMemberCausesNoElection(t *testing.T) {
	c := startTestCluster(t, 1, 5)
	leader := c.waitForLeader()
	removed, initial := c.listOthers(leader)[0], c.members
	c.requireConvergence()
	removed.cutPower()
	c.removeMember(removed)
	term, remaining := leader.health.LossCount, c.members
	c.members = initial
	removed.start()
	c.members = remaining
	if c.world.RunUntil(10*time.Second, func() bool { return removed.health.IsServing }) {
		t.Error("the removed member serves")
	}
	if !leader.health.IsLeader || leader.health.LossCount != term {
		t.Errorf("the leader's health is %+v, expected it to lead in term %d", leader.health, term)
	}
}

func TestTwoVotersAwaitTheirLearner(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	removed := c.members[2]
	c.removeMember(removed)
	learner := c.startEmptyMember("m4")
	c.addMember(learner, true)
	learner.kill(true)
	rebooted := c.members[0]
	rebooted.cutPower()
	rebooted.start()
	c.requireNoServiceFor(10*time.Second, rebooted)
	if awaited := rebooted.collectStatus().AwaitedMembers; !slices.Equal(awaited, []string{learner.name}) {
		t.Errorf("the status awaits %q, expected %s", awaited, learner.name)
	}
	learner.disk = vfs.NewCrashableMem()
	learner.start()
	c.requireConvergence()
}

// startIdleCluster returns a leader, and followers that have its whole log.
func startIdleCluster(t *testing.T, voterCount, learnerCount int) (leader *testMember, followers []*testMember) {
	c := newTestCluster(t, 1, voterCount, learnerCount)
	c.startAll()
	c.requireConvergence()
	c.world.Run(time.Second)
	leader = c.waitForLeader()
	return leader, c.listOthers(leader)
}

// proposeChangeAndStall stalls a member between the leader's check of request and the append of its entry.
func proposeChangeAndStall(leader *testMember, request admin.Request, stalled *testMember) {
	c, stream := leader.cluster, openAdminStream(leader, request)
	c.waitUntil("the leader proposes the change", func() bool { return leader.replica.env.Counters.ProposedChanges.Load() > 0 })
	c.stallWorkers(stalled)
	c.requireNoError(stream.waitForReply())
}

func TestRemovalThatLeavesTwoVotersNeedsBoth(t *testing.T) {
	leader, followers := startIdleCluster(t, 3, 0)
	c := leader.cluster
	proposeChangeAndStall(leader, admin.RemoveRequest{Name: followers[1].name}, followers[0])
	c.world.Run(5 * time.Second)
	requireMemberNames(t, leader, "m1", "m2", "m3")
}

func TestTwoVotersProposeNothingDuringPromotion(t *testing.T) {
	leader, followers := startIdleCluster(t, 2, 1)
	proposeChangeAndStall(leader, admin.AddRequest{Name: "m3", Address: "m3"}, followers[0])
	if _, err := leader.propose("key", nil).waitForResult(); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("a commit during the promotion returned %v, expected %v", err, kv.ErrUnavailable)
	}
}

func TestVoterLearnsFromRemovedMemberThatRemovalIsCommitted(t *testing.T) {
	leader, followers := startIdleCluster(t, 2, 0)
	c, removed := leader.cluster, followers[0]
	_, err := requestChange(leader, admin.RemoveRequest{Name: removed.name})
	c.requireNoError(err)
	c.waitUntil("the leader applies the removal", func() bool { return leader.replica.network.Known.Version == 1 })
	c.stallWorkers(leader) // Its commit index stays unwritten.
	c.waitUntil("the removed member stops serving", func() bool { return !removed.health.IsServing })
	leader.kill(false)
	c.world.WorkLatency = func(string) time.Duration { return time.Millisecond }
	leader.start()
	leader.put("key", nil)
}

func TestMemberStartsWithClusterFileOfLaterMembership(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	absent, removed := c.members[0], c.members[1]
	absent.kill(false)
	c.addMember(c.startEmptyMember("m4"), false)
	c.removeMember(removed)
	removed.kill(false)
	c.members[1].kill(false) // The only running member is one that absent has never heard of.
	absent.start()
	c.requireConvergence()
	requireMemberNames(t, absent, "m1", "m3", "m4")
}

func TestForcedRecoveryKeepsChangedMembership(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	removed := c.members[0]
	c.addMember(c.startEmptyMember("m4"), false)
	c.removeMember(removed)
	removed.kill(false)
	c.requireConvergence()
	for _, m := range c.members {
		m.cutPower()
	}
	founder, wiped, absent := c.members[2], c.members[0], c.members[1]
	wiped.disk = vfs.NewCrashableMem()
	founder.start()
	wiped.start()
	c.requireNoServiceFor(5*time.Second, founder)
	c.requireNoError(founder.requestForce(event.RoleAdmin))
	absent.start()
	c.waitUntil("the absent member joins the new store", func() bool { return absent.snapshot.Store == newStore })
	c.requireConvergence()
	requireMemberNames(t, absent, "m2", "m3", "m4")
}

// discardingConn drops the frames that it is given.
type discardingConn struct{ event.Conn }

func (discardingConn) Send([]byte) {}

func TestFollowerForwardsCommitsDespiteFormerLeadersTransfer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 5)
	former := c.waitForLeader()
	follower := c.listOthers(former)[0]
	follower.kill(false)
	former.putMany("key", 2000)
	follower.start()
	c.waitUntil("a checkpoint starts to arrive", func() bool {
		return follower.replica.supervisor.Node != nil && follower.replica.supervisor.Node.Receiver.Current != nil
	})
	stalled := follower.replica.supervisor.Node.Receiver.Current
	former.process.SetPaused(true)
	former.health = Health{}
	// The successor gets no rejected append, so it starts no transfer of its own, which would refuse the commit too.
	for _, peer := range follower.replica.network.Peers {
		peer.Control.Conn = discardingConn{peer.Control.Conn}
	}
	successor := c.waitForLeader()
	c.stallWorkers(successor)
	c.waitUntil("the follower knows the successor", func() bool { return follower.health.LeaderName == successor.name })
	entryCount := successor.replica.env.Counters.ProposedEntries.Load()
	proposal := follower.propose("forwarded", nil)
	c.world.Run(2 * DefaultTickInterval)
	if follower.replica.supervisor.Node.Receiver.Current != stalled {
		t.Fatal("the former leader's transfer has ended")
	}
	if proposal.refusal != nil || successor.replica.env.Counters.ProposedEntries.Load() == entryCount {
		t.Errorf("the commit did not reach the successor's log; its refusal is %v", proposal.refusal)
	}
}

func TestRemovalIsRefusedBesideHungDiskOfIdleStore(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	leader := c.waitForLeader()
	hung, healthy := c.listOthers(leader)[0], c.listOthers(leader)[1]
	c.world.Run(time.Second)
	c.stallWorkers(hung)
	if _, err := requestChange(leader, admin.RemoveRequest{Name: healthy.name}); !errors.Is(err, kv.ErrConditionFailed) {
		t.Fatalf("error is %v, expected a refusal because %s is behind", err, hung.name)
	}
	_, err := leader.propose("key", nil).waitForResult()
	c.requireNoError(err)
}

func TestPromotionIsRefusedBesideHungDiskOfIdleStore(t *testing.T) {
	leader, followers := startIdleCluster(t, 2, 1)
	c := leader.cluster
	c.stallWorkers(followers[0])
	if _, err := requestChange(leader, admin.AddRequest{Name: "m3", Address: "m3"}); !errors.Is(err, kv.ErrConditionFailed) {
		t.Fatalf("error is %v, expected a refusal because %s is behind", err, followers[0].name)
	}
	version := leader.snapshot.Version
	leader.propose("key", nil)
	c.world.Run(5 * time.Second)
	if changeCount := leader.replica.env.Counters.ProposedChanges.Load(); changeCount != 0 || leader.snapshot.Version != version {
		t.Fatalf("the leader proposed %d changes and has version %d, expected 0 and %d", changeCount, leader.snapshot.Version, version)
	}
}

func TestRequestIsIncompleteWhileOppositeChangeIsPending(t *testing.T) {
	for _, requests := range [][2]admin.Request{
		{admin.AddRequest{Name: "m9", Address: "m9"}, admin.RemoveRequest{Name: "m9"}},
		{admin.RemoveRequest{Name: "m4"}, admin.AddRequest{Name: "m4", Address: "m4", IsLearner: true}},
	} {
		c := newTestCluster(t, 1, 3, 1)
		c.startAll()
		c.requireConvergence()
		leader := c.waitForLeader()
		c.world.Run(time.Second)
		c.world.WorkLatency = func(string) time.Duration { return 200 * time.Millisecond }
		for _, request := range requests {
			if progress, err := requestChange(leader, request); err != nil || progress.Waiting == "" {
				t.Errorf("%s %+v returned %+v, %v; expected it to wait", request.Kind(), request, progress, err)
			}
		}
	}
}

func TestRemovalOfNameInOtherCaseIsRefused(t *testing.T) {
	requireRefusal(t, completeChange(startTestCluster(t, 1, 3), admin.RemoveRequest{Name: "M3"}), `but "m3" is`)
}

func TestEmptyDiskRecoversIfClusterFileSpellsItsAddressDifferently(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.addMember(c.startEmptyMember("m4"), true)
	replaced := c.members[1]
	replaced.cutPower()
	replaced.disk = vfs.NewCrashableMem()
	replaced.editConfig = func(config *ReplicaConfig) { config.Members[1].Address = "m2.example" }
	replaced.start()
	c.requireConvergence()
}
