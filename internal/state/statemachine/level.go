package statemachine

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// FeatureLevel selects the rules by which the log is applied. It is replicated and only rises,
// so members of different releases agree on every entry.
type FeatureLevel uint32

// The feature levels.
const (
	// LevelInitial is the level of a store that has no record of one.
	LevelInitial FeatureLevel = iota + 1
	// LevelAdministration adds grants, quotas and membership changes.
	LevelAdministration
	// LevelIsolation keeps jobs apart: arrivals end with their callers, and access ends with its grant.
	LevelIsolation
	// LevelFencing rejects superseded requests, and keeps log writes off the pages of earlier frames.
	LevelFencing
	// LevelAccounting applies an administrator's command at most once, and limits each user's share of the shared tables.
	LevelAccounting
	// LevelProvenance records where state came from, so that outdated state has no effect.
	LevelProvenance
	// LevelCapacity adds conditional puts, bounds the store by its members' memory, and distrusts the writers of older TTLs.
	LevelCapacity

	// OldestServingLevel is that of release 0.8.0. The lower levels only replay what earlier releases have logged.
	OldestServingLevel = LevelProvenance
	// NewestLevel is the highest level that this build applies.
	NewestLevel = LevelCapacity
)

// hasRecordedWriters may follow the level in a commandLevel. See AppendRise.
const hasRecordedWriters = 1

// AppendLevel appends a command that raises the feature level to batch. Every member must support level.
func AppendLevel(batch []byte, level FeatureLevel) []byte {
	return appendCommand(batch, command{kind: commandLevel, body: binary.AppendUvarint(nil, uint64(level))})
}

// AppendRise is AppendLevel for the store of s. derivedSeed is the tree seed that a bootstrap would now give it, or zero. Only
// releases from 0.6.0 derive one, so a tree with that seed proves that the store has always recorded the writers of TTLs.
func (s *Snapshot) AppendRise(batch []byte, level FeatureLevel, derivedSeed uint64) []byte {
	body := binary.AppendUvarint(nil, uint64(level))
	if derivedSeed != 0 && derivedSeed == s.Tree.Seed() {
		body = append(body, hasRecordedWriters)
	}
	return appendCommand(batch, command{kind: commandLevel, body: body})
}

func checkLevel(level uint64) error {
	if level > uint64(NewestLevel) {
		return fmt.Errorf("%w: the store has feature level %d, and this build supports up to level %d: install a newer release",
			ErrNewerFormat, level, NewestLevel)
	}
	return nil
}

func (m *Machine) applyLevel(body []byte) {
	level, proof, _ := splitUvarint(body)
	m.err = checkLevel(level)
	if m.err == nil && FeatureLevel(level) > m.level {
		previous := m.level
		m.level, m.levelIndex = FeatureLevel(level), m.index
		m.convertOldState(previous)
		m.requireArrivalSetConfirmations()
		if previous < LevelCapacity && m.level >= LevelCapacity {
			m.directories.horizon = m.version
		}
		if previous < LevelCapacity && m.level >= LevelCapacity && !bytes.Equal(proof, []byte{hasRecordedWriters}) {
			m.forgetTTLWriters()
		}
	}
}

// Err returns an error that matches ErrNewerFormat once the log has raised the feature level above
// NewestLevel. The machine then applies nothing further, and its state must not be saved.
func (m *Machine) Err() error { return m.err }
