package adminserver

import (
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	// maxFenceCount bounds a fenceTable, and maxRefusalCount its refusals.
	maxFenceCount, maxRefusalCount = 1024, 64
	// reservationTimeout outlasts a caller's next attempt, which may follow a delay and a redirect.
	reservationTimeout = 3 * time.Second
)

var errSuperseded = kv.Errorf(kv.CodeUnavailable, "the request was not executed, because its connection is older than the leader's term, or a conflicting request has precedence")

// fenceTable keeps a delayed request from taking effect after a later one that conflicts with it.
//
// A caller sends a request only after the member has answered the handshake, and uses a connection once. So a request
// that the caller has abandoned has an earlier connectTime than each later request, which either came to this leader
// and left a fence, or belongs to another term. A caller that still waits repeats a refused request.
type fenceTable struct {
	fences []fence // in order of admission
	// horizon is the latest connectTime of an evicted fence.
	horizon time.Duration

	// Requests on narrow prefixes could supersede every attempt of one on a wide prefix. So a caller that is refused
	// twice for one prefix gets the reservation: until its next admission, other conflicting requests are refused.
	refusals    []refusal // in order of time
	reservation refusal
}

type refusal struct {
	callerName, prefix string
	expiryTime         time.Duration
}

func (r refusal) isFor(callerName, prefix string, now time.Duration) bool {
	return now < r.expiryTime && r.callerName == callerName && r.prefix == prefix
}

func areOverlapping(first, second string) bool {
	return strings.HasPrefix(first, second) || strings.HasPrefix(second, first)
}

type fence struct {
	connectTime time.Duration
	// prefix covers what the request changes. Two requests conflict if one's prefix starts with the other's.
	prefix string
}

// addFence records added, unless it conflicts with a later fence.
func (t *fenceTable) addFence(added fence) bool {
	if added.connectTime < t.horizon || slices.ContainsFunc(t.fences, func(other fence) bool {
		return other.connectTime > added.connectTime && areOverlapping(other.prefix, added.prefix)
	}) {
		return false
	}
	if len(t.fences) == maxFenceCount {
		t.horizon, t.fences = max(t.horizon, t.fences[0].connectTime), t.fences[1:]
	}
	t.fences = append(t.fences, added)
	return true
}

// admitFence is addFence with the rules of the reservation.
func (t *fenceTable) admitFence(added fence, callerName string, now time.Duration) bool {
	isReserved, isOwner := now < t.reservation.expiryTime, t.reservation.isFor(callerName, added.prefix, now)
	if isReserved && !isOwner && areOverlapping(t.reservation.prefix, added.prefix) {
		return false
	}
	isEarlierAttempt := func(earlier refusal) bool { return earlier.isFor(callerName, added.prefix, now) }
	isRepeated := slices.ContainsFunc(t.refusals, isEarlierAttempt)
	t.refusals = slices.DeleteFunc(t.refusals, isEarlierAttempt)
	if t.addFence(added) {
		if isOwner {
			t.reservation = refusal{}
		}
		return true
	}
	refused := refusal{callerName, added.prefix, now + reservationTimeout}
	t.refusals = append(t.refusals[max(len(t.refusals)+1-maxRefusalCount, 0):], refused)
	if isRepeated && (!isReserved || isOwner) {
		t.reservation = refused
	}
	return false
}

// admitRequest reports whether the leader may execute call in its current term, and otherwise ends call.
func (s *Server) admitRequest(call *adminCall, table *fenceTable, prefix string) bool {
	isAdmitted := call.connectTime >= s.Supervisor.Node.ElectionTime && table.admitFence(fence{call.connectTime, prefix}, call.peer.Name, s.Loop.Now())
	if !isAdmitted {
		call.finish(errSuperseded)
	}
	return isAdmitted
}

// findChangedPrefix returns a prefix that covers all of changes.
func findChangedPrefix(changes []kv.PolicyChange) (common string) {
	for index, change := range changes {
		if change.Kind == kv.ChangeRevokeUser || change.Kind == kv.ChangeSetStoreQuota {
			return ""
		}
		prefix := string(change.Prefix[:min(len(change.Prefix), kv.MaxKeyBytes)])
		if index == 0 {
			common = prefix
		}
		for !strings.HasPrefix(prefix, common) {
			common = common[:len(common)-1]
		}
	}
	return common
}
