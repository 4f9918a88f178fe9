package adminserver

import (
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/kv"
)

// maxFenceCount bounds a fenceTable.
const maxFenceCount = 1024

var errSuperseded = kv.Errorf(kv.CodeUnavailable, "the request was not executed, because its connection is older than the leader's term or than a conflicting request")

// fenceTable keeps a delayed request from taking effect after a later one that conflicts with it.
//
// A caller sends a request only after the member has answered the handshake, and uses a connection once. So a request
// that the caller has abandoned has an earlier connectTime than each later request, which either came to this leader
// and left a fence, or belongs to another term. A caller that still waits repeats a refused request.
type fenceTable struct {
	fences []fence // in order of admission
	// horizon is the latest connectTime of an evicted fence.
	horizon time.Duration
}

type fence struct {
	connectTime time.Duration
	// prefix covers what the request changes. Two requests conflict if one's prefix starts with the other's.
	prefix string
}

// addFence records added, unless it conflicts with a later fence.
func (t *fenceTable) addFence(added fence) bool {
	if added.connectTime < t.horizon || slices.ContainsFunc(t.fences, func(other fence) bool {
		return other.connectTime > added.connectTime && (strings.HasPrefix(other.prefix, added.prefix) || strings.HasPrefix(added.prefix, other.prefix))
	}) {
		return false
	}
	if len(t.fences) == maxFenceCount {
		t.horizon, t.fences = max(t.horizon, t.fences[0].connectTime), t.fences[1:]
	}
	t.fences = append(t.fences, added)
	return true
}

// admitRequest reports whether the leader may execute call in its current term, and otherwise ends call.
func (s *Server) admitRequest(call *adminCall, table *fenceTable, prefix string) bool {
	isAdmitted := call.connectTime >= s.Supervisor.Node.ElectionTime && table.addFence(fence{call.connectTime, prefix})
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
