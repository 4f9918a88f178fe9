package node

import (
	"context"
	"log/slog"
	"time"

	"holloway.example/rootcast/internal/platform/transport"
)

const (
	bindRetryInterval = 200 * time.Millisecond
	// bindAttemptsPerLog spaces the errors of a relay that cannot listen by a minute.
	bindAttemptsPerLog = int(time.Minute / bindRetryInterval)
)

// relayListener accepts child brokers at an address that a reload can change. It belongs to one goroutine.
type relayListener struct {
	listen func(address string) (*transport.Listener, error)
	// address is empty, and stop is nil, unless the broker listens or is trying to.
	address string
	stop    func()
}

// bindAddress listens at address, or nowhere if it is empty. It first releases the
// previous address, which can overlap address or be the next one of another relay.
func (l *relayListener) bindAddress(address string) error {
	if address == l.address {
		return nil
	}
	if l.close(); address == "" {
		return nil
	}
	listener, err := l.listen(address)
	if err == nil {
		l.address, l.stop = address, func() { _ = listener.Close() }
	}
	return err
}

// moveToAddress is bindAddress that retries in the background. Meanwhile the children use their other parents.
func (l *relayListener) moveToAddress(address string) {
	if l.bindAddress(address) == nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan *transport.Listener, 1)
	go func() { result <- l.retryListen(ctx, address) }()
	l.address, l.stop = address, func() {
		cancel()
		if listener := <-result; listener != nil {
			_ = listener.Close()
		}
	}
}

// retryListen returns nil if ctx ends first.
func (l *relayListener) retryListen(ctx context.Context, address string) *transport.Listener {
	for attempt := 0; ; attempt++ {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(bindRetryInterval):
		}
		listener, err := l.listen(address)
		if err == nil {
			slog.Info("listening for child brokers", "address", address)
			return listener
		} else if attempt%bindAttemptsPerLog == 0 {
			slog.Error("cannot listen for child brokers, and will retry", "error", err)
		}
	}
}

func (l *relayListener) close() {
	if l.stop != nil {
		l.stop()
	}
	l.address, l.stop = "", nil
}
