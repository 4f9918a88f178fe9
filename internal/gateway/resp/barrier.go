package resp

import (
	"context"
	"time"

	"holloway.example/rootcast/client"
)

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
	name := string(arguments[0])
	return c.runBlocking(timeout, func(ctx context.Context) error {
		token, err := c.user.session.Barrier(ctx, name, int(rank), int(size))
		if err == nil {
			c.output.appendString(token.String())
		}
		return err
	})
}
