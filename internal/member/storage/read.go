package storage

import (
	"fmt"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/model/wire"
)

// FirstIndex returns the index of the oldest entry in the log, or LastIndex+1 if there is none.
func (s *Store) FirstIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.baseIndex + 1
}

// LastIndex returns the index of the newest durable entry, or the checkpoint's if the log is empty.
func (s *Store) LastIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.state.LastIndex
}

// Term implements the method of raft.Storage, without I/O.
func (s *Store) Term(index uint64) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index < s.log.baseIndex {
		return 0, raft.ErrCompacted
	} else if index > s.log.state.LastIndex {
		return 0, raft.ErrUnavailable
	}
	return s.log.getTerm(index), nil
}

// LogBytes returns the size of the log after the checkpoint: what a restart must replay.
// Like FindTailStart, it omits up to maxUncountedPaddingBytes.
func (s *Store) LogBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	checkpointIndex := s.checkpoint.Info.Index
	if checkpointIndex == s.log.state.LastIndex {
		return 0
	}
	first := s.log.getLocation(checkpointIndex + 1)
	size := s.log.tailOffset - first.offset
	for number := first.segmentNumber; number < s.log.tail.Number; number++ {
		size += s.log.getSegment(number).Bytes
	}
	return s.log.subtractPadding(size, first.paddingBytes)
}

// FindTailStart returns an index after which the log holds at least tailBytes, or all of its entries.
func (s *Store) FindTailStart(tailBytes int64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := len(s.log.segments) - 1
	for size := s.log.tailOffset; index > 0 && s.log.subtractPadding(size, s.log.segments[index].paddingBytes) < tailBytes; {
		index--
		size += s.log.segments[index].Bytes
	}
	return s.log.segments[index].Start.LastIndex
}

// Entries implements the method of raft.Storage. It reads a prefix of [low, high)
// from the files: at least one entry, and more while they fit in maxBytes.
func (s *Store) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	for {
		log, locations, err := s.locateEntries(low, high, maxBytes)
		if err != nil {
			return nil, err
		}
		entries, err := s.readEntries(locations)
		if err == nil {
			return entries, nil
		}
		// A checkpoint or an installation may have recycled the file during the read.
		s.mutex.Lock()
		wasRecycled := log != s.log || locations[0].segmentNumber < log.segments[0].Number
		s.mutex.Unlock()
		if !wasRecycled {
			return nil, fmt.Errorf("reading the log of %q from index %d: %w", s.directory.path, low, err)
		}
	}
}

func (s *Store) locateEntries(low, high, maxBytes uint64) (*raftLog, []entryLocation, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if low <= s.log.baseIndex {
		return nil, nil, raft.ErrCompacted
	} else if high > s.log.state.LastIndex+1 {
		return nil, nil, raft.ErrUnavailable
	}
	var locations []entryLocation
	var totalBytes uint64
	for index := low; index < high; index++ {
		location := s.log.getLocation(index)
		totalBytes += uint64(location.size)
		if totalBytes > maxBytes && index > low {
			break
		}
		locations = append(locations, location)
	}
	return s.log, locations, nil
}

func (s *Store) readEntries(locations []entryLocation) ([]*raftpb.Entry, error) {
	// Entries that are at most this far apart share one read.
	const maxGapBytes = 4 << 10
	entries := make([]*raftpb.Entry, 0, len(locations))
	for len(locations) > 0 {
		count := 1
		for count < len(locations) && locations[count].segmentNumber == locations[0].segmentNumber &&
			locations[count].offset-locations[count-1].offset <= int64(locations[count-1].size)+maxGapBytes {
			count++
		}
		var err error
		if entries, err = s.readAdjacentEntries(entries, locations[:count]); err != nil {
			return nil, err
		}
		locations = locations[count:]
	}
	return entries, nil
}

// readAdjacentEntries appends the entries at locations, which are in one segment, to entries.
func (s *Store) readAdjacentEntries(entries []*raftpb.Entry, locations []entryLocation) ([]*raftpb.Entry, error) {
	first, last := locations[0], locations[len(locations)-1]
	name := formatFileName(segmentPrefix, first.segmentNumber)
	content := make([]byte, last.offset+int64(last.size)-first.offset)
	if err := s.directory.readRange(name, content, first.offset); err != nil {
		if isMissingData(err) {
			return nil, newCorruptionError("file %q is missing or truncated", name)
		}
		return nil, err
	}
	var codec wire.Codec
	for _, location := range locations {
		item := content[location.offset-first.offset:][:location.size]
		entry := new(logEntry)
		if uint32(xxh3.Hash(item)) != location.checksum || codec.Parse(item, entry) != nil {
			return nil, newCorruptionError("file %q, offset %d: invalid entry checksum", name, location.offset)
		}
		if len(entry.Data) == 0 {
			entry.Data = nil
		}
		entries = append(entries, &raftpb.Entry{
			Index: &entry.Index, Term: &entry.Term, Type: new(raftpb.EntryType(entry.Type)), Data: entry.Data,
		})
	}
	return entries, nil
}

// GetCommittedEntry identifies the last entry of the log that is known to be committed.
func (s *Store) GetCommittedEntry() (term, index uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	committed := s.findCommittedEntry()
	return committed.Term, committed.Index
}

// findCommittedEntry requires s.mutex.
func (s *Store) findCommittedEntry() Remnant {
	index := min(max(s.hardState.Commit, s.checkpoint.Info.Index), s.log.state.LastIndex)
	return Remnant{s.log.state.Identity.Store, s.log.getTerm(index), index}
}

// HasDroppedFrame reports whether Open found an invalid last frame that may have been acknowledged.
// Only a witness tells a torn write from later damage.
func (s *Store) HasDroppedFrame() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.hasDroppedFrame
}
