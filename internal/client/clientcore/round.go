package clientcore

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxUnresolvedRounds bounds a session's table of rounds. Evicting one could count a retry in the wrong round.
const maxUnresolvedRounds = 1 << 18

type barrierKey struct {
	name string
	rank int
}

// joinedRound identifies a rank's arrival. It is zero if the rank cannot have counted.
type joinedRound struct {
	// kind is wire.ResumeRound if position is the Round of a wire.Arrive, or wire.ResumeSince if it is a version that preceded the arrival.
	kind             wire.ResumptionKind
	position, ticket uint64
}

// roundRecord is a session's record of the current round of one name and rank. The session's mutex guards it.
//
// A call references the record from its start until Barrier.Finish, and arrives only in the record's round. So calls that
// overlap get the same outcome. The session lists the record until a caller has that outcome, and only later calls join the next round.
type roundRecord struct {
	round          joinedRound
	referenceCount int
	// valueTicket is nonzero if a failed allgather may have stored its value under this ticket, which no arrival has used.
	valueTicket uint64
}

// ensureRecord returns the listed record of key, which it creates if there is none. The caller holds mutex.
func (s *Session) ensureRecord(key barrierKey) (*roundRecord, error) {
	if record := s.rounds[key]; record != nil {
		return record, nil
	}
	if err := kv.CheckLimit("count of the session's unresolved barrier rounds", len(s.rounds)+1, maxUnresolvedRounds); err != nil {
		return nil, err
	}
	if s.rounds == nil {
		s.rounds = map[barrierKey]*roundRecord{}
	}
	record := new(roundRecord)
	s.rounds[key] = record
	return record, nil
}

// restoreRound does nothing if the session already has a round for saved's name and rank.
func (s *Session) restoreRound(saved BarrierRound) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record, err := s.ensureRecord(barrierKey{string(saved.Name), saved.Rank})
	if err == nil && record.round.kind == 0 {
		record.round = joinedRound{wire.ResumeRound, saved.Round, saved.Ticket}
		if saved.IsSince {
			record.round.kind = wire.ResumeSince
		}
	}
	return err
}

// referenceRecord starts the call, which resumes the record's round if there is one.
func (b *Barrier) referenceRecord() (err error) {
	b.session.mutex.Lock()
	defer b.session.mutex.Unlock()
	if b.record, err = b.session.ensureRecord(b.key); err == nil {
		b.record.referenceCount++
		b.setResumption(b.record.round)
	}
	return err
}

// replaceRound stores round in the record, unless that has a round other than replaced. It returns the record's resulting round.
func (b *Barrier) replaceRound(replaced, round joinedRound) joinedRound {
	b.session.mutex.Lock()
	defer b.session.mutex.Unlock()
	if b.record.round == replaced || b.record.round.kind == 0 {
		b.record.round = round
	}
	return b.record.round
}

// takeValueTicket moves the record's valueTicket to a call that resumes no round, and reports whether there was one.
func (b *Barrier) takeValueTicket() bool {
	b.session.mutex.Lock()
	defer b.session.mutex.Unlock()
	if b.record.valueTicket == 0 || b.resumption.Kind != 0 {
		return false
	}
	b.round.ticket, b.record.valueTicket = b.record.valueTicket, 0
	return true
}

// keepValueTicket passes the ticket of a failed call to the next one, unless the rank may have arrived with it.
func (b *Barrier) keepValueTicket() {
	b.session.mutex.Lock()
	defer b.session.mutex.Unlock()
	if !b.wasSent && b.resumption.Kind == 0 && b.record.round.kind == 0 {
		b.record.valueTicket = b.round.ticket
	}
}

// Finish ends the call. It must run immediately before the caller gets the result: for a pipelined call, before its callback.
func (b *Barrier) Finish() {
	s, record := b.session, b.record
	if record == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record.referenceCount--
	isUnused := record.referenceCount == 0 && record.round.kind == 0 && record.valueTicket == 0
	if (b.isResolved || isUnused) && s.rounds[b.key] == record {
		if delete(s.rounds, b.key); len(s.rounds) == 0 {
			s.rounds = nil
		}
	}
}
