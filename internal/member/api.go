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
