package resp

import (
	"context"
	"net"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// answerRequests answers the handshake of socket with handshakeReply. It calls beforeRead for each later request, which it answers as a read.
func answerRequests(socket net.Conn, handshakeReply wire.Message, beforeRead func()) {
	defer socket.Close()
	reader, reply := wire.NewFrameReader(socket), handshakeReply
	for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
		if reply != handshakeReply {
			beforeRead()
		}
		writeReply(socket, frame, reply)
		reply = &wire.ReadReply{Version: 1}
	}
}

func TestGetUserRepeatsCheckThatMayPrecedeGrant(t *testing.T) {
	const uid = 218_001
	for name, isDialDenied := range map[string]bool{"denied dial": true, "revoked during the check": false} {
		t.Run(name, func(t *testing.T) {
			listener := listenAsBroker(t)
			g, err := Listen(Broker{Endpoint: "broker.sock", Memory: newTestPool().memoryBudget}, Options{Timeout: time.Minute})
			if err != nil {
				t.Fatal(err)
			}
			defer g.Close()
			revoked := new(userClient)
			revoked.granted, revoked.markRevoked = context.WithCancel(t.Context())
			go func() {
				var handshakeReply wire.Message = &wire.Welcome{Revision: wire.Revision, Store: 1}
				if isDialDenied {
					handshakeReply = &wire.Error{Cause: kv.Error{Code: kv.CodePermissionDenied}}
				}
				for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
					go answerRequests(socket, handshakeReply, func() {
						g.clients.CompareAndDelete(uint32(uid), revoked)
						revoked.markRevoked()
					})
					handshakeReply = &wire.Welcome{Revision: wire.Revision, Store: 1}
				}
			}()
			if !isDialDenied {
				if revoked.Client, err = client.DialAsUser(t.Context(), uid, "broker.sock"); err != nil {
					t.Fatal(err)
				}
				defer revoked.Close()
				g.clients.Store(uint32(uid), revoked)
			}
			if granted, err := g.getUser(uid); err != nil || granted.client == revoked {
				t.Errorf("getUser returned the error %v or the revoked client, expected a new client", err)
			}
		})
	}
}
