package server

import (
	"cmp"
	"slices"

	"holloway.example/rootcast/internal/kv"
)

// Reconfigure adopts the budgets, HasPartialChanges and the windows of options, for a broker that becomes or ceases
// to be a relay. It closes the connections of child brokers, and keeps those of clients.
func (s *Server) Reconfigure(options Options) {
	for _, c := range slices.Clone(s.connections) {
		if c.isBroker() {
			c.close(kv.Errorf(kv.CodeUnavailable, "the parent's position in the broker tree changed"))
		}
	}
	s.announcer.changes.reset()
	s.options.HasPartialChanges, s.options.PendingBytes = options.HasPartialChanges, cmp.Or(options.PendingBytes, defaultPendingBytes)
	s.options.HasSendWindows, s.options.HasLeafWindow = options.HasSendWindows, options.HasLeafWindow
	s.configureWindows()
	s.waiters.init(s.options.PendingBytes / 4)
	s.wideReads.limitBytes = s.options.PendingBytes / wideReadBudgetDivisor
}
