package resp

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// minBarrierIDBytes refuses a bare step number as a call ID. A restarted job would repeat it, and get the earlier job's token.
const minBarrierIDBytes = 16

func (c *connection) runBarrier(arguments [][]byte) error {
	rank, err := parseInteger("the rank", arguments[1], 0, client.MaxBarrierSize-1)
	if err != nil {
		return err
	}
	size, err := parseInteger("the size", arguments[2], 1, client.MaxBarrierSize)
	if err != nil {
		return err
	}
	timeout, err := parseDuration("the timeout in milliseconds", arguments[3], time.Millisecond, maxWait)
	if err != nil {
		return err
	}
	callID, err := parseBarrierID(arguments[4:])
	if err != nil {
		return err
	}
	name := string(arguments[0])
	if err := kv.ValidateBarrier(name, int(rank), int(size)); err != nil {
		return err
	}
	if err := c.checkGuard(); err != nil {
		return err
	}
	c.account.hasCommitted.Store(true) // a resent arrival could join the next round
	return c.runBlocking(c.gateway.lifetime, timeout, len(name), func(ctx context.Context) error {
		defer c.startClientWait()()
		if err := cmp.Or(c.gateway.lifetime.Err(), c.socket.requireOpenInput()); err != nil {
			return err
		}
		// All of a user's jobs share the session, so it must not keep an unresolved round.
		token, err := c.user.session.BarrierWithHistory(ctx, name, int(rank), int(size), callID, &c.barrierHistory)
		if err == nil {
			c.output.appendString(token.String())
		}
		return err
	})
}

// parseBarrierID returns the value of the option ID, or "" without options.
func parseBarrierID(options [][]byte) (string, error) {
	switch {
	case len(options) == 0:
		return "", nil
	case len(options) != 2 || !bytes.EqualFold(options[0], []byte("ID")):
		return "", kv.Errorf(kv.CodeInvalidArgument, "expected ROOTCAST.BARRIER name rank size timeout_ms [ID call_id]")
	case len(options[1]) < minBarrierIDBytes:
		return "", kv.Errorf(kv.CodeInvalidArgument, "the call ID %q has %d bytes: expected at least %d that no other job uses, such as a UUID",
			options[1], len(options[1]), minBarrierIDBytes)
	}
	return string(options[1]), nil
}
