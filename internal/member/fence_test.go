package member

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

func buildPolicyRequest(kind kv.PolicyChangeKind, prefix string) admin.ChangePolicyRequest {
	return admin.ChangePolicyRequest{Changes: []kv.PolicyChange{{Kind: kind, User: 1, Prefix: []byte(prefix)}}}
}

func startLeaderAtNewestLevel(t *testing.T) *testMember {
	leader, _ := startIdleCluster(t, 3, 0)
	leader.cluster.waitUntil("the level rises", func() bool { return leader.snapshot.Level == statemachine.NewestLevel })
	return leader
}

func TestDelayedAdminRequestIsRefusedAfterAConflictingOne(t *testing.T) {
	leader := startLeaderAtNewestLevel(t)
	c, startJob := leader.cluster, buildPolicyRequest(kv.ChangeStartJob, "job/1/1/")
	for _, test := range []struct {
		delayed, later admin.Request
		expected       kv.Code
	}{
		{buildPolicyRequest(kv.ChangeEndJob, "job/1/"), startJob, kv.CodeUnavailable},
		{buildPolicyRequest(kv.ChangeEndJob, "job/2/"), startJob, kv.CodeOK},
		{admin.DeleteEverythingRequest{StoreID: leader.collectStatus().StoreID}, startJob, kv.CodeUnavailable},
		{buildPolicyRequest(kv.ChangeGrantRead, "shared/"), buildPolicyRequest(kv.ChangeRevokeUser, "ignored/"), kv.CodeUnavailable},
		{startJob, buildPolicyRequest(kv.ChangeEndJob, "job/1/"), kv.CodeUnavailable},
		{admin.RemoveRequest{Name: "added"}, admin.AddRequest{Name: "added", Address: "added"}, kv.CodeUnavailable},
	} {
		delayed := connectAdmin(leader)
		c.world.Run(100 * time.Millisecond)
		c.requireNoError(openAdminStream(leader, test.later).waitForReply())
		if err := delayed.sendRequest(test.delayed).waitForReply(); kv.CodeOf(err) != test.expected {
			t.Errorf("%v after %v returned %v, expected code %v", test.delayed, test.later, err, test.expected)
		}
	}
}

func TestJobEndFailsAfterALaterJobStartOfAnotherTerm(t *testing.T) {
	leader := startLeaderAtNewestLevel(t)
	c := leader.cluster
	prepareRequest := func(kind kv.PolicyChangeKind, prefix string) admin.ChangePolicyRequest {
		request, stream := buildPolicyRequest(kind, prefix), openAdminStream(c.waitForLeader(), admin.PrepareChangeRequest{})
		c.requireNoError(stream.waitForReply())
		c.requireNoError(json.Unmarshal(stream.data, &request.ID))
		binary.LittleEndian.PutUint64(request.ID.Nonce[:], uint64(request.ID.Nanoseconds))
		return request
	}
	delayed := prepareRequest(kv.ChangeEndJob, "job/1/")
	c.requireNoError(openAdminStream(leader, admin.TransferRequest{To: c.listOthers(leader)[0].name}).waitForReply())
	c.world.Run(time.Second)
	c.requireNoError(openAdminStream(c.waitForLeader(), prepareRequest(kv.ChangeStartJob, "job/1/1/")).waitForReply())
	if err := openAdminStream(c.waitForLeader(), delayed).waitForReply(); kv.CodeOf(err) != kv.CodeConditionFailed {
		t.Errorf("the delayed job end returned %v, expected %v", err, kv.ErrConditionFailed)
	}
	c.requireNoError(openAdminStream(c.waitForLeader(), prepareRequest(kv.ChangeEndJob, "job/1/")).waitForReply())
}

// A job starts during each handshake of the administrator.
func TestWideAdminRequestIsNotStarvedByJobs(t *testing.T) {
	leader := startLeaderAtNewestLevel(t)
	c, startJob := leader.cluster, buildPolicyRequest(kv.ChangeStartJob, "job/1/1/")
	var codes []kv.Code
	for range 3 {
		wide := connectAdmin(leader)
		c.world.Run(100 * time.Millisecond)
		codes = append(codes, kv.CodeOf(openAdminStream(leader, startJob).waitForReply()),
			kv.CodeOf(wide.sendRequest(buildPolicyRequest(kv.ChangeGrantRead, "job/")).waitForReply()))
	}
	if expected := []kv.Code{kv.CodeOK, kv.CodeUnavailable, kv.CodeOK, kv.CodeUnavailable, kv.CodeUnavailable, kv.CodeOK}; !slices.Equal(codes, expected) {
		t.Errorf("the alternating requests returned %v, expected %v", codes, expected)
	}
	c.requireNoError(openAdminStream(leader, startJob).waitForReply())
}

func TestAdminRequestOfAnEarlierTermIsRefused(t *testing.T) {
	leader := startLeaderAtNewestLevel(t)
	c, delayed := leader.cluster, connectAdmin(leader)
	for _, target := range []*testMember{c.listOthers(leader)[0], leader} {
		c.world.Run(time.Second)
		c.requireNoError(openAdminStream(c.waitForLeader(), admin.TransferRequest{To: target.name}).waitForReply())
		c.world.Run(time.Second)
	}
	if err := delayed.sendRequest(buildPolicyRequest(kv.ChangeEndJob, "job/1/")).waitForReply(); kv.CodeOf(err) != kv.CodeUnavailable {
		t.Errorf("the request returned %v, expected a retryable refusal", err)
	}
}

// A leader holds a command while it syncs earlier entries, and can be a follower by the next flush.
func TestFollowerForwardsNoAdminCommand(t *testing.T) {
	leader := startLeaderAtNewestLevel(t)
	c, follower := leader.cluster, leader.cluster.listOthers(leader)[0]
	version := follower.put("job/1/1/result", nil)
	var refusal error
	follower.loop.Post(func() {
		batch := statemachine.AppendPolicyChanges(nil, 1<<63, buildPolicyRequest(kv.ChangeEndJob, "job/1/").Changes)
		follower.replica.supervisor.Node.ProposeInTerm(batch, func(err error) { refusal = err })
	})
	c.world.Run(time.Second)
	if !kv.IsRetryable(refusal) || leader.snapshot.Version != version {
		t.Errorf("the refusal is %v at version %d, expected a retryable one at version %d", refusal, leader.snapshot.Version, version)
	}
}
