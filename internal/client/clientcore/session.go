package clientcore

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// Session holds the token and the unresolved barrier rounds of a client.Session. It is safe for concurrent use.
//
// The token's fields only grow, and are written in the order store, version,
// isEstablished. Loading them in the opposite order needs no lock.
type Session struct {
	Client *Client
	// store is set once, by the first token or reply. Until then, a call can be retried in a store that replaced the broker's.
	store   atomic.Uint64
	version atomic.Uint64
	// isEstablished is set once the session has committed, was handed a token, or has read at Latest.
	isEstablished atomic.Bool
	commits       kv.CommitMeter

	mutex  sync.Mutex
	rounds map[barrierKey]*roundRecord // nil when there are none
}

// SessionState is everything that a session knows, for resuming it in another process.
type SessionState struct {
	// Token is zero if the session has had no reply and was handed no token.
	Token kv.Token `json:"token,omitzero"`
	// IsEstablished is false while the session's default reads are at Latest.
	IsEstablished bool `json:"is_established"`
	// Barriers holds the rounds whose outcome the session has not learned.
	Barriers []BarrierRound `json:"barriers,omitempty"`
}

// Token returns the newest snapshot that the session wrote, read or was handed.
func (s *Session) Token() kv.Token {
	version := s.version.Load()
	return kv.Token{Store: kv.StoreID(s.store.Load()), Version: version}
}

// State returns a copy of the session's state.
func (s *Session) State() SessionState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := SessionState{IsEstablished: s.isEstablished.Load()}
	state.Token = s.Token()
	for key, record := range s.rounds {
		if round := record.round; round.kind != 0 {
			state.Barriers = append(state.Barriers,
				BarrierRound{Name: []byte(key.name), Rank: key.rank, Round: round.position, Ticket: round.ticket, IsSince: round.kind == wire.ResumeSince})
		}
	}
	slices.SortFunc(state.Barriers, func(left, right BarrierRound) int {
		return cmp.Or(slices.Compare(left.Name, right.Name), cmp.Compare(left.Rank, right.Rank))
	})
	return state
}

// Restore merges a result of State into the session. Its store must be that of connection, unless that is nil or has no root.
func (s *Session) Restore(state SessionState, connection *Connection) error {
	if err := ValidateToken(state.Token); err != nil {
		return err
	}
	if connection != nil && connection.Store != 0 {
		if err := checkStore(state.Token, connection); err != nil {
			return err
		}
	}
	if !s.bindStore(state.Token.Store) {
		return kv.Errorf(kv.CodeWrongStore, "token %s does not belong to the store of session token %s", state.Token, s.Token())
	}
	s.raiseToken(state.Token.Version, state.IsEstablished)
	for _, barrier := range state.Barriers {
		if err := s.restoreRound(barrier); err != nil {
			return err
		}
	}
	return nil
}

// ValidateToken returns an error if token names no store.
func ValidateToken(token kv.Token) error {
	if token.Store == 0 {
		return kv.Errorf(kv.CodeInvalidArgument, "token %s names no store", token)
	}
	return nil
}

// bindStore reports whether store is the session's store, which it becomes if there is none.
func (s *Session) bindStore(store kv.StoreID) bool {
	if s.store.Load() == 0 {
		s.store.CompareAndSwap(0, uint64(store))
	}
	return s.store.Load() == uint64(store)
}

// raiseToken raises the token to version of the bound store, and returns that version's token.
func (s *Session) raiseToken(version uint64, establishes bool) kv.Token {
	raiseTo(&s.version, version)
	if establishes && !s.isEstablished.Load() {
		s.isEstablished.Store(true)
	}
	return kv.Token{Store: kv.StoreID(s.store.Load()), Version: version}
}

// CheckConnection returns an error unless connection serves the store of the
// session and of token, which may be zero. Only then may versions be sent on it.
func (s *Session) CheckConnection(connection *Connection, token kv.Token) error {
	if connection.Store == 0 {
		return kv.Errorf(kv.CodeUnavailable, "the broker at endpoint %q has no root from a member yet", connection.path)
	}
	if err := checkStore(token, connection); err != nil {
		return err
	}
	return checkStore(s.Token(), connection)
}

// bindConnection must succeed before a reply from connection advances the session.
// It fails if a concurrent call has bound the session to another store since CheckConnection.
func (s *Session) bindConnection(connection *Connection) error {
	if s.bindStore(connection.Store) {
		return nil
	}
	return checkStore(s.Token(), connection)
}

func checkStore(token kv.Token, connection *Connection) error {
	if token.IsZero() || token.Store == connection.Store {
		return nil
	}
	return kv.Errorf(kv.CodeWrongStore, "token %s does not belong to store %s, which endpoint %q serves",
		token, connection.Store, connection.path)
}

// exchange is a request that each attempt sends with its own timeout, and the buffer of its reply.
type exchange struct {
	request wire.Request
	timeout *time.Duration // the Timeout field of request
	reply   wire.Message
}

// sendRequest retries e on connections that serve the store of the session and of token, which may be zero,
// until a reply passes validateReply. It returns the last connection that it used, or nil.
func (s *Session) sendRequest(
	ctx context.Context, token kv.Token, extraTimeout time.Duration, e exchange, validateReply func() error,
) (lastConnection *Connection, err error) {
	err = s.Client.RunAttempts(ctx, extraTimeout, func(connection *Connection, timeout time.Duration) error {
		if err := s.CheckConnection(connection, token); err != nil {
			return err
		}
		lastConnection, *e.timeout = connection, timeout
		if list, isList := e.request.(*wire.List); isList && list.HasTrailer() && connection.Revision < wire.RevisionCapacity {
			return errRangeUnsupported
		}
		if pin, isPin := e.request.(*wire.Pin); isPin {
			var err error
			if connection, err = connection.selectRenewalConnection(ctx); err != nil {
				return err
			}
			s.Client.pins.recordRequest(connection, pin.Version)
		}
		if err := connection.RoundTrip(ctx, e.request, e.reply); err != nil {
			return err
		}
		if err := validateReply(); err != nil {
			return connection.rejectReply(err)
		}
		return s.bindConnection(connection)
	})
	return lastConnection, err
}

func skipValidation() error { return nil }

// runAttempts retries attempt on connections that serve the session's store.
func (s *Session) runAttempts(ctx context.Context, attempt Attempt) error {
	return s.Client.RunAttempts(ctx, 0, func(connection *Connection, timeout time.Duration) error {
		if err := s.CheckConnection(connection, kv.Token{}); err != nil {
			return err
		}
		return attempt(connection, timeout)
	})
}
