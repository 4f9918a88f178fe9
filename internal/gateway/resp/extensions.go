package resp

import (
	"bytes"
	"context"
	"errors"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

// maxWait bounds a timeout or staleness argument.
const maxWait = 24 * time.Hour

// fetchRetryInterval is the pause before ROOTCAST.WAITKEY repeats a failed fetch.
const fetchRetryInterval = 100 * time.Millisecond

func parseToken(text []byte) (client.Token, error) {
	return client.ParseToken(string(text[:min(len(text), 128)]))
}

// runObserve waits for the token before it raises the session, so that a token
// that the store never issued cannot block the user's other connections.
func (c *connection) runObserve(arguments [][]byte) error {
	token, err := parseToken(arguments[0])
	if err != nil {
		return err
	}
	if err := c.user.session.WaitForVersion(c.getContext(), token); err != nil {
		return err
	}
	c.output.appendStatus("OK")
	return nil
}

func (c *connection) runSync([][]byte) error {
	if err := c.readBatch(c.getContext(), true); err != nil {
		return err
	}
	c.output.appendString(c.batch.Snapshot().String())
	return nil
}

func (c *connection) runReadMode(arguments [][]byte) error {
	mode := parseKeyword(arguments[0])
	if mode != "LATEST" && mode != "SESSION" {
		return newOptionError(arguments[0], "LATEST or SESSION")
	}
	c.usesSessionReads = mode == "SESSION"
	c.output.appendStatus("OK")
	return nil
}

// parseFreshness returns the function that reads the batch in the mode that arguments start with, and the keys.
func (c *connection) parseFreshness(arguments [][]byte) (read func(context.Context) error, keys [][]byte, err error) {
	var token client.Token
	var options []client.ReadOption
	keys = arguments[2:]
	switch parseKeyword(arguments[0]) {
	case "SESSION":
		keys = arguments[1:]
	case "LATEST":
		return func(ctx context.Context) error { return c.readBatch(ctx, true) }, arguments[1:], nil
	case "EVENTUAL":
		return func(ctx context.Context) error { return c.reserveAndRead(ctx, client.Eventual()) }, arguments[1:], nil
	case "AT":
		token, err = parseToken(arguments[1])
		return func(ctx context.Context) error {
			if err := c.reserveRead(ctx); err != nil {
				return err
			}
			return c.batch.ReadAt(ctx, token)
		}, keys, err
	case "ATLEAST":
		token, err = parseToken(arguments[1])
		options = append(options, client.AtLeast(token))
	case "MAXSTALENESS":
		var milliseconds int64
		milliseconds, err = parseInteger("the staleness", arguments[1], 0, maxWait.Milliseconds())
		options = append(options, client.MaxStaleness(time.Duration(milliseconds)*time.Millisecond))
	default:
		err = newOptionError(arguments[0], "SESSION, LATEST, EVENTUAL, MAXSTALENESS milliseconds, ATLEAST token or AT token")
	}
	return func(ctx context.Context) error {
		// These modes include the session, which may have lost its token in a restart of the broker.
		if !c.isEstablished {
			if err := c.readBatch(ctx, true); err != nil {
				return err
			}
		}
		return c.reserveAndRead(ctx, options...)
	}, keys, err
}

// readValues calls read and returns every value of the batch. Unless isExact is set, it starts again if the snapshot expires.
func (c *connection) readValues(ctx context.Context, read func(context.Context) error, isExact bool) ([][]byte, error) {
	for {
		if err := read(ctx); err != nil {
			return nil, err
		}
		indexes := make([]int, c.batch.Len())
		for index := range indexes {
			indexes[index] = index
		}
		if values, err := c.fetchValues(indexes); isExact || !errors.Is(err, client.ErrSnapshotExpired) {
			return values, err
		}
	}
}

func (c *connection) runRead(arguments [][]byte) error {
	defer c.resetBatch()
	read, keys, err := c.parseFreshness(arguments)
	if err != nil {
		return err
	}
	if err := kv.ValidateKeys(keys); err != nil {
		return err
	}
	for _, key := range keys {
		if err := c.batch.AddKey(key); err != nil {
			return err
		}
	}
	values, err := c.readValues(c.getContext(), read, parseKeyword(arguments[0]) == "AT")
	if err != nil {
		return err
	}
	c.output.appendArrayHeader(3)
	c.output.appendString(c.batch.Snapshot().String())
	c.output.appendArrayHeader(len(values))
	for index, value := range values {
		c.output.appendSharedValue(value, c.batch.ModifiedVersion(index) != 0)
	}
	c.output.appendArrayHeader(len(values))
	for index := range values {
		c.output.appendInteger(int64(c.batch.ModifiedVersion(index)))
	}
	return nil
}

// waitForKey reads key into the batch once it exists. A half-closed client still gets a key that needs no wait.
func (c *connection) waitForKey(ctx context.Context, key []byte) error {
	defer c.startClientWait()()
	c.batch.Reset()
	if err := c.batch.AddKey(key); err != nil {
		return err
	}
	if err := c.batch.Read(ctx, c.listReadOptions()...); err != nil || c.batch.ModifiedVersion(0) != 0 {
		return err
	}
	if err := c.socket.requireOpenInput(); err != nil {
		return err
	}
	return c.batch.WaitForKey(ctx, key)
}

func (c *connection) runWaitKey(arguments [][]byte) error {
	defer c.resetBatch()
	timeout, err := parseDuration("the timeout in milliseconds", arguments[1], time.Millisecond, maxWait)
	if err != nil {
		return err
	}
	if err := kv.ValidateKey(arguments[0]); err != nil {
		return err
	}
	key := bytes.Clone(arguments[0])
	lifetime := c.gateway.lifetime
	// If a stop cancelled the wait, go-redis would resend the pipeline's applied writes, and ioredis would lose its WATCH.
	if c.account.hasCommitted.Load() || c.transaction.isActive() {
		lifetime = c.lifetime
	}
	return c.runBlocking(lifetime, timeout, len(key), func(ctx context.Context) error {
		// The value waits for memory until timeout. One fetch has the gateway's timeout, which bounds how long it holds that memory.
		read := func(ctx context.Context) error {
			if err := c.waitForKey(ctx, key); err != nil {
				return err
			}
			defer c.startTimeout()
			return c.reserveValues(ctx, c.batch.Size(0))
		}
		for {
			values, err := c.readValues(ctx, read, true)
			if err == nil {
				c.isEstablished = true
				c.output.appendSharedValue(values[0], true)
				return nil
			}
			c.output.reservation.release()
			if !errors.Is(err, client.ErrSnapshotExpired) && (!client.IsRetryable(err) || !poll.Sleep(ctx, fetchRetryInterval)) {
				return err
			}
		}
	})
}
