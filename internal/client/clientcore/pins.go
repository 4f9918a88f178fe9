package clientcore

import (
	"context"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	pinRenewalInterval = wire.PinDuration / 3
	// transferPinDelay is how long a transfer of values lasts before it pins their snapshot.
	transferPinDelay = time.Second
)

// pinTable counts a client's readers of each snapshot. It is safe for concurrent use, and its zero value is empty.
type pinTable struct {
	mutex sync.Mutex
	pins  map[kv.Token]heldPin
}

type heldPin struct {
	readerCount int
	// connections has those that carried a wire.Pin, at most one of each kind for each endpoint.
	connections []*Connection
}

// addReader counts a reader of token until the first call of remove.
func (t *pinTable) addReader(token kv.Token) (remove func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pins == nil {
		t.pins = map[kv.Token]heldPin{}
	}
	pin := t.pins[token]
	pin.readerCount++
	t.pins[token] = pin
	return sync.OnceFunc(func() { t.removeReader(token) })
}

// removeReader sends under the mutex, so that the wire.Pin of a later reader follows.
func (t *pinTable) removeReader(token kv.Token) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pin := t.pins[token]
	if pin.readerCount--; pin.readerCount > 0 {
		t.pins[token] = pin
		return
	}
	delete(t.pins, token)
	for _, connection := range pin.connections {
		if connection.Revision >= wire.RevisionCapacity {
			connection.sendOneWay(wire.UnpinID, &wire.Unpin{Version: token.Version})
		}
	}
}

// recordRequest notes that connection is about to carry a wire.Pin of version.
func (t *pinTable) recordRequest(connection *Connection, version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	token := kv.Token{Store: connection.Store, Version: version}
	if pin, hasReaders := t.pins[token]; hasReaders {
		isReplaced := func(old *Connection) bool {
			return old.path == connection.path && old.IsForRenewals == connection.IsForRenewals
		}
		pin.connections = append(slices.DeleteFunc(pin.connections, isReplaced), connection)
		t.pins[token] = pin
	}
}

// PinSnapshot pins a snapshot that satisfies required, until unpin is called.
func (s *Session) PinSnapshot(ctx context.Context, required Requirement) (token kv.Token, unpin func(), err error) {
	err = s.RunRead(ctx, required, func() (err error) {
		token, err = s.readVersion(ctx, required)
		if err == nil {
			unpin, err = s.startPin(ctx, token)
		}
		return err
	})
	return token, unpin, err
}

// PinVersion waits until the broker has the version of token, and pins exactly that one until unpin is called.
func (s *Session) PinVersion(ctx context.Context, token kv.Token) (unpin func(), err error) {
	if err := ValidateToken(token); err != nil {
		return nil, err
	}
	required := Requirement{Freshness: wire.Freshness{Version: token.Version}, Token: token}
	if _, err := s.readVersion(ctx, required); err != nil {
		return nil, err
	}
	return s.startPin(ctx, token)
}

// readVersion returns the token of a snapshot that satisfies required.
func (s *Session) readVersion(ctx context.Context, required Requirement) (kv.Token, error) {
	var buffers ReadBuffers
	return s.ReadItems(ctx, required, &buffers.Request, &buffers.Reply)
}

func (s *Session) startPin(ctx context.Context, token kv.Token) (unpin func(), err error) {
	unpin = s.schedulePins(token, pinRenewalInterval)
	if err := s.sendPin(ctx, token); err != nil {
		unpin()
		return nil, err
	}
	return unpin, nil
}

// schedulePins keeps the snapshot of token pinned from firstDelay on, until unpin is called. That is idempotent.
func (s *Session) schedulePins(token kv.Token, firstDelay time.Duration) (unpin func()) {
	removeReader := s.Client.pins.addReader(token)
	stopRenewal := s.Client.StartTask(func(ctx context.Context) {
		for delay := firstDelay; s.Client.Sleep(ctx, delay); delay = pinRenewalInterval {
			// Reads report a lost pin. A refusal does not end the renewals, because the broker's next parent may have the version.
			_ = s.sendPin(ctx, token)
		}
	})
	return func() {
		stopRenewal()
		removeReader()
	}
}

func (s *Session) sendPin(ctx context.Context, token kv.Token) error {
	request := &wire.Pin{Version: token.Version}
	_, err := s.sendRead(ctx, NewExactRequirement(token), exchange{request, &request.Timeout, new(wire.PinReply)}, &request.Version, skipValidation)
	return err
}
