package statemachine

import (
	"cmp"
	"slices"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// This file has rules of the levels below OldestServingLevel. They only replay old logs, and must never change.

// convertOldState follows the rise from the level previous.
func (m *Machine) convertOldState(previous FeatureLevel) {
	m.setPolicy(m.policy) // Its checksum depends on the level.
	if previous.LacksGrantLifetimes() && m.level >= LevelAccounting && m.policy.Version != 0 {
		attachments := &m.leases.attachments
		attachments.root = attachments.setWriters(attachments.root, m.buildWriterFinder())
	}
}

// AppendArrival is AppendArrivalSets as releases logged it below LevelIsolation. Such an arrival cannot be withdrawn.
func AppendArrival(batch []byte, tag uint64, arrive *wire.Arrive) []byte {
	var codec wire.Codec
	return appendCommand(batch, command{kind: commandArrival, tag: tag, body: codec.Append(nil, arrive)})
}

// parseOldArrival returns a commandArrival, which stays in m.arrive, as the arrival set with ID 0.
func (m *Machine) parseOldArrival(body []byte) (*wire.ArrivalSets, error) {
	arrive := &m.arrive
	if err := m.codec.Parse(body, arrive); err != nil {
		return nil, err
	}
	arrivalSets := []wire.ArrivalSet{{TTL: arrive.Timeout, Callers: convertRanks(arrive.Ranks)}}
	return &wire.ArrivalSets{Name: arrive.Name, Round: arrive.Round, Size: arrive.Size, ArrivalSets: arrivalSets}, arrive.Validate()
}

// inferWriter returns the writer of an attachment from a level that recorded none. A TTL counts as that of the innermost read-write grant.
func (m *Machine) inferWriter(attached *attachment) uint32 {
	if attached.lease == 0 {
		for grant := range m.policy.FindEnclosingGrants(attached.key) {
			if grant.IsWritable {
				return grant.User
			}
		}
	} else if !m.hasLostGrant(m.leases.live[attached.lease].user, attached.key) {
		return 0
	}
	return m.getUnknownWriter(attached.lease)
}

// buildWriterFinder returns inferWriter below LevelProvenance. From that level, a TTL belongs to the last writer of its key, whom a
// deduplication record names: that user set the TTL, or kept it. Without a record, the grants are evidence only if they are older than that write.
func (m *Machine) buildWriterFinder() func(*attachment) uint32 {
	if m.level.GuessesTTLWriters() {
		return m.inferWriter
	}
	authors := m.commits.listAuthors()
	return func(attached *attachment) uint32 {
		if attached.lease != 0 {
			return m.inferWriter(attached)
		}
		version := m.keys.GetEditor().Item(attached.key).Version
		index, isFound := slices.BinarySearchFunc(authors, version, func(author commitAuthor, target uint64) int { return cmp.Compare(author.version, target) })
		switch {
		case isFound && authors[index].user != 0:
			return authors[index].user
		case isFound, version > m.policy.Version: // Full access may only have appended.
			return m.inferWriter(attached)
		}
		return m.getUnknownWriter(0)
	}
}

// addRanks is for a round without arrival sets.
func (r *round) addRanks(ranks []uint32) {
	for _, rank := range ranks {
		if !r.hasRank(rank) {
			r.toggleRank(rank)
			r.arrivedCount++
			r.ranksChecksum += replicated.HashNumbers(uint64(rank))
		}
	}
}
