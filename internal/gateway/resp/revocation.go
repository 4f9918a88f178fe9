package resp

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/poll"
	"holloway.example/rootcast/internal/wire"
)

// grantCheckInterval bounds the dials of watchGrants while the broker closes connections for another reason.
const grantCheckInterval = time.Second

// watchGrants runs for each restricted user. Once that has no grant left, it ends the user's connections and frees its state.
func (g *Gateway) watchGrants(uid uint32, connected *userClient) {
	for {
		g.waitForDisconnect(uid)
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

// waitForDisconnect holds an idle native connection as uid, which the broker closes at the user's
// last revocation. Unlike polling, that never wakes an idle leaf. It also returns after any failure.
func (g *Gateway) waitForDisconnect(uid uint32) {
	socket, err := new(net.Dialer).DialContext(g.lifetime, "unix", g.broker.Endpoint)
	if err != nil {
		return
	}
	defer socket.Close()
	defer context.AfterFunc(g.lifetime, func() { _ = socket.Close() })()
	hello := new(wire.Codec).AppendFrame(nil, 0, &wire.Hello{Protocol: wire.ProtocolVersion, User: uid})
	if _, err := socket.Write(wire.AppendWithLength(nil, hello)); err == nil {
		_, _ = io.Copy(io.Discard, socket)
	}
}
