package statemachine

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"holloway.example/rootcast/internal/state/replicated"
)

// FeatureLevel selects the rules by which the log is applied.
type FeatureLevel = replicated.Level

// The feature levels. Package replicated describes them.
const (
	LevelInitial        = replicated.LevelInitial
	LevelAdministration = replicated.LevelAdministration
	LevelIsolation      = replicated.LevelIsolation
	LevelFencing        = replicated.LevelFencing
	LevelAccounting     = replicated.LevelAccounting
	LevelProvenance     = replicated.LevelProvenance
	LevelCapacity       = replicated.LevelCapacity
	LevelIntegrity      = replicated.LevelIntegrity
	OldestServingLevel  = replicated.OldestServingLevel
	NewestLevel         = replicated.NewestLevel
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
	level, proof, _ := replicated.SplitUvarint(body)
	m.err = checkLevel(level)
	if m.err == nil && FeatureLevel(level) > m.level {
		previous := m.level
		m.level, m.levelIndex = FeatureLevel(level), m.index
		m.keys.RaiseLevel(previous, m.level, m.version)
		m.convertOldState(previous)
		m.barriers.RequireConfirmations(m.level)
		if previous < LevelCapacity && m.level >= LevelCapacity && !bytes.Equal(proof, []byte{hasRecordedWriters}) {
			m.forgetTTLWriters()
		}
	}
}

// Err returns an error that matches ErrNewerFormat once the log has raised the feature level above
// NewestLevel. The machine then applies nothing further, and its state must not be saved.
func (m *Machine) Err() error { return m.err }
