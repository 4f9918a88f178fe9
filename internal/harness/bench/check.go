package bench

import (
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/ledger"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/prefetch"
)

// checkEntries returns the first violation in the answer to a read of the request's keys.
func (r *request) checkEntries(entries []kv.Entry, floor uint64, expected presence) error {
	if len(entries) != len(r.keys) {
		return fmt.Errorf("read of %q and %d more keys returned %d entries", r.keys[0], len(r.keys)-1, len(entries))
	}
	snapshot := entries[0].Snapshot
	if snapshot.Version < floor {
		return fmt.Errorf("read of %q returned snapshot %d, which is older than token %d", r.keys[0], snapshot.Version, floor)
	}
	for index, key := range r.keys {
		entry := &entries[index]
		switch {
		case entry.Key != r.names[index]:
			return fmt.Errorf("read of %q returned key %q", key, entry.Key)
		case entry.Snapshot != snapshot:
			return fmt.Errorf("one read returned %q from snapshot %d and %q from snapshot %d",
				r.keys[0], snapshot.Version, key, entry.Snapshot.Version)
		case entry.Found != bool(expected):
			return fmt.Errorf("key %q has found=%t at snapshot %d, expected found=%t", key, entry.Found, snapshot.Version, expected)
		case r.call.maxModifiedVersion != 0 && entry.ModifiedVersion > r.call.maxModifiedVersion:
			return fmt.Errorf("a barrier released a rank at version %d, before a participant's write of %q at version %d",
				r.call.maxModifiedVersion, key, entry.ModifiedVersion)
		case entry.Found:
			if err := r.checkValue(key, entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkValue checks that a present entry is the last write of key at or before its snapshot.
func (r *request) checkValue(key keyspace.Key, entry *kv.Entry) error {
	g := r.generator
	write, isValid := g.values.Identify(key, entry.Value)
	span := ledger.Span{Key: key, Write: write, From: entry.ModifiedVersion, To: entry.Snapshot.Version}
	if !isValid {
		return fmt.Errorf("key %q has a value of %d bytes at snapshot %d that was never written to it: %.32x",
			key, len(entry.Value), span.To, entry.Value)
	}
	if span.From == 0 || span.From > span.To {
		return fmt.Errorf("key %q has modified version %d at snapshot %d", key, span.From, span.To)
	}
	if span.From > g.result.InitialVersion {
		return r.addSpan(span)
	}
	// The value predates the run. With --reuse-keys it may be any write of an earlier run.
	isLoaded := key.Kind() == keyspace.KindData || key.Kind() == keyspace.KindHot
	if !isLoaded || span.Write != keyspace.LoadWriteID && !g.config.reusesKeys {
		return fmt.Errorf("key %q showed %s, but the run began at version %d", key, span, g.result.InitialVersion)
	}
	if key.Kind() == keyspace.KindData {
		if loaded := g.loadVersions[key.Index()/loadBatchKeyCount]; loaded != 0 && loaded != span.From {
			return fmt.Errorf("key %q showed %s, but it was loaded at version %d", key, span, loaded)
		}
		if !g.storesSpans(key) {
			return nil
		}
	}
	return r.addSpan(span)
}

// storesSpans reports whether key has writes that could contradict a read.
func (g *generator) storesSpans(key keyspace.Key) bool {
	return key.Kind() != keyspace.KindAbsent && (key.Kind() != keyspace.KindData || g.writesData)
}

// prefetchLedger skips the hot keys, whose cache lines it would take from other cores.
func (r *request) prefetchLedger() {
	addresses := make([]prefetch.Address, 0, 3*maxReadKeyCount)
	for _, key := range r.keys {
		if key.Kind() != keyspace.KindHot && r.generator.storesSpans(key) {
			addresses = r.generator.ledger.AppendAddresses(addresses, key)
		}
	}
	prefetch.EachForWrite(addresses)
}

// addSpan adds the span of a read to the ledger, unless a span that hotSpans remembers contains it.
func (r *request) addSpan(span ledger.Span) error {
	if span.Key.Kind() != keyspace.KindHot || r.hotSpans == nil {
		return r.generator.ledger.Add(span)
	}
	last := &r.hotSpans[span.Key.Index()]
	if span.From == last.From && span.Write == last.Write && span.To <= last.To {
		return nil
	}
	err := r.generator.ledger.Add(span)
	if err == nil {
		*last = span
	}
	return err
}

// checkBarrier checks that each rank's token covers the write that every rank
// made before it arrived. Both slices hold 0 for a call that failed or was not made.
func (g *generator) checkBarrier(name string, written, released []uint64) {
	if len(written) == 0 {
		return
	}
	lastWrite, missingRank := slices.Max(written), slices.Index(written, 0)
	for rank, version := range released {
		switch {
		case version == 0:
		case missingRank >= 0:
			g.recordViolation(fmt.Errorf("barrier %q released rank %d, but rank %d never arrived", name, rank, missingRank))
		case version < lastWrite:
			g.recordViolation(fmt.Errorf("barrier %q released rank %d at version %d, before a participant's write at version %d",
				name, rank, version, lastWrite))
		}
	}
}
