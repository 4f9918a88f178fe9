package server

import "holloway.example/rootcast/internal/model/wire"

// SetRoster adopts roster, and passes it on to the subscribers.
func (s *Server) SetRoster(roster *wire.Roster) {
	if roster == s.roster {
		return
	}
	s.roster = roster
	for _, c := range s.connections.open {
		s.sendRoster(c)
	}
}

// sendRoster sends only the roster of the connection's store.
func (s *Server) sendRoster(c *connection) {
	if c.isSubscribed && s.roster != nil && s.Store() != 0 && s.roster.Store == s.Store() {
		c.send(0, s.roster.LimitToRevision(c.revision))
	}
}
