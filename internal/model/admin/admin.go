// Package admin defines the protocol between an administrator and a member, on event.ServiceAdmin.
//
// A connection carries one RequestFrame. The member answers with any number of data
// frames, and ends with a redirect frame or a wire.Error, which has CodeOK on success.
package admin

import (
	"encoding/json"

	"holloway.example/rootcast/internal/model/kv"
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
	// FrameRosterStamp precedes a RosterStamp as JSON. It may follow the final frame of a leader.
	FrameRosterStamp = 'S'
)

// Redirect names the leader.
type Redirect struct{ Name, Address string }

// Request is an administrator's operation. It is sent as JSON, and a member refuses a field that it does not know.
type Request interface {
	// Kind names the operation in a RequestFrame. It does not depend on the receiver's value.
	Kind() string
}

// StatusRequest makes any member answer with a MemberReport.
type StatusRequest struct{}

// Kind implements Request.
func (StatusRequest) Kind() string { return "status" }

// MemberReport answers a StatusRequest.
type MemberReport struct {
	kv.Status
	// BrokerGeneration is the highest wire.Evidence.MinGeneration that the member's process has received.
	BrokerGeneration uint64 `json:"broker_generation,omitempty"`
}

// StoreCondition restricts a request to a store. Every store meets the zero value.
type StoreCondition struct {
	// Store, unless zero, is the only store that may execute the request.
	Store         kv.StoreID
	MinGeneration uint64
	// NeedsSeveralVoters excludes a store with RosterStamp.IsSoleBootstrap.
	NeedsSeveralVoters bool
}

// NewSoleBootstrapError is the refusal for StoreCondition.NeedsSeveralVoters. It sends the caller on to the next member.
func NewSoleBootstrapError(store kv.StoreID) error {
	return kv.Errorf(kv.CodeUnavailable, "it was bootstrapped as the only voter of store %s, and this command knows several voters; "+
		`if that is the store in use, run "rootcast member add" for another, or use the cluster file of that bootstrap`, store)
}

// RequestFrame is an encoded Request.
type RequestFrame struct {
	Protocol uint8
	Kind     string
	Body     []byte
	// Condition must be zero unless a RosterStamp has had AcceptsCondition.
	Condition StoreCondition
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
	if c.HasTrailer(m.Condition != StoreCondition{}) {
		wire.Uint(c, &m.Condition.Store)
		c.Uint64(&m.Condition.MinGeneration)
		c.Bool(&m.Condition.NeedsSeveralVoters)
	}
}
