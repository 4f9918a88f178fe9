package frontend

import (
	"slices"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

// ReportResults implements apply.ResultObserver.
func (s *Frontend) ReportResults(commits []statemachine.CommitEvent, timelines *wire.Timelines) {
	first := slices.IndexFunc(commits, func(commit statemachine.CommitEvent) bool { return s.calls.isOwnTag(commit.Tag) })
	if first >= 0 {
		s.loop.Post(func() { s.answerCommits(commits[first:], timelines) })
	}
}

func (s *Frontend) answerCommits(commits []statemachine.CommitEvent, timelines *wire.Timelines) {
	for index := range commits {
		if !s.calls.isOwnTag(commits[index].Tag) {
			continue
		}
		proposal, _ := s.calls.takeProposal(commits[index].Tag)
		onCommit, reply := proposal.onCommit, &s.commitReply
		*reply = commits[index].Reply // The event is immutable.
		reply.TimelineID = timelines.FindID(reply.Version)
		if proposal.isMerged {
			reply := new(*reply)
			// The reply is final even if the wait fails.
			s.waitForIndex(indexWaiter{reply.LogIndex, proposal.deadline, func(error) { onCommit(reply, nil) }})
		} else if onCommit != nil {
			onCommit(reply, nil)
		}
	}
}
