package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/kv"
)

// Session orders reads after everything that it wrote, read or was handed. It
// holds no resources, needs no Close, and is safe for concurrent use.
//
// The fields only grow, and are written in the order store, version,
// isEstablished. Loading them in the opposite order needs no lock.
type Session struct {
	client *Client
	// store is set once, by the first token or reply. Until then, a call can be retried in a store that replaced the broker's.
	store   atomic.Uint64
	version atomic.Uint64
	// isEstablished is set once the session has committed, was handed a token, or has read at Latest.
	isEstablished atomic.Bool

	mutex  sync.Mutex
	rounds map[barrierKey]joinedRound // unresolved barrier rounds; nil when there are none
}

// SessionState is everything that a session knows, for resuming it in another process.
type SessionState struct {
	// Token is zero if the session has had no reply and was handed no token.
	Token Token `json:"token,omitzero"`
	// IsEstablished is false while the session's default reads are at Latest.
	IsEstablished bool `json:"is_established"`
	// Barriers holds the rounds whose outcome the session has not learned.
	Barriers []BarrierRound `json:"barriers,omitempty"`
}

// Token returns the newest snapshot that the session wrote, read or was handed.
// It is zero for a new session.
func (s *Session) Token() Token {
	version := s.version.Load()
	return Token{Store: StoreID(s.store.Load()), Version: version}
}

// Observe hands the session a token: later reads are at least that new. A token
// of another store than the session's, or than the connected broker's, fails
// with ErrWrongStore and leaves the session unchanged.
func (s *Session) Observe(token Token) error {
	return s.Restore(SessionState{Token: token, IsEstablished: true})
}

// State returns a copy of the session's state.
func (s *Session) State() SessionState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := SessionState{IsEstablished: s.isEstablished.Load()}
	state.Token = s.Token()
	for key, round := range s.rounds {
		state.Barriers = append(state.Barriers, BarrierRound{Name: []byte(key.name), Rank: key.rank, Round: round.position, Ticket: round.ticket})
	}
	slices.SortFunc(state.Barriers, func(left, right BarrierRound) int {
		return cmp.Or(slices.Compare(left.Name, right.Name), cmp.Compare(left.Rank, right.Rank))
	})
	return state
}

// Restore merges a result of State into the session. It fails like Observe.
func (s *Session) Restore(state SessionState) error {
	if state.Token.IsZero() && !state.IsEstablished && len(state.Barriers) == 0 {
		return nil
	}
	if err := validateToken(state.Token); err != nil {
		return err
	}
	if connection := s.client.getPreferredConnection(); connection != nil && connection.store != 0 {
		if err := checkStore(state.Token, connection); err != nil {
			return err
		}
	}
	if !s.bindStore(state.Token.Store) {
		return kv.Errorf(kv.CodeWrongStore, "token %s does not belong to the store of session token %s", state.Token, s.Token())
	}
	s.advance(state.Token.Version, state.IsEstablished)
	for _, barrier := range state.Barriers {
		key := barrierKey{name: string(barrier.Name), rank: barrier.Rank}
		if _, err := s.keepRound(key, joinedRound{}, joinedRound{barrier.Round, barrier.Ticket}); err != nil {
			return err
		}
	}
	return nil
}

func validateToken(token Token) error {
	if token.Store == 0 {
		return kv.Errorf(kv.CodeInvalidArgument, "token %s names no store", token)
	}
	return nil
}

// bindStore reports whether store is the session's store, which it becomes if there is none.
func (s *Session) bindStore(store StoreID) bool {
	if s.store.Load() == 0 {
		s.store.CompareAndSwap(0, uint64(store))
	}
	return s.store.Load() == uint64(store)
}

// advance raises the token to version of the bound store, and returns that version's token.
func (s *Session) advance(version uint64, establishes bool) Token {
	raiseTo(&s.version, version)
	if establishes && !s.isEstablished.Load() {
		s.isEstablished.Store(true)
	}
	return Token{Store: StoreID(s.store.Load()), Version: version}
}

// checkConnection returns an error unless connection serves the store of the
// session and of token, which may be zero. Only then may versions be sent on it.
func (s *Session) checkConnection(connection *connection, token Token) error {
	if connection.store == 0 {
		return kv.Errorf(kv.CodeUnavailable, "the broker at endpoint %q has no root from a member yet", connection.endpoint.path)
	}
	if err := checkStore(token, connection); err != nil {
		return err
	}
	return checkStore(s.Token(), connection)
}

// bindConnection must succeed before a reply from connection advances the session.
// It fails if a concurrent call has bound the session to another store since checkConnection.
func (s *Session) bindConnection(connection *connection) error {
	if s.bindStore(connection.store) {
		return nil
	}
	return checkStore(s.Token(), connection)
}

func checkStore(token Token, connection *connection) error {
	if token.IsZero() || token.Store == connection.store {
		return nil
	}
	return kv.Errorf(kv.CodeWrongStore, "token %s does not belong to store %s, which endpoint %q serves",
		token, connection.store, connection.endpoint.path)
}

// runAttempts retries attempt on connections that serve the session's store.
func (s *Session) runAttempts(ctx context.Context, attempt func(*connection, time.Duration) error) error {
	retry := retrier{client: s.client}
	return retry.run(ctx, func(connection *connection, timeout time.Duration) error {
		if err := s.checkConnection(connection, Token{}); err != nil {
			return err
		}
		if err := attempt(connection, timeout); err != nil {
			return err
		}
		return s.bindConnection(connection)
	})
}
