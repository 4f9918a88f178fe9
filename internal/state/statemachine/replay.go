package statemachine

import (
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/barrier"
	"holloway.example/rootcast/internal/state/lease"
)

// This file has rules of the levels below OldestServingLevel. They only replay old logs, and must never change.

// convertOldState follows the rise from the level previous.
func (m *Machine) convertOldState(previous FeatureLevel) {
	m.rules.Replace(m.rules.GetPolicy(), m.level) // Its checksum depends on the level.
	if previous.LacksGrantLifetimes() && m.level >= LevelAccounting && m.rules.GetPolicy().Version != 0 {
		findAuthor := m.commits.BuildAuthorFinder()
		m.leases.InferWriters(m.getContext(), func(key string) lease.LastWrite {
			last := lease.LastWrite{Version: m.keys.GetEditor().Item(key).Version}
			last.User, last.HasRecord = findAuthor(last.Version)
			return last
		})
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
	return barrier.ConvertOldArrival(arrive), arrive.Validate()
}
