// Package admin defines the protocol between an administrator and a member, on event.ServiceAdmin.
//
// A connection carries one RequestFrame. The member answers with any number of data
// frames, and ends with a redirect frame or a wire.Error, which has CodeOK on success.
package admin

import (
	"encoding/json"

	"holloway.example/rootcast/internal/model/wire"
)

// ProtocolVersion is the first byte of a RequestFrame.
const ProtocolVersion = 2

// The first byte of a reply frame that is not a wire.Error. No kv.Code has these values.
const (
	// FrameData precedes the JSON of a result, or the next bytes of a stream.
	FrameData = 'D'
	// FrameRedirect precedes a Redirect as JSON. The request was not executed.
	FrameRedirect = 'R'
	// FrameRosterStamp precedes a RosterStamp as JSON. It may follow the final frame of a leader, where release 0.8.0 does not read.
	FrameRosterStamp = 'S'
)

// Redirect names the leader.
type Redirect struct{ Name, Address string }

// Request is an administrator's operation. It is sent as JSON, and a member refuses a field that it does not know.
type Request interface {
	// Kind names the operation in a RequestFrame. It does not depend on the receiver's value.
	Kind() string
}

// StatusRequest makes any member answer with a kv.Status.
type StatusRequest struct{}

// Kind implements Request.
func (StatusRequest) Kind() string { return "status" }

// RequestFrame is an encoded Request.
type RequestFrame struct {
	Protocol uint8
	Kind     string
	Body     []byte
}

// NewRequestFrame encodes request.
func NewRequestFrame(request Request) (*RequestFrame, error) {
	body, err := json.Marshal(request)
	return &RequestFrame{Protocol: ProtocolVersion, Kind: request.Kind(), Body: body}, err
}

// Code implements wire.Layout.
func (m *RequestFrame) Code(c *wire.Codec) {
	wire.Uint(c, &m.Protocol)
	c.String(&m.Kind)
	c.Bytes(&m.Body)
}
