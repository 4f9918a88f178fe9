package frontend

import (
	"slices"

	"holloway.example/rootcast/internal/state/statemachine"
)

// ReportResults implements apply.ResultObserver.
func (s *Frontend) ReportResults(commits []statemachine.CommitEvent) {
	first := slices.IndexFunc(commits, func(commit statemachine.CommitEvent) bool { return s.calls.isOwnTag(commit.Tag) })
	if first >= 0 {
		s.loop.Post(func() { s.calls.answerCommits(commits[first:]) })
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
