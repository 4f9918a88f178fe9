package adminserver

import (
	"maps"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

// levelCheckTicks separates the leader's attempts to raise the feature level.
const levelCheckTicks = 20

type pendingCommand struct {
	call      *adminCall
	lossCount uint64 // Counters.LossCount when the command was proposed
}

// propose submits the command that encode returns, whose outcome must be a CommitEvent with tag.
// The command changes nothing outside prefix, and enters the log in the current term or never.
func (s *Server) propose(call *adminCall, prefix string, encode func(tag uint64) []byte) {
	if !s.admitRequest(call, &s.commandFences, prefix) {
		return
	}
	if s.pending == nil {
		s.pending = map[uint64]pendingCommand{}
	}
	tag := s.Config.Random.Uint64() | 1<<63 // above the frontends' tags
	s.pending[tag] = pendingCommand{call, s.Counters.LossCount}
	s.hasPending.Store(true)
	s.Supervisor.Node.ProposeInTerm(encode(tag), func(err error) { s.finishCommand(tag, &wire.CommitReply{}, err) })
}

func (s *Server) finishCommand(tag uint64, reply *wire.CommitReply, err error) {
	command, isPending := s.pending[tag]
	delete(s.pending, tag)
	s.hasPending.Store(len(s.pending) > 0)
	switch {
	case !isPending:
	case err != nil:
		command.call.finish(err)
	case reply.Result != kv.CodeOK:
		command.call.finish(&kv.Error{Code: reply.Result, Message: reply.Message})
	default:
		finishWithResult(command.call, kv.Token{Store: s.Network.Known.Self.Store, Version: reply.Version})
	}
}

// Applied implements apply.Observer.
func (s *Server) Applied(update *statemachine.Update) {
	if s.hasPending.Load() {
		s.Loop.Post(func() {
			for index := range update.Commits {
				s.finishCommand(update.Commits[index].Tag, &update.Commits[index].Reply, nil)
			}
		})
	}
}

// ObserveHealth takes the leader for redirects, and fails the commands that may have been lost.
func (s *Server) ObserveHealth(leaderName string) {
	s.leaderName = leaderName
	for _, tag := range slices.Sorted(maps.Keys(s.pending)) {
		if command := s.pending[tag]; command.lossCount != s.Counters.LossCount || command.call.isClosed {
			s.finishCommand(tag, nil, kv.Errorf(kv.CodeOutcomeUnknown, "the request was proposed, and the leader changed"))
		}
	}
}

// TickFeatureLevel makes a leader raise the feature level to the highest that every member, learners
// included, has just reported. An unreachable member reports none.
func (s *Server) TickFeatureLevel() {
	node := s.Supervisor.Node
	if node == nil || !node.IsLeader() || s.Pipeline.Applied.Snapshot.Level >= statemachine.NewestLevel || s.TickCount%levelCheckTicks != 0 {
		return
	}
	s.CollectStatus(func(status kv.Status) {
		level := statemachine.NewestLevel
		for _, member := range status.Members {
			level = min(level, statemachine.FeatureLevel(member.SupportedFeatureLevel))
		}
		if node.IsLeader() && !node.IsStopped && s.Supervisor.IsServing && level > s.Pipeline.Applied.Snapshot.Level {
			s.Logger.Info("raising the feature level", "level", level)
			s.Inbox.Propose(s.Pipeline.Applied.Snapshot.AppendRise(nil, level, s.Config.TreeSeed), func(error) {})
		}
	})
}
