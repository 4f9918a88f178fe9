package member

import "holloway.example/rootcast/internal/model/kv"

// This file takes what the frontends learn from brokers. Its methods are safe from any goroutine.

// ReportLostCommit stops the commit group of store. evidence describes the proof that its history lacks a commit.
func (r *Replica) ReportLostCommit(store kv.StoreID, evidence string) {
	r.env.Loop.Post(func() { r.supervisor.ReportLostCommit(store, evidence) })
}

// ReportMissingMembership is ReportLostCommit if the log lacks membershipVersion, which was committed before a
// ReadIndex that confirmedIndex covers. It does nothing until the loop has the state at that index, so the witness must report again.
func (r *Replica) ReportMissingMembership(store kv.StoreID, confirmedIndex, membershipVersion uint64, evidence string) {
	r.env.Loop.Post(func() {
		applied := &r.pipeline.Applied
		if applied.Snapshot.Store == store && applied.Snapshot.Index >= confirmedIndex && applied.Members.Version < membershipVersion {
			r.supervisor.ReportOutdatedMembership(store, membershipVersion, evidence)
		}
	})
}

// ObserveBrokerGeneration takes the lowest generation that a broker adopts, which a new store must exceed.
func (r *Replica) ObserveBrokerGeneration(generation uint64) {
	r.admin.BrokerGenerations.Observe(generation)
}
