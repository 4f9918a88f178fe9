package member

import (
	"maps"
	"slices"
	"sync/atomic"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

// adminCommands is the Observer that answers administrators' calls when their commands are applied.
type adminCommands struct {
	replica *Replica
	// hasPending keeps the apply worker from waking the loop while pending is empty.
	hasPending atomic.Bool
	// pending belongs to the loop. Its keys are tags.
	pending map[uint64]pendingCommand
}

type pendingCommand struct {
	call *adminCall
	term uint64 // Health.LossCount when the command was proposed
}

func (a *adminCommands) init(r *Replica) {
	a.replica, a.pending = r, map[uint64]pendingCommand{}
	r.Subscribe(a)
}

// propose submits the command that encode returns, whose outcome must be a CommitEvent with tag.
func (a *adminCommands) propose(call *adminCall, encode func(tag uint64) []byte) {
	r := a.replica
	tag := r.env.Config.Random.Uint64() | 1<<63 // above the frontends' tags
	a.pending[tag] = pendingCommand{call, r.env.Counters.LossCount}
	a.hasPending.Store(true)
	r.Propose(encode(tag), func(err error) { a.finishCommand(tag, &wire.CommitReply{}, err) })
}

func (a *adminCommands) finishCommand(tag uint64, reply *wire.CommitReply, err error) {
	command, isPending := a.pending[tag]
	delete(a.pending, tag)
	a.hasPending.Store(len(a.pending) > 0)
	switch {
	case !isPending:
	case err != nil:
		command.call.finish(err)
	case reply.Result != kv.CodeOK:
		command.call.finish(&kv.Error{Code: reply.Result, Message: reply.Message})
	default:
		finishWithResult(command.call, kv.Token{Store: a.replica.known.Self.Store, Version: reply.Version})
	}
}

// Applied implements Observer.
func (a *adminCommands) Applied(update *statemachine.Update) {
	if a.hasPending.Load() {
		a.replica.env.Loop.Post(func() {
			for index := range update.Commits {
				a.finishCommand(update.Commits[index].Tag, &update.Commits[index].Reply, nil)
			}
		})
	}
}

// HealthChanged implements Observer.
func (a *adminCommands) HealthChanged(health Health) {
	for _, tag := range slices.Sorted(maps.Keys(a.pending)) {
		if command := a.pending[tag]; command.term != health.LossCount || command.call.isClosed {
			a.finishCommand(tag, nil, kv.Errorf(kv.CodeOutcomeUnknown, "the request was proposed, and the leader changed"))
		}
	}
}
