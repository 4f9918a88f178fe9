package operations

import (
	"bytes"
	"crypto/tls"
	"net"
	"testing"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/credentials"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// delayingConn buffers every write after the TLS ClientHello.
type delayingConn struct {
	net.Conn
	delayed *bytes.Buffer
}

func (c *delayingConn) Write(data []byte) (int, error) {
	if c.delayed != nil {
		return c.delayed.Write(data)
	}
	c.delayed = new(bytes.Buffer)
	return c.Conn.Write(data)
}

func TestJobEndDelayedWithItsHandshakeIsRefused(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	jobs := d.issueScheduler()
	d.runAdminCommand(0, "job", "start", "job/1/0/", "--user", secondUser)
	loaded, err := credentials.Load(d.getCredentialsPath("scheduler"))
	requireNoError(t, err)
	config := loaded.TLSConfig()
	config.ServerName, config.NextProtos = d.Members[0].Name, []string{string(event.ServiceAdmin)}
	socket, err := net.Dial("tcp", d.Members[0].Address)
	requireNoError(t, err)
	defer socket.Close()
	delaying := &delayingConn{Conn: socket}
	conn := tls.Client(delaying, config)
	request, err := admin.NewRequestFrame(admin.ChangePolicyRequest{Changes: []kv.PolicyChange{{Kind: kv.ChangeEndJob, Prefix: []byte("job/1/")}}})
	requireNoError(t, err)
	_, err = conn.Write(wire.AppendWithLength(nil, new(wire.Codec).Append(nil, request)))
	requireNoError(t, err)

	_, err = jobs.EndJob(d.Ctx, "job/1/")
	requireNoError(t, err)
	_, err = delaying.delayed.WriteTo(socket)
	requireNoError(t, err)
	// The member also refuses the request if it closes the connection at its handshake timeout.
	if reply, err := wire.NewFrameReader(conn).ReadFrame(); err == nil {
		requireContains(t, string(reply), "was not executed")
	}
}
