package frontend

import (
	"slices"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// maxInlineResults take less time to send than the frontends take to wake.
const maxInlineResults = 16

// ReportResults implements apply.ResultObserver.
func (s *Frontend) ReportResults(commits []statemachine.CommitEvent) {
	first := slices.IndexFunc(commits, func(commit statemachine.CommitEvent) bool { return s.calls.isOwnTag(commit.Tag) })
	if first < 0 {
		return
	}
	answer := func() { s.calls.answerCommits(commits[first:]) }
	if len(commits) <= maxInlineResults {
		event.PostAndRun(s.loop, answer)
	} else {
		s.loop.Post(answer)
	}
}

func (c *callTable) answerCommits(commits []statemachine.CommitEvent) {
	for index := range commits {
		if !c.isOwnTag(commits[index].Tag) {
			continue
		}
		if proposal, _ := c.takeProposal(commits[index].Tag); proposal.onCommit != nil {
			proposal.onCommit(&commits[index].Reply, nil)
		}
	}
}
