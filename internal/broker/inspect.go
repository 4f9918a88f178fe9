package broker

import (
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// Inspect implements server.Inspector.
func (b *Broker) Inspect(message *wire.Inspect, done func(*wire.InspectReply, error)) {
	if b.hasOldParent() {
		done(nil, kv.Errorf(kv.CodeInvalidArgument, "the broker's parent runs a release that cannot inspect a prefix"))
		return
	}
	call(b, b.upstream.parent, message, done)
}
