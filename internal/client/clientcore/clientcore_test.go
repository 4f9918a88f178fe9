package clientcore

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// scriptedEnvironment has two endpoints and a fake clock. A request that does not get the last of replies takes its whole timeout.
type scriptedEnvironment struct {
	Environment
	now           time.Time
	endpointIndex int
	replies       []wire.Message
	attempts      []string
}

func newScriptedSession(replies ...wire.Message) (*Session, *scriptedEnvironment) {
	environment := &scriptedEnvironment{replies: replies}
	return &Session{Client: &Client{Environment: environment, EndpointCount: 2, FirstAttemptTimeout: 5 * time.Second}}, environment
}

func (e *scriptedEnvironment) Now() time.Time                          { return e.now }
func (*scriptedEnvironment) Sleep(context.Context, time.Duration) bool { return true }
func (*scriptedEnvironment) DrawBelow(uint64) uint64                   { return 0 }
func (*scriptedEnvironment) Close(cause error)                         { panic(cause) }

func (e *scriptedEnvironment) Connect(_ context.Context, endpointIndex int) (*Connection, error) {
	e.endpointIndex = endpointIndex
	connection := new(Connection)
	connection.Init(e, "broker", &wire.Welcome{Store: 1})
	return connection, nil
}

func (e *scriptedEnvironment) RoundTrip(_ context.Context, request wire.Request, reply wire.Message) error {
	scripted := e.replies[len(e.attempts)]
	e.attempts = append(e.attempts, fmt.Sprintf("%T at %d for %v", request, e.endpointIndex, request.GetTimeout()))
	if len(e.attempts) < len(e.replies) {
		e.now = e.now.Add(request.GetTimeout())
	}
	var codec wire.Codec
	return DecodeReply(&codec, scripted.Type(), codec.Append(nil, scripted), reply)
}

func (e *scriptedEnvironment) expectAttempts(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(e.attempts, expected) {
		t.Errorf("attempts are %q, expected %q", e.attempts, expected)
	}
}

func TestTimeoutsDoubleAcrossEndpoints(t *testing.T) {
	refusal := &wire.Error{Cause: kv.Error{Code: kv.CodeNotFresh}}
	session, environment := newScriptedSession(refusal, refusal, refusal, &wire.ReadReply{}, &wire.ReadReply{})
	for range 2 {
		if _, err := session.ReadKeys(t.Context(), Requirement{}, nil); err != nil {
			t.Fatal(err)
		}
	}
	environment.expectAttempts(t,
		"*wire.Read at 0 for 5s", "*wire.Read at 1 for 10s", "*wire.Read at 0 for 16s", "*wire.Read at 1 for 16s", "*wire.Read at 1 for 5s")
}
