package server

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

func TestSlowRequestsAreLoggedWithTheirStages(t *testing.T) {
	var log strings.Builder
	now := time.Second
	h := newTestHost(func() time.Duration { return now }, Options{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	client, child := h.connectPeer(event.Peer{Role: event.RoleLocal}), h.connectPeer(childPeer)
	expectRecord := func(expected string) {
		t.Helper()
		if _, actual, _ := strings.Cut(strings.TrimSpace(log.String()), `msg="slow request" `); actual != expected {
			t.Errorf("the record is %q, expected %q", actual, expected)
		}
		log.Reset()
	}
	runCommit := func(queueDuration, upstreamDuration time.Duration, err error) {
		h.holdsCommits = true
		h.deliverFrame(child, commitFrame)
		now += queueDuration
		h.resumeCommit()
		now += upstreamDuration
		h.finishCommit(&wire.CommitReply{}, err)
	}
	runCommit(time.Millisecond, time.Millisecond, nil)
	expectRecord("")
	runCommit(70*time.Millisecond, 30*time.Millisecond, nil)
	expectRecord("request=commit duration=100ms upstream=30ms queue=70ms version_wait=0s confirmation=0s child=leaf suppressed_count=0")
	runCommit(0, time.Second, nil)
	expectRecord("")
	runCommit(0, slowLogInterval, kv.ErrUnavailable)
	expectRecord("request=commit duration=5s upstream=5s queue=0s version_wait=0s confirmation=0s child=leaf error=unavailable suppressed_count=1")
	if commits := h.server.GetStats().Requests[kindCommit]; commits.SlowCount != 3 || fmt.Sprintf("%.3f", commits.Stages[timedQueue].SumSeconds) != "0.071" {
		t.Errorf("the commits' durations are %+v, expected 3 slow ones and 0.071 s in the queue", commits)
	}

	// The read without keys waits by intent.
	h.deliverFrame(client, encodeFrame(&wire.Read{Freshness: wire.Freshness{Version: 1}}))
	h.deliverFrame(client, encodeFrame(&wire.Read{Freshness: wire.Freshness{Version: 1}, Keys: [][]byte{[]byte("key")}}))
	now += 50 * time.Millisecond
	h.finishFetch(nil, kv.ErrNotFresh)
	now += 200 * time.Millisecond
	h.isCached = true
	h.server.Advance(Snapshot{Root: wire.Root{Version: 1}}, 2, &wire.Changes{})
	expectRecord("request=read duration=250ms upstream=50ms queue=0s version_wait=200ms confirmation=0s user=0 suppressed_count=0")
	if slowCount := h.server.GetStats().Requests[kindRead].SlowCount; slowCount != 1 {
		t.Errorf("%d reads were slow, expected 1", slowCount)
	}
}

func TestCachedReadUsesNoClock(t *testing.T) {
	h := newTestHost(func() time.Duration { return time.Second }, Options{})
	client := h.connectPeer(event.Peer{Role: event.RoleLocal})
	h.isCached, h.readClock = true, func() time.Duration {
		t.Error("a cached read called Now")
		return 0
	}
	h.deliverFrame(client, readFrame)
	if readCount := h.server.counters.Reads; readCount != 1 {
		t.Errorf("%d reads were answered, expected 1", readCount)
	}
}

func TestUsageHasBoundedUsers(t *testing.T) {
	h := newTestHost(func() time.Duration { return time.Second }, Options{})
	h.isCached = true
	readAs := func(user uint32) event.Handler {
		h.server.access.ownerUID = user // The owner needs no grant.
		client := h.connectPeer(event.Peer{Role: event.RoleLocal, UID: user})
		h.deliverFrame(client, readFrame)
		return client
	}
	departing := readAs(1000)
	for index := range maxTrackedUsers + 2 {
		readAs(uint32(index))
	}
	departing.HandleClose(nil)
	readAs(2000)
	readAs(2000)
	usage := h.server.GetStats().UsageByUser
	if len(usage) != maxTrackedUsers+1 {
		t.Errorf("%d users are tracked, expected %d and %q", len(usage), maxTrackedUsers, overflowUser)
	}
	for user, expected := range map[string]uint64{"1000": 0, "0": 1, "2000": 2, overflowUser: 3} {
		if actual := usage[user]; actual.RequestCount != expected || actual.ReceivedBytes != expected*uint64(len(readFrame)) || actual.SentBytes < expected {
			t.Errorf("the usage of %q is %+v, expected %d reads", user, actual, expected)
		}
	}
}
