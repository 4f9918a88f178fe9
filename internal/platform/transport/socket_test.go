package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

// pacedConn writes one byte at a time once it has a loop, and lets that loop run after each.
type pacedConn struct {
	net.Conn
	loop *Loop
}

func (c *pacedConn) Write(data []byte) (int, error) {
	if c.loop == nil {
		return c.Conn.Write(data)
	}
	for index := range data {
		if _, err := c.Conn.Write(data[index : index+1]); err != nil {
			return index, err
		}
		time.Sleep(time.Millisecond)
		c.loop.PostAndWait(func() {})
	}
	return len(data), nil
}

// crypto/tls does not document that a read can resume after a temporary error inside a record, which socket relies on.
func TestTLSReadResumesAtEveryByteOfRecord(t *testing.T) {
	issue, loop := newIssuer(t), startLoop(t, nil, DefaultLimits())
	endpoint := startTCPListener(t, issue("server", event.RoleMember), event.ServiceStore, Route{loop, acceptEcho})
	config, _ := issue("client", event.RoleBroker).newClientSession(endpoint)
	paced := &pacedConn{Conn: dialStream(t, "tcp", endpoint.Address)}
	stream := tls.Client(paced, config)
	requireNoError(t, stream.HandshakeContext(t.Context()))
	paced.loop = loop
	for _, text := range []string{"first", "second"} {
		request := encodeFrame([]byte(text))
		writeBytes(t, stream, request)
		reply := make([]byte, len(request))
		if _, err := io.ReadFull(stream, reply); err != nil || !bytes.Equal(reply, request) {
			t.Fatalf("reply is %q, %v; expected %q", reply, err, request)
		}
	}
	// This sends close_notify, and leaves the TCP connection open.
	requireNoError(t, stream.CloseWrite())
	waitUntil(t, loop, "close_notify has released the connection", func() bool { return len(loop.conns) == 0 })
}
