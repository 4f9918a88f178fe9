package member

import (
	"encoding/json"
	"testing"

	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/platform/event"
)

type laterRequest struct{}

func (laterRequest) Kind() string { return "later-kind" }

type laterRemoveRequest struct {
	admin.RemoveRequest
	LaterField string `json:"later_field"`
}

func TestAdminRequestOfLaterReleaseIsRefused(t *testing.T) {
	leader := startTestCluster(t, 1, 1).waitForLeader()
	requireRefusal(t, openAdminStream(leader, laterRequest{}).waitForReply(), `does not know request "later-kind"`)
	request := laterRemoveRequest{RemoveRequest: admin.RemoveRequest{Name: "m1"}, LaterField: "value"}
	requireRefusal(t, openAdminStream(leader, request).waitForReply(), `unknown field "later_field"`)
}

// frameRecorder keeps the last frame of a connection.
type frameRecorder struct {
	closeRecorder
	frame string
}

func (r *frameRecorder) HandleFrame(frame []byte) { r.frame = string(frame) }

func TestFollowerRedirectsAdminRequestToLeader(t *testing.T) {
	leader, followers := startIdleCluster(t, 3, 0)
	c, follower, recorder := leader.cluster, followers[0], new(frameRecorder)
	loop := c.world.NewProcess(event.Peer{Role: event.RoleAdmin, Name: "operator"}).NewLoop()
	loop.Post(func() {
		loop.Dial(event.Endpoint{Name: follower.name, Address: follower.name, Service: event.ServiceAdmin}, recorder).
			Send(new(peernet.Codec).Append(nil, &admin.RequestFrame{Protocol: admin.ProtocolVersion, Kind: "transfer-leader", Body: []byte("{}")}))
	})
	c.waitUntil("the call ends", func() bool { return recorder.isClosed })
	var target admin.Redirect
	if recorder.frame[0] != admin.FrameRedirect || json.Unmarshal([]byte(recorder.frame[1:]), &target) != nil || target.Address != leader.name {
		t.Errorf("the reply is %q, expected a redirect to %s", recorder.frame, leader.name)
	}
}
