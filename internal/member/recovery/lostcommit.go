package recovery

import (
	"cmp"
	"fmt"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
)

// lostCommitRemedy ends each message about a store that lacks a confirmed commit.
const lostCommitRemedy = `to keep it, restore from "rootcast backup --data-dir" of a disk that holds it; ` +
	`to continue without it under a new store ID, run "rootcast member force-recover"`

// haltRequest asks for rejoin.Machine.Halt in store.
type haltRequest struct {
	store    kv.StoreID
	version  uint64
	evidence string
}

// ReportLostCommit halts store on every member, durably, because evidence proves that its history lacks a confirmed commit.
// Only a forced recovery or a restore ends that. It does nothing unless store is this member's.
func (s *Supervisor) ReportLostCommit(store kv.StoreID, evidence string) {
	s.requestHalt(haltRequest{store, rejoin.HaltAllVersions, evidence})
}

// ReportOutdatedMembership is ReportLostCommit for a history that lacks the membership of version.
// The members that have that membership continue.
func (s *Supervisor) ReportOutdatedMembership(store kv.StoreID, version uint64, evidence string) {
	s.requestHalt(haltRequest{store, version, evidence})
}

func (s *Supervisor) requestHalt(request haltRequest) {
	if request.store != s.known.Self.Store || request.store == s.halt.store && request.version <= s.halt.version {
		return
	}
	s.halt = request
	// The caller may be a part of the Raft instance that stops.
	s.Loop.Post(func() {
		if s.IsReady() {
			s.applyHalt()
		}
	})
}

// applyHalt reports whether it has started the write of s.halt. It requires IsReady.
func (s *Supervisor) applyHalt() bool {
	if s.halt.store != s.disk.Durable.Store {
		return false
	}
	output := s.machine.Halt(s.halt.version)
	if output.StopRaft {
		s.logHalt()
		s.performOutput(output, nil)
	}
	return output.StopRaft
}

// observePeerHalt logs the halt in a peer's message, or removes it if it does not apply to this member.
func (s *Supervisor) observePeerHalt(peer string, message *rejoin.Message) {
	if message.Disk.HaltVersion <= s.known.Version {
		message.Disk.HaltVersion = 0
	} else if store := cmp.Or(message.Disk.Store, message.Store); store == s.disk.Durable.Store && store != s.halt.store && !s.machine.IsHalted() {
		s.halt = haltRequest{store, message.Disk.HaltVersion, fmt.Sprintf("member %q has halted", peer)}
		s.logHalt()
	}
}

// compareCommitted halts the store if the committed part of the log conflicts with the committed entry in a peer's poll.
// That peer may have only a rejoin.Remnant, and so no log to compare with a leader's.
func (s *Supervisor) compareCommitted(peer string, message *rejoin.Message) {
	committed, own := message.Disk.Committed, s.disk.Durable.Commit
	if message.Kind != rejoin.KindPoll || message.Store != s.disk.Durable.Store || committed.Term == 0 || own.Term == 0 || s.disk.Durable.IsProvisional() {
		return
	}
	if term, err := s.disk.Store.Term(committed.Index); err == nil && committed.Index < own.Index {
		own = rejoin.Position{Term: term, Index: committed.Index}
	}
	if own.ConflictsWith(committed) {
		s.ReportLostCommit(message.Store, fmt.Sprintf("member %q knows log index %d of term %d as committed, and this member has committed index %d of term %d",
			peer, committed.Index, committed.Term, own.Index, own.Term))
	}
}

func (s *Supervisor) logHalt() {
	evidence := "the data directory records it"
	if s.halt.store == s.disk.Durable.Store {
		evidence = s.halt.evidence
	}
	remedy := lostCommitRemedy
	if s.disk.Durable.HaltVersion != rejoin.HaltAllVersions && s.halt.version != rejoin.HaltAllVersions {
		remedy = "if members with a newer membership serve, stop those that they have replaced, and start any other with an empty data directory; otherwise, " + remedy
	}
	s.Logger.Error("the store has lost a confirmed commit, so this member serves nothing; "+remedy, "store", s.disk.Durable.Store, "evidence", evidence)
}

func (s *Supervisor) logNoLeader() {
	if committed, isMissing := s.machine.FindMissingCommit(); isMissing {
		s.Logger.Error("no voter has a commit that a member knows of, so the store waits for a voter's current disk; "+lostCommitRemedy,
			"term", committed.Term, "index", committed.Index)
	} else if s.LacksDisks() {
		s.Logger.Error("too many voters have a disk that is lost, old or damaged, or that ends in a torn write, so the commit group has no leader; "+
			`unless a current disk can return, run "rootcast member force-recover"`, "awaited_members", s.ListAwaited())
	} else {
		s.Logger.Warn("the commit group has no leader", "awaited_members", s.ListAwaited())
	}
}

// LacksDisks reports whether the member has a log, and all voters run, but too few of their disks can be trusted.
func (s *Supervisor) LacksDisks() bool {
	return s.isLeaderless() && s.disk.Durable.HasLog() && !s.machine.IsReplaced() && !s.machine.IsHalted() && s.machine.LacksDisks()
}

func (s *Supervisor) isLeaderless() bool {
	return s.machine != nil && (s.Node == nil || s.Node.LeaderID == 0)
}

// HasLostCommit reports whether the store is halted, or awaits a commit that no voter has.
func (s *Supervisor) HasLostCommit() bool {
	if !s.isLeaderless() {
		return false
	}
	_, isMissing := s.machine.FindMissingCommit()
	return isMissing || s.machine.IsHalted()
}
