// Package admin defines the protocol between an administrator and a member, on event.ServiceAdmin.
//
// A connection carries one RequestFrame. The member answers with any number of data
// frames, and ends with a redirect frame or a wire.Error, which has CodeOK on success.
package admin

import (
	"encoding/json"
	"fmt"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	// ProtocolVersion is the first byte of a RequestFrame.
	ProtocolVersion = 2
	// ForceProtocolVersion is the version of the protocol that has only ForceFrame.
	ForceProtocolVersion = 1
)

// The first byte of a reply frame that is not a wire.Error. No kv.Code has these values.
const (
	// FrameData precedes the JSON of a result, or the next bytes of a stream.
	FrameData = 'D'
	// FrameRedirect precedes a Redirect as JSON. The request was not executed.
	FrameRedirect = 'R'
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

// ForceFrame asks a member to continue its log as the store NewStore. It is sent instead of
// a RequestFrame, so that members of every release understand it. The reply is the same.
type ForceFrame struct {
	Protocol uint8
	NewStore kv.StoreID
}

// Code implements wire.Layout.
func (m *ForceFrame) Code(c *wire.Codec) {
	wire.Uint(c, &m.Protocol)
	wire.Uint(c, &m.NewStore)
}

// ForcedStartLevel is the lowest feature level of a log whose forced recovery needs no kv.MemberStatus.SupportsForcedUpgrade.
const ForcedStartLevel = 5

// CheckForcedUpgrade refuses the forced recovery of a log with featureLevel if member, which runs, would reuse the lost versions.
func CheckForcedUpgrade(featureLevel uint32, member kv.MemberStatus) error {
	if featureLevel >= ForcedStartLevel || member.SupportsForcedUpgrade {
		return nil
	}
	return fmt.Errorf("the log has feature level %d, and member %q does not report release 0.8.0 or later, so it could reuse lost lease IDs; "+
		"upgrade or stop that member, and repeat this command", featureLevel, member.Name)
}
