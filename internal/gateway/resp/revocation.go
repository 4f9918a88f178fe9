package resp

import (
	"context"
	"errors"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
	"holloway.example/rootcast/internal/platform/transport"
)

// grantCheckInterval bounds the dials of watchGrants while the broker closes connections for another reason.
const grantCheckInterval = time.Second

// watchGrants runs for each restricted user. Once that has no grant left, it ends the user's connections and frees its state.
func (g *Gateway) watchGrants(uid uint32, connected *userClient) {
	for {
		transport.WaitForDisconnect(g.lifetime, g.broker.Endpoint, uid) // polling would wake an idle leaf
		ctx, cancel := context.WithTimeout(g.lifetime, g.options.Timeout)
		err := connected.checkGrants(ctx)
		cancel()
		if errors.Is(err, client.ErrPermissionDenied) {
			break
		}
		if !poll.Sleep(g.lifetime, grantCheckInterval) {
			return
		}
	}
	g.cursors.removeUserCursors(uid)
	g.clients.Delete(uid)
	connected.markRevoked()
	// The commands in progress get the broker's refusal first.
	poll.Sleep(g.lifetime, g.options.Timeout)
	_ = connected.Close()
}
