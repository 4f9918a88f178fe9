package server

import (
	"cmp"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// SetPolicy adopts the policy of the head that the next Advance or SetStore is given, or of the current one.
func (s *Server) SetPolicy(policy *kv.Policy) {
	if policy == s.policy {
		return
	}
	previous := s.policy
	s.policy = policy
	if len(s.accounts) > 0 {
		s.enforcePolicy(previous.DiffGrants(policy).Removed)
	}
}

// Policy returns the policy of the head.
func (s *Server) Policy() *kv.Policy { return s.policy }

// sendNewPolicy precedes each Welcome and Announce, and each reply on a connection without announcements.
func (c *connection) sendNewPolicy() {
	if policy := c.server.policy; c.hasPolicySubscription && c.sentPolicy != policy {
		delta := cmp.Or(c.sentPolicy, &kv.Policy{}).DiffGrants(policy)
		if c.revision == 0 {
			delta.ClearStartVersions()
		}
		c.send(0, &wire.PolicyDelta{GrantDelta: delta})
		c.sentPolicy = policy
	}
}
