package operations

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/scheduler"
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

// listenAsMember accepts the connections of administrators at a new address, with the certificate of member.
func (d *deployment) listenAsMember(member *devcluster.Node) net.Listener {
	memberCredentials, err := credentials.Load(d.getCredentialsPath(member.Name))
	requireNoError(d.T, err)
	listener, err := tls.Listen("tcp", d.reserveAddress(), &tls.Config{
		Certificates: memberCredentials.TLSConfig().Certificates, NextProtos: []string{string(event.ServiceAdmin)},
	})
	requireNoError(d.T, err)
	d.T.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startJobProxy relays each request of a scheduler to member, and returns its own address. It calls
// shouldDropReply once the member has answered a request.
func (d *deployment) startJobProxy(member *devcluster.Node, shouldDropReply func(admin.RequestFrame) bool) string {
	listener := d.listenAsMember(member)
	config := d.loadSchedulerTLSConfig(member)
	relayRequest := func(caller net.Conn) {
		defer caller.Close()
		var request admin.RequestFrame
		frame, err := wire.NewFrameReader(caller).ReadFrame()
		if err != nil || new(wire.Codec).Parse(frame, &request) != nil {
			return
		}
		upstream, err := tls.Dial("tcp", member.Address, config)
		if err != nil {
			return
		}
		defer upstream.Close()
		_, _ = upstream.Write(wire.AppendWithLength(nil, frame))
		if reply, _ := io.ReadAll(upstream); !shouldDropReply(request) {
			_, _ = caller.Write(reply)
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			relayRequest(caller)
		}
	}()
	return listener.Addr().String()
}

func (d *deployment) openProxiedScheduler(proxyAddress string) *scheduler.Client {
	proxiedFile := filepath.Join(filepath.Dir(d.ClusterFile), "proxied.toml")
	d.writeFile(proxiedFile, strings.ReplaceAll(d.readFile(d.ClusterFile), d.Members[0].Address, proxyAddress))
	proxiedJobs, err := scheduler.NewClient(proxiedFile, d.getCredentialsPath("scheduler"))
	requireNoError(d.T, err)
	return proxiedJobs
}

func (d *deployment) loadSchedulerTLSConfig(member *devcluster.Node) *tls.Config {
	loaded, err := credentials.Load(d.getCredentialsPath("scheduler"))
	requireNoError(d.T, err)
	config := loaded.TLSConfig()
	config.ServerName, config.NextProtos = member.Name, []string{string(event.ServiceAdmin)}
	return config
}

func TestJobEndWithLostReplyIsAppliedOnce(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	jobs, session := d.issueScheduler(), d.openSession(d.Brokers[0])
	_, err := jobs.StartJob(d.Ctx, scheduler.Job{Prefix: "job/1/0/", User: 54321})
	requireNoError(t, err)
	var attemptCount atomic.Int32
	proxyAddress := d.startJobProxy(d.Members[0], func(request admin.RequestFrame) bool {
		if request.Kind != (admin.ChangePolicyRequest{}).Kind() || attemptCount.Add(1) > 1 {
			return false
		}
		if _, err := session.Put(d.Ctx, "job/1/1/result", nil); err != nil {
			t.Errorf("the put of the next attempt failed: %v", err)
		}
		return true
	})
	token, err := d.openProxiedScheduler(proxyAddress).EndJob(d.Ctx, "job/1/")
	requireNoError(t, err)
	entry, err := d.openSession(d.Brokers[0]).Get(d.Ctx, "job/1/1/result", client.Latest())
	if err != nil || token.Version >= entry.ModifiedVersion || attemptCount.Load() < 2 {
		t.Errorf("after %d attempts of job end at version %d, the next attempt's key is %+v, %v", attemptCount.Load(), token.Version, entry, err)
	}
}

func TestJobEndDelayedWithItsHandshakeIsRefused(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	jobs := d.issueScheduler()
	d.runAdminCommand(0, "job", "start", "job/1/0/", "--user", secondUser)
	config := d.loadSchedulerTLSConfig(d.Members[0])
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

func TestRepeatedPreparationKeepsTheOrderOfAJobEnd(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	jobs := d.issueScheduler()
	var requestCount atomic.Int32
	proxyAddress := d.startJobProxy(d.Members[0], func(admin.RequestFrame) bool {
		if requestCount.Add(1) > 1 {
			return false
		}
		// The proxy's own handshakes, which Age omits, must be shorter than this.
		time.Sleep(2 * time.Second)
		if _, err := jobs.StartJob(d.Ctx, scheduler.Job{Prefix: "job/1/1/", User: 54321}); err != nil {
			t.Errorf("the start of the next attempt failed: %v", err)
		}
		return true
	})
	if _, err := d.openProxiedScheduler(proxyAddress).EndJob(d.Ctx, "job/1/"); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("the job end that began first returned %v, expected %v", err, client.ErrConditionFailed)
	}
}

func TestBackupSkipsMemberThatSendsNoData(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	listener := d.listenAsMember(d.Members[0])
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			_, _ = io.Copy(io.Discard, caller)
			_ = caller.Close()
		}
	}()
	d.writeFile(d.ClusterFile, strings.ReplaceAll(d.readFile(d.ClusterFile), d.Members[0].Address, listener.Addr().String()))
	d.runAdminCommand(0, "backup", filepath.Join(t.TempDir(), "backup"), "--timeout", "45s")
}

// A blocked member refuses further requests until it has served the first.
func TestBackupKeepsItsRequestToSlowMember(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	var listeners []net.Listener
	for _, member := range d.Members {
		listener := d.listenAsMember(member)
		listeners = append(listeners, listener)
		d.writeFile(d.ClusterFile, strings.ReplaceAll(d.readFile(d.ClusterFile), member.Address, listener.Addr().String()))
	}
	requireNoError(t, listeners[2].Close())
	const message = "reply to the first request"
	go func() {
		firstCaller, err := listeners[0].Accept()
		if err != nil {
			return
		}
		defer firstCaller.Close()
		_ = listeners[0].Close()
		_, _ = wire.NewFrameReader(firstCaller).ReadFrame()
		if nextCaller, err := listeners[1].Accept(); err == nil {
			_ = nextCaller.Close()
		}
		_ = listeners[1].Close()
		reply := new(wire.Codec).Append(nil, &wire.Error{Cause: kv.Error{Code: kv.CodeInvalidArgument, Message: message}})
		_, _ = firstCaller.Write(append(wire.AppendLength(nil, len(reply)), reply...))
		_, _ = io.Copy(io.Discard, firstCaller)
	}()
	requireContains(t, d.runAdminCommand(2, "backup", filepath.Join(t.TempDir(), "backup")), message)
}
