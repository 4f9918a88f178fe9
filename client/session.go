package client

import (
	"holloway.example/rootcast/internal/client/clientcore"
)

// Session orders reads after everything that it wrote, read or was handed. It
// holds no resources, needs no Close, and is safe for concurrent use.
type Session struct {
	client *Client
	core   clientcore.Session
}

// SessionState is everything that a session knows, for resuming it in another process: its Token, whether
// it IsEstablished, so that its default reads are no longer at Latest, and its unresolved Barriers.
type SessionState = clientcore.SessionState

// Token returns the newest snapshot that the session wrote, read or was handed.
// It is zero for a new session.
func (s *Session) Token() Token { return s.core.Token() }

// Observe hands the session a token: later reads are at least that new. A token
// of another store than the session's, or than the connected broker's, fails
// with ErrWrongStore and leaves the session unchanged.
func (s *Session) Observe(token Token) error {
	return s.Restore(SessionState{Token: token, IsEstablished: true})
}

// State returns a copy of the session's state.
func (s *Session) State() SessionState { return s.core.State() }

// Restore merges a result of State into the session. It fails like Observe.
func (s *Session) Restore(state SessionState) error {
	if state.Token.IsZero() && !state.IsEstablished && len(state.Barriers) == 0 {
		return nil
	}
	if connection := s.client.getPreferredConnection(); connection != nil {
		return s.core.Restore(state, &connection.Connection)
	}
	return s.core.Restore(state, nil)
}
