package resp

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"holloway.example/rootcast/client"
)

func newTestConnection(t *testing.T) *connection {
	g := &Gateway{lifetime: t.Context(), memory: newTestPool(), options: Options{Timeout: DefaultTimeout}}
	c := g.newConnection(&socket{isClosed: true}, &user{}, 1)
	c.libraryName = "go-redis"
	c.startTimeout()
	return c
}

func requireRemainingTime(ctx context.Context, t *testing.T, expected time.Duration) {
	t.Helper()
	if deadline, _ := ctx.Deadline(); time.Until(deadline) != expected {
		t.Errorf("the context ends in %s, expected %s", time.Until(deadline), expected)
	}
}

func TestRequestsOfOneCommandShareItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestConnection(t)
		time.Sleep(3 * time.Second)
		fetch, finish := c.newTransferContext(8_000_000, 0)
		requireRemainingTime(fetch, t, 3*time.Second)
		time.Sleep(2900 * time.Millisecond)
		finish()
		requireRemainingTime(c.getContext(), t, 100*time.Millisecond)
		commit, finish := c.newTransferContext(0, DefaultTimeout/graceDivisor)
		defer finish()
		requireRemainingTime(commit, t, 500*time.Millisecond)
	})
}

func TestOnlyTimeoutShortensLaterCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestConnection(t)
		for _, step := range []struct{ duration, pause, expected time.Duration }{
			{0, time.Second, DefaultTimeout},
			{DefaultTimeout, 0, 500 * time.Millisecond},
			{500 * time.Millisecond, time.Second, -time.Second},
			{0, DefaultTimeout, DefaultTimeout},
		} {
			time.Sleep(step.duration)
			c.replyWithError(client.ErrUnavailable)
			time.Sleep(step.pause)
			c.startTimeout()
			requireRemainingTime(c.getContext(), t, step.expected)
		}
	})
}
