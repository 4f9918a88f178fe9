package broker

import (
	"cmp"

	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/server"
)

var _ server.RateReserver = (*backend)(nil)

// Reserve implements server.RateReserver. It takes the path of small commits.
func (f *forwarder) Reserve(message *wire.Reserve, done func(*wire.ReserveReply, error)) {
	leader := f.upstream.GetLeaderLink()
	link := cmp.Or(leader, f.upstream.Parent())
	if link == nil {
		done(&wire.ReserveReply{Count: message.Count}, nil)
		return
	}
	message.IsForwarded = message.IsLarge && leader != nil
	upstream.Call(link, message, done)
}
