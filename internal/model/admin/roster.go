package admin

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// AuthorityName is the name in the certificate that sends a DenyRequest. The holder of the authority's key issues it, and never saves it.
	AuthorityName = "ca.key"
)

// RosterRequest makes the leader answer with a wire.Roster.
type RosterRequest struct{}

// Kind implements Request.
func (RosterRequest) Kind() string { return "roster" }

// RosterStamp has the fields of the leader's wire.Roster that order it.
type RosterStamp struct {
	Store      kv.StoreID `json:"store"`
	Generation uint64     `json:"generation"`
	Version    uint64     `json:"version"`
	// MinGeneration is Generation, or 0 for a bootstrapped sole voter. A running client uses no store below it.
	MinGeneration uint64 `json:"min_generation,omitempty"`
	// AcceptsCondition means that every member can decode RequestFrame.Condition. IsBootstrapped implies it.
	AcceptsCondition bool `json:"accepts_condition,omitempty"`
	IsBootstrapped   bool `json:"bootstrapped,omitempty"`
	// IsSoleBootstrap means that the store was bootstrapped with one voter, and its members have never changed. It implies AcceptsCondition.
	IsSoleBootstrap bool `json:"sole_bootstrap,omitempty"`
}

// DenyRequest adds denials to the store. It is answered with a ChangeProgress.
type DenyRequest struct {
	Denials []wire.Denial `json:"denials"`
}

// Kind implements Request.
func (DenyRequest) Kind() string { return "deny-certificates" }
