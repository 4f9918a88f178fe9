package member

import (
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/pinshare"
	"holloway.example/rootcast/internal/wire"
)

type (
	// ReplicaConfig configures a Replica.
	ReplicaConfig = base.Config
	// Peer is a member in the cluster file.
	Peer = base.Peer
	// LeaderChangeReason indexes Stats.LeaderChanges.
	LeaderChangeReason = base.LeaderChangeReason
)

// DefaultTickInterval is the default of ReplicaConfig.TickInterval.
const DefaultTickInterval = base.DefaultTickInterval

// SetFetchAnswerer sets how the member answers its peers' ForwardFetch. It must be called before Start.
func (r *Replica) SetFetchAnswerer(answer pinshare.AnswerFunc) { r.pins.Answer = answer }

// AcceptPeer is the event.Acceptor for event.ServicePeer.
func (r *Replica) AcceptPeer(conn event.Conn, peer event.Peer) event.Handler {
	return r.network.Accept(conn, peer)
}

// ForwardFetch is pinshare.Sharer.ForwardFetch. It is safe from any goroutine.
func (r *Replica) ForwardFetch(message *wire.Fetch, cause error, done func(*pinshare.Reply, error)) {
	r.pins.ForwardFetch(message, cause, done)
}

// Propose submits batch, a concatenation of state machine commands. It copies a batch of
// up to base.MaxCopiedBatchBytes, and takes ownership of a larger one. The batch enters a log at
// most once, and its results arrive as events of an Update. refused is called, on the
// Replica's loop, only if it is certain that the batch is in no log. If Health.LossCount changes
// before either happens, the outcome is unknown. Propose is safe from any goroutine.
func (r *Replica) Propose(batch []byte, refused func(error)) { r.inbox.Propose(batch, refused) }

// Confirm calls done, on the Replica's loop, with a log index that covers every
// commit acknowledged before the call, or with a retryable error after at most two
// election timeouts. Confirm is safe from any goroutine.
func (r *Replica) Confirm(done func(index uint64, err error)) { r.inbox.Confirm(done) }

func (r *Replica) drainInbox() {
	if r.consensus == nil {
		r.inbox.RefuseRequests(base.ErrStopped)
	} else {
		r.consensus.DrainInbox()
	}
}
