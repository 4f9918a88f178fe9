package server

import (
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// Inspector is a Backend that answers wire.Inspect, under the same rules.
type Inspector interface {
	Inspect(message *wire.Inspect, done func(*wire.InspectReply, error))
}

func (s *Server) serveInspect(r *request, message *wire.Inspect) {
	if account := r.connection.account; account != nil {
		message.User = account.user
	}
	if inspector, canInspect := s.backend.(Inspector); !canInspect {
		r.fail(kv.Errorf(kv.CodeInvalidArgument, "the server has no barriers or leases to inspect"))
	} else if r.proceed(kv.CheckLimit("prefix size in bytes", len(message.Prefix), kv.MaxKeyBytes)) {
		inspector.Inspect(message, forwardReply[*wire.InspectReply](r))
	}
}

func (s *Server) serveListGrants(r *request, _ *wire.ListGrants) {
	account := r.connection.account
	if account == nil {
		r.reply(&wire.GrantsReply{})
		return
	}
	s.resolveFreshness(r, wire.Freshness{Mode: wire.ModeLatest}, func() {
		r.reply(&wire.GrantsReply{Grants: slices.Collect(account.access.FindGrants())})
	})
}
