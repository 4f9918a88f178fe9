// Package adminserver executes the requests of package admin on a member: status, policy, membership, backup and restore.
package adminserver

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/recovery"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// Server belongs to the loop.
type Server struct {
	*base.Env
	Network       *peernet.Network
	Disk          *datadir.Directory
	Pipeline      *apply.Pipeline
	Inbox         *proposal.Inbox
	Supervisor    *recovery.Supervisor
	CollectStatus func(done func(kv.Status))
	GetRoster     func() *wire.Roster
	// BrokerGenerations is safe from any goroutine.
	BrokerGenerations BrokerGenerations

	// pending holds the proposed commands by tag. hasPending keeps the apply worker from waking the loop while it is empty.
	pending             map[uint64]pendingCommand
	hasPending          atomic.Bool
	leaderName          string
	isSendingBackup     bool
	nextMemoryCheckTick int
	spares              spareMonitor

	commandFences, membershipFences fenceTable
	// termIndex is the statemachine.CommandTime.TermIndex of the term that began at termElectionTime.
	termIndex        uint64
	termElectionTime time.Duration
}

// handler executes one kind of admin.Request.
type handler struct {
	kind string
	// servesSchedulers is set if serve confines a scheduler to its prefix.
	servesSchedulers bool
	// serve runs on the member's loop, and must end call exactly once, now or later.
	serve func(s *Server, call *adminCall, body []byte)
}

var handlers = []handler{
	handleOnAnyMember((*Server).serveAdminStatus),
	handleOnLeader((*Server).serveChangePolicy).allowSchedulers(),
	handleOnLeader((*Server).servePrepareChange).allowSchedulers(),
	handleOnLeader((*Server).serveReadPolicy).allowSchedulers(),
	handleOnLeader((*Server).serveDeleteEverything),
	handleOnAnyMember((*Server).serveBackup),
	handleOnAnyMember((*Server).serveForce),
	handleOnAnyMember((*Server).serveRestore),
	handleOnLeader((*Server).serveRoster).allowSchedulers(),
	handleOnLeader((*Server).serveDeny),
	handleChange((*changeStep).addMember),
	handleChange((*changeStep).replaceMember),
	handleChange((*changeStep).removeMember),
	handleChange((*changeStep).transferLeader),
}

func (h handler) allowSchedulers() handler {
	h.servesSchedulers = true
	return h
}

// handleOnAnyMember returns a handler that decodes the request's body for serve.
func handleOnAnyMember[Request admin.Request](serve func(*Server, *adminCall, Request)) handler {
	var zero Request
	return handler{kind: zero.Kind(), serve: func(s *Server, call *adminCall, body []byte) {
		var request Request
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			call.finish(kv.Errorf(kv.CodeInvalidArgument, "member %q cannot decode the request, and may run an older release: %v", s.Config.Name, err))
			return
		}
		serve(s, call, request)
	}}
}

// handleOnLeader is handleOnAnyMember for a request that only a serving leader executes.
func handleOnLeader[Request admin.Request](serve func(*Server, *adminCall, Request)) handler {
	return handleOnAnyMember(func(s *Server, call *adminCall, request Request) {
		if !s.Supervisor.IsServing || !s.Supervisor.Node.IsLeader() {
			s.redirectToLeader(call)
		} else if err := s.checkRunningStore(); err != nil {
			call.finish(err)
		} else {
			serve(s, call, request)
		}
	})
}

// Accept is the event.Acceptor for event.ServiceAdmin.
func (s *Server) Accept(conn event.Conn, peer event.Peer) event.Handler {
	accepted := &adminCall{conn: conn, peer: peer, connectTime: s.Loop.Now(), encodeStamp: s.encodeRosterStamp}
	if handshaken, hasHandshake := conn.(event.HandshakeConn); hasHandshake {
		accepted.connectTime = handshaken.GetConnectTime()
	}
	accepted.onFrame = func(frame []byte) { s.dispatchRequest(accepted, frame) }
	return accepted
}

func (s *Server) dispatchRequest(call *adminCall, frame []byte) {
	call.onFrame = func([]byte) { call.close() }
	var request admin.RequestFrame
	isRequest := frame[0] == admin.ProtocolVersion && call.codec.Parse(frame, &request) == nil
	index := slices.IndexFunc(handlers, func(h handler) bool { return isRequest && h.kind == request.Kind })
	isSchedulerRequest := call.peer.Role == event.RoleScheduler && index >= 0 && handlers[index].servesSchedulers
	switch storeErr := s.checkStore(request.Condition); {
	case call.peer.Role != event.RoleAdmin && !isSchedulerRequest:
		call.finish(kv.Errorf(kv.CodePermissionDenied, "certificate %q has role %q, expected %q", call.peer.Name, call.peer.Role, event.RoleAdmin))
	case index >= 0 && storeErr != nil:
		call.finish(storeErr)
	case index >= 0:
		handlers[index].serve(s, call, request.Body)
	case isRequest:
		call.finish(kv.Errorf(kv.CodeInvalidArgument, "member %q does not know request %.32q, and may run an older release", s.Config.Name, request.Kind))
	default:
		call.finish(kv.Errorf(kv.CodeInvalidArgument, "request %.32q is not in protocol version %d; use the command of release 0.9.0 or later", frame, admin.ProtocolVersion))
	}
}

func (s *Server) serveAdminStatus(call *adminCall, _ admin.StatusRequest) {
	s.CollectStatus(func(status kv.Status) { finishWithResult(call, s.BrokerGenerations.describeStatus(status)) })
}

func (s *Server) serveForce(call *adminCall, request admin.ForceRequest) {
	s.CollectStatus(func(status kv.Status) { s.Supervisor.ForceRecover(status, rejoin.ForceRequest(request), call.finish) })
}

// adminCall is one request and its connection.
// A stream sends its next data only while conn.QueuedBytes is low, and stops once isClosed.
type adminCall struct {
	conn     event.Conn
	peer     event.Peer
	codec    wire.Codec
	isClosed bool // the call has ended, or the administrator has disconnected
	// connectTime precedes the sending of the request.
	connectTime time.Duration
	// onFrame receives the next frame. After the request, it closes the connection unless the handler replaces it.
	onFrame func(frame []byte)
	// encodeStamp returns the frame that follows a successful reply, or nil.
	encodeStamp func() []byte
}

// HandleFrame implements event.Handler.
func (a *adminCall) HandleFrame(frame []byte) { a.onFrame(frame) }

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
	a.conn.Send(a.codec.Append(nil, result))
	if stamp := a.encodeStamp(); err == nil && stamp != nil {
		a.conn.Send(stamp)
	}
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
func (s *Server) redirectToLeader(call *adminCall) {
	if peer := s.Network.FindName(s.leaderName); peer != nil {
		if data, err := json.Marshal(admin.Redirect{Name: peer.Name, Address: peer.Address}); err == nil {
			call.conn.Send(append([]byte{admin.FrameRedirect}, data...))
			call.close()
			return
		}
	}
	call.finish(kv.Errorf(kv.CodeUnavailable, "member %q knows no serving leader", s.Config.Name))
}
