package frontend

import "holloway.example/rootcast/internal/server"

var _ server.EvidenceReceiver = (*Frontend)(nil)

// ReportHistoryLoss implements server.EvidenceReceiver. It stops the commit group.
func (s *Frontend) ReportHistoryLoss(loss server.HistoryLoss) {
	if loss.IsRosterOnly {
		s.replica.ReportMissingMembership(s.server.Store(), s.applied.Index, loss.Evidence.RosterVersion, loss.Description)
	} else {
		s.replica.ReportLostCommit(s.server.Store(), loss.Description)
	}
}

// ObserveMinGeneration implements server.EvidenceReceiver.
func (s *Frontend) ObserveMinGeneration(generation uint64) {
	s.replica.ObserveBrokerGeneration(generation)
}
