package member

import (
	"bytes"
	"encoding/json"
	"slices"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// adminHandler executes one kind of admin.Request.
type adminHandler struct {
	kind string
	// servesSchedulers is set if serve confines a scheduler to its prefix.
	servesSchedulers bool
	// serve runs on the Replica's loop, and must end call exactly once, now or later.
	serve func(r *Replica, call *adminCall, body []byte)
}

var adminHandlers = []adminHandler{
	handleOnAnyMember((*Replica).serveAdminStatus),
	handleOnLeader((*Replica).serveChangePolicy).allowSchedulers(),
	handleOnLeader((*Replica).serveReadPolicy).allowSchedulers(),
	handleOnLeader((*Replica).serveDeleteEverything),
	handleOnAnyMember((*Replica).serveBackup),
	handleOnAnyMember((*Replica).serveRestore),
	handleChange((*changeStep).addMember),
	handleChange((*changeStep).removeMember),
	handleChange((*changeStep).transferLeader),
}

func (h adminHandler) allowSchedulers() adminHandler {
	h.servesSchedulers = true
	return h
}

// handleOnAnyMember returns a handler that decodes the request's body for serve.
func handleOnAnyMember[Request admin.Request](serve func(*Replica, *adminCall, Request)) adminHandler {
	var zero Request
	return adminHandler{kind: zero.Kind(), serve: func(r *Replica, call *adminCall, body []byte) {
		var request Request
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			call.finish(kv.Errorf(kv.CodeInvalidArgument, "member %q cannot decode the request, and may run an older release: %v", r.env.Config.Name, err))
			return
		}
		serve(r, call, request)
	}}
}

// handleOnLeader is handleOnAnyMember for a request that only a serving leader executes.
func handleOnLeader[Request admin.Request](serve func(*Replica, *adminCall, Request)) adminHandler {
	return handleOnAnyMember(func(r *Replica, call *adminCall, request Request) {
		if c := r.consensus; c != nil && r.isServing && c.IsLeader() {
			serve(r, call, request)
		} else {
			call.redirectToLeader()
		}
	})
}

func (r *Replica) serveAdminStatus(call *adminCall, _ admin.StatusRequest) {
	r.CollectStatus(func(status kv.Status) { finishWithResult(call, status) })
}

// AcceptAdmin is the event.Acceptor for event.ServiceAdmin.
func (r *Replica) AcceptAdmin(conn event.Conn, peer event.Peer) event.Handler {
	return &adminCall{replica: r, conn: conn, peer: peer}
}

// adminCall is one request and its connection. It belongs to the Replica's loop.
// A stream sends its next data only while conn.QueuedBytes is low, and stops once isClosed.
type adminCall struct {
	replica    *Replica
	conn       event.Conn
	peer       event.Peer
	hasRequest bool
	isClosed   bool // the call has ended, or the administrator has disconnected
	// onFrame receives the frames that follow the request. If it is nil, one closes the connection.
	onFrame func(frame []byte)
}

// HandleFrame implements event.Handler.
func (a *adminCall) HandleFrame(frame []byte) {
	if a.onFrame != nil {
		a.onFrame(frame)
		return
	} else if a.hasRequest {
		a.close()
		return
	}
	a.hasRequest = true
	r := a.replica
	var force admin.ForceFrame
	var request admin.RequestFrame
	switch {
	case frame[0] == admin.ProtocolVersion && r.network.Codec.Parse(frame, &request) == nil:
		a.dispatchRequest(request)
	case a.peer.Role != event.RoleAdmin:
		a.refuseRole()
	case frame[0] == admin.ForceProtocolVersion && r.network.Codec.Parse(frame, &force) == nil:
		r.forceRecover(force.NewStore, a.finish)
	default:
		a.finish(kv.Errorf(kv.CodeInvalidArgument, "request %.32q is not in protocol version %d", frame, admin.ProtocolVersion))
	}
}

func (a *adminCall) refuseRole() {
	a.finish(kv.Errorf(kv.CodePermissionDenied, "certificate %q has role %q, expected %q", a.peer.Name, a.peer.Role, event.RoleAdmin))
}

func (a *adminCall) dispatchRequest(request admin.RequestFrame) {
	index := slices.IndexFunc(adminHandlers, func(handler adminHandler) bool { return handler.kind == request.Kind })
	isSchedulerRequest := a.peer.Role == event.RoleScheduler && index >= 0 && adminHandlers[index].servesSchedulers
	switch {
	case a.peer.Role != event.RoleAdmin && !isSchedulerRequest:
		a.refuseRole()
	case index < 0:
		a.finish(kv.Errorf(kv.CodeInvalidArgument, "member %q does not know request %.32q, and may run an older release", a.replica.env.Config.Name, request.Kind))
	default:
		adminHandlers[index].serve(a.replica, a, request.Body)
	}
}

// HandleClose implements event.Handler.
func (a *adminCall) HandleClose(error) { a.close() }

func (a *adminCall) close() {
	a.isClosed = true
	a.conn.Close()
}

// sendData sends a copy of data as one data frame.
func (a *adminCall) sendData(data []byte) { a.conn.Send(append([]byte{admin.FrameData}, data...)) }

// finish ends the call. An err without a kv.Code becomes CodeUnavailable. The administrator's
// client repeats a request after a retryable code, so a final refusal needs another code.
func (a *adminCall) finish(err error) {
	result := new(wire.Error)
	if err != nil {
		result = wire.NewError(err)
	}
	a.conn.Send(a.replica.network.Codec.Append(nil, result))
	a.close()
}

// finishWithResult sends result as JSON, and ends the call.
func finishWithResult[Result any](call *adminCall, result Result) {
	data, err := json.Marshal(result)
	if err == nil {
		call.sendData(data)
	}
	call.finish(err)
}

// redirectToLeader ends a call that was not executed.
func (a *adminCall) redirectToLeader() {
	r := a.replica
	for _, peer := range r.network.Peers {
		if peer.Name != r.health.LeaderName {
			continue
		}
		if data, err := json.Marshal(admin.Redirect{Name: peer.Name, Address: peer.Address}); err == nil {
			a.conn.Send(append([]byte{admin.FrameRedirect}, data...))
			a.close()
			return
		}
	}
	a.finish(kv.Errorf(kv.CodeUnavailable, "member %q knows no serving leader", r.env.Config.Name))
}
