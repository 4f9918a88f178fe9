package frontend

import (
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/statemachine"
)

// largeCommit is a proposal that outlives its call until it is applied, refused or lost. On a slow link it can
// take longer than any attempt, so a retry waits for its result instead of sending another copy.
type largeCommit struct {
	// bodyHash is the same in every attempt. The body contains the commit's random ID.
	bodyHash xxh3.Uint128
	// isCopying is set until the replica has the commit.
	isCopying bool
}

// addLargeCommit returns the function that withdraws the commit.
func (c *callTable) addLargeCommit(proposal pendingProposal, body []byte) (withdraw func()) {
	bodyHash := xxh3.Hash128(body)
	tag, isRetry := c.largeTags[bodyHash]
	if isRetry {
		superseded := *c.proposals.find(tag)
		proposal.large = superseded.large
		c.proposals.add(tag, proposal)
		superseded.onCommit(nil, server.ErrRetried)
	} else {
		c.proposeBatch()
		proposal.large = &largeCommit{bodyHash: bodyHash}
		tag = c.addProposal(proposal)
		c.largeTags[bodyHash] = tag
		c.proposeLargeCommit(tag, proposal.large, body)
	}
	return func() { c.abandonLargeCommit(tag, server.ErrWithdrawn) }
}

// proposeLargeCommit copies a body that is part of a shared frame off the loop. tag must be the only one that is not proposed.
func (c *callTable) proposeLargeCommit(tag uint64, commit *largeCommit, body []byte) {
	if len(body) <= event.MaxCopiedFrameBytes {
		c.batch = statemachine.AppendCommit(c.batch, tag, body)
		c.proposeBatch()
		return
	}
	if c.copyWorker == nil {
		c.copyWorker = c.loop.NewWorker()
	}
	c.proposedTag, commit.isCopying = tag, true
	var batch []byte
	c.copyWorker.Do(func() { batch = statemachine.EncodeLargeCommit(tag, body) }, func() {
		// A withdrawal, or a change of the leader or of the store, has failed the call otherwise.
		if c.proposals.find(tag) != nil {
			commit.isCopying = false
			c.proposeCommands(batch, tag, tag)
		}
	})
}

// abandonLargeCommit ends the call of the commit with tag, and withdraws the commit unless it has started.
func (c *callTable) abandonLargeCommit(tag uint64, err error) {
	proposal := c.proposals.find(tag)
	if proposal == nil || proposal.large == nil || proposal.large.isCopying {
		c.failProposal(tag, err, err)
		return
	}
	onCommit := proposal.onCommit
	proposal.deadline, proposal.onCommit = noDeadline, func(*wire.CommitReply, error) {}
	c.replica.Withdraw(tag)
	onCommit(nil, err)
}
