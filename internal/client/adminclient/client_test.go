package adminclient

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

// startFakeMembers returns a client of one member for each of handlers, which gets each connection after its first frame.
func startFakeMembers(t *testing.T, handlers ...func(net.Conn)) *Client {
	authority, err := credentials.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	cluster := new(config.Cluster)
	for index, handle := range handlers {
		name := fmt.Sprint("kv", index+1)
		member, err := authority.Issue(name, event.RoleMember, 0)
		if err != nil {
			t.Fatal(err)
		}
		listener, err := tls.Listen("tcp", "127.0.0.1:0", member.TLSConfig())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = wire.NewFrameReader(conn).ReadFrame()
				handle(conn)
				conn.Close()
			}
		}()
		cluster.Members = append(cluster.Members, config.Member{Name: name, Address: listener.Addr().String()})
	}
	administrator, err := authority.Issue("admin", event.RoleAdmin, 0)
	if err != nil {
		t.Fatal(err)
	}
	return New(cluster, administrator)
}

func dropRequest(net.Conn) {}

func stallRequest(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }

func confirmRequest(conn net.Conn) { _, _ = conn.Write(encodeFrame(nil, new(wire.Error))) }

func TestStalledMemberDelaysNoRead(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := startFakeMembers(t, stallRequest, confirmRequest).ListMemberNames(ctx); err != nil {
		t.Error(err)
	}
}

func TestStalledMemberDelaysNoPolicyChange(t *testing.T) {
	t.Parallel()
	for name, sendChange := range map[string]func(context.Context, *Client) (kv.Token, error){
		"grant": func(ctx context.Context, c *Client) (kv.Token, error) {
			return c.ChangePolicy(ctx, kv.PolicyChange{Kind: kv.ChangeGrantWrite, User: 1000, Prefix: []byte("job/1/")})
		},
		"job end": func(ctx context.Context, c *Client) (kv.Token, error) {
			return c.ChangePolicy(ctx, kv.PolicyChange{Kind: kv.ChangeEndJob, Prefix: []byte("job/1/")})
		},
		"delete-everything": func(ctx context.Context, c *Client) (kv.Token, error) { return c.DeleteEverything(ctx, "1") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := sendChange(ctx, startFakeMembers(t, stallRequest, confirmRequest)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestRestoreCommitNeedsOnlyMajority(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		handlers  []func(net.Conn)
		isServing bool
	}{
		{[]func(net.Conn){stallRequest, confirmRequest, confirmRequest}, true},
		{[]func(net.Conn){dropRequest, confirmRequest, confirmRequest}, true},
		{[]func(net.Conn){dropRequest, dropRequest, stallRequest}, false},
	} {
		c, upload := startFakeMembers(t, test.handlers...), new(restoreUpload)
		defer upload.close()
		for _, member := range c.cluster.Members {
			stream, err := c.dialMember(t.Context(), member)
			if err != nil {
				t.Fatal(err)
			}
			upload.streams = append(upload.streams, stream)
		}
		unfinished, err := upload.commit(t.Context(), func(ctx context.Context) error {
			if !test.isServing {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		if (err == nil) != test.isServing || !strings.Contains(fmt.Sprint(unfinished), `"kv1"`) {
			t.Errorf("the commit returned %v and %v, expected kv1 as unfinished, and success: %t", unfinished, err, test.isServing)
		}
	}
}

func TestLostReplyLeavesOnlyTheOutcomeOfAChangeUnknown(t *testing.T) {
	c := startFakeMembers(t, dropRequest)
	target := c.cluster.Members[0]
	for request, expected := range map[admin.Request]kv.Code{
		admin.ReadPolicyRequest{}:       kv.CodeUnavailable,
		admin.StatusRequest{}:           kv.CodeUnavailable,
		admin.DeleteEverythingRequest{}: kv.CodeOutcomeUnknown,
	} {
		if err := c.callMember(t.Context(), target, request, nil); kv.CodeOf(err) != expected {
			t.Errorf("request %q returned %v, expected code %v", request.Kind(), err, expected)
		}
	}
}

func TestTimedOutChangeIsRetryableOnlyWithoutEffect(t *testing.T) {
	t.Parallel()
	for expected, reply := range map[kv.Code][]byte{
		kv.CodeUnavailable:    encodeFrame(nil, wire.NewError(kv.Errorf(kv.CodeUnavailable, "no leader"))),
		kv.CodeOutcomeUnknown: nil,
	} {
		// The context ends only once the client has read the reply, if there is one.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c := startFakeMembers(t, func(conn net.Conn) {
			_, _ = conn.Write(reply)
			if reply != nil {
				stallRequest(conn)
			}
			cancel()
		})
		if _, err := c.RemoveMember(ctx, "kv2", func(string) {}); kv.CodeOf(err) != expected {
			t.Errorf("the error is %v, expected code %v", err, expected)
		}
	}
}
