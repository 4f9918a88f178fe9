package checker

import (
	"math"

	"holloway.example/rootcast/internal/model/kv"
)

// fenceRatio is the number of a workload's commits for each fence of size 1.
const fenceRatio = 8

// IsFence reports whether the request is a call of Fence: one of KindBarrier with a Txn.
func (r *Request) IsFence() bool { return r.Kind == KindBarrier && len(r.Txn.Operations) > 0 }

func (w *Workload) drawFence(barrier Barrier) Request {
	return Request{Kind: KindBarrier, Barrier: barrier, Txn: kv.Txn{Operations: w.drawTxn().Operations}}
}

// splitFences replaces each fence by a commit and a barrier call. A fence does not return the version of its
// writes, so the commit's outcome counts as unknown unless it was refused, and the final listing supplies the version.
func (c *checker) splitFences() {
	markerVersions := map[string]uint64{}
	if final := findFinalListing(c.history.Operations); final != nil {
		for index := range final.Entries {
			markerVersions[final.Entries[index].Key] = final.Entries[index].ModifiedVersion
		}
	}
	var operations []*Operation
	for _, fence := range c.history.Operations {
		if !fence.IsFence() {
			operations = append(operations, fence)
			continue
		}
		writes, arrival := new(*fence), new(*fence)
		writes.Kind, writes.Token, arrival.Txn = KindCommit, kv.Token{}, kv.Txn{}
		version, isApplied := markerVersions[fence.getMarker()]
		if arrival.writeVersion = version; !isApplied {
			arrival.writeVersion = math.MaxUint64
		}
		if fence.hasSucceeded() || fence.AreWritesApplied {
			writes.End, writes.Deadline, writes.Response = 0, 0, Response{}
			if !isApplied {
				c.addViolation(RuleLostWrite, fence, "the fence's marker %q is absent from the final snapshot", fence.getMarker())
			}
		} else if fence.hasReturned() {
			arrival.Code = kv.CodeBarrierAborted // The commit has the error.
		}
		operations = append(operations, writes, arrival)
	}
	c.history.Operations = operations
}
