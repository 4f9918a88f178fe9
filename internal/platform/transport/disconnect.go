package transport

import (
	"context"
	"io"
	"net"

	"holloway.example/rootcast/internal/model/wire"
)

// WaitForDisconnect holds an idle connection as uid to the broker's socket at path. It returns when the
// broker closes it, as it does at the user's last revocation, after any other failure, or when ctx ends.
func WaitForDisconnect(ctx context.Context, path string, uid uint32) {
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	hello := new(wire.Codec).AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion, User: uid})
	if _, err := socket.Write(wire.AppendWithLength(nil, hello)); err == nil {
		_, _ = io.Copy(io.Discard, socket)
	}
}
