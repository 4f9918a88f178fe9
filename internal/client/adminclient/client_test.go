package adminclient

import (
	"crypto/tls"
	"errors"
	"testing"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

func TestLostReplyLeavesOnlyTheOutcomeOfAChangeUnknown(t *testing.T) {
	authority, err := credentials.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	member, memberErr := authority.Issue("kv1", event.RoleMember, 0)
	administrator, administratorErr := authority.Issue("admin", event.RoleAdmin, 0)
	if err := errors.Join(memberErr, administratorErr); err != nil {
		t.Fatal(err)
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", member.TLSConfig())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = wire.NewFrameReader(conn).ReadFrame()
			conn.Close()
		}
	}()
	target := config.Member{Name: "kv1", Address: listener.Addr().String()}
	c := New(&config.Cluster{Members: []config.Member{target}}, administrator)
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
