package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
)

// Remnant identifies an entry that was committed in Store. The zero value identifies none.
type Remnant struct {
	Store       kv.StoreID
	Term, Index uint64
}

// ReadWitnessRemnant returns the last entry that the member had synced as committed since its machine booted.
func ReadWitnessRemnant(options Options) Remnant {
	return directory{options.WitnessFS, options.WitnessDirectory}.readRemnant()
}

// FindRemnant is ReadWitnessRemnant for an empty or corrupt directory, whose files may identify a later entry. It changes nothing.
func FindRemnant(options Options) Remnant {
	witnessed, scanned := ReadWitnessRemnant(options), scanFiles(directory{options.FS, options.Directory})
	if witnessed.Store == 0 || scanned.Store == witnessed.Store && scanned.Index > witnessed.Index {
		return scanned
	}
	return witnessed
}

// scanFiles reads the files of a corrupt directory, or those of an interrupted Wipe. It skips whatever is damaged or cannot be read.
func scanFiles(data directory) Remnant {
	if _, err := data.fs.Stat(data.join(incompleteName)); err == nil {
		data.path = data.join(quarantineName)
	}
	var scan remnantScan
	if m, err := data.readManifest(); err == nil {
		start := &m.FirstSegment.Start
		scan.remnant, scan.position = Remnant{start.Identity.Store, m.Checkpoint.Info.Term, m.Checkpoint.Info.Index}, start.Position
	}
	names, _ := data.fs.List(data.path)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, segmentPrefix) {
			content, _ := data.readFile(name)
			scan.scanSegment(content)
		}
	}
	return scan.remnant
}

// remnantScan follows the valid frames of a log across the invalid ones.
type remnantScan struct {
	remnant  Remnant
	position position // of the last valid frame
	// terms holds the terms of the entries from firstIndex on. An invalid frame empties it, since that may have overwritten them.
	terms      []uint64
	firstIndex uint64
}

func (r *remnantScan) scanSegment(content []byte) {
	salt := r.position.Digest
	if header, isValid := parseFrameHeader(content); isValid {
		salt = header.salt
	}
	for pattern := binary.LittleEndian.AppendUint64(nil, salt); ; {
		offset := bytes.Index(content, pattern)
		if offset < 0 {
			return
		}
		header, frame := cutFrame(content[offset:])
		// A recycled file starts with older frames.
		if frame != nil && header.syncCount > r.position.SyncCount {
			r.scanFrame(header, frame)
		}
		content = content[offset+max(len(frame), 1):]
	}
}

func (r *remnantScan) scanFrame(header frameHeader, frame []byte) {
	if header.previousDigest != r.position.Digest {
		r.terms = nil
	}
	r.position = position{SyncCount: header.syncCount, Digest: header.digest}
	state, _, err := decodeFrame(frame, func(entry logEntry, _ []byte, _ int) error {
		if entry.Index < r.firstIndex || entry.Index > r.firstIndex+uint64(len(r.terms)) {
			r.firstIndex = entry.Index
		}
		r.terms = append(r.terms[:entry.Index-r.firstIndex], entry.Term)
		return nil
	})
	if err != nil {
		r.terms = nil
		return
	}
	// A forced recovery keeps the log under a new ID, so only the commits that follow count for that.
	if state.HasIdentity && state.Identity.Store != r.remnant.Store {
		r.remnant = Remnant{Store: state.Identity.Store}
	}
	if index := state.HardState.Commit; index > r.remnant.Index && index >= r.firstIndex && index-r.firstIndex < uint64(len(r.terms)) {
		r.remnant.Term, r.remnant.Index = r.terms[index-r.firstIndex], index
	}
}
