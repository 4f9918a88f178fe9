package storage

import "bytes"

// pageBytes is the unit in which a write reaches the disk. A power loss can garble all of it, including the bytes that did not change.
const pageBytes = 4 << 10

// maxUncountedPaddingBytes bounds the disk space that padding adds. Counting all of
// it would multiply the checkpoints under small commits, and shorten the log that lagging members need.
const maxUncountedPaddingBytes = 256 << 20

var zeroPage [pageBytes]byte

// ExcludeEarlierReleases makes the next write record at least version in the manifest. A release that
// does not read it then refuses the directory before it changes anything.
func (s *Store) ExcludeEarlierReleases(version uint32) {
	for current := s.minFormatVersion.Load(); current < version && !s.minFormatVersion.CompareAndSwap(current, version); {
		current = s.minFormatVersion.Load()
	}
}

// selectFormatVersion returns the manifest's version for the next frame.
func (s *Store) selectFormatVersion() uint32 {
	return max(s.log.version, sharedFormatVersion, s.minFormatVersion.Load())
}

// upgradeManifest precedes each frame, which an earlier release could take for corruption.
func (s *Store) upgradeManifest() error {
	version := s.selectFormatVersion()
	if version == s.log.version {
		return nil
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	m, err := s.directory.readManifest()
	if err != nil {
		return err
	}
	m.Version, s.log.version = version, version
	return s.directory.writeManifest(m)
}

// computeFrameEnd returns the offset after frame and its padding, if it is written at offset. The next frame rewrites none of its pages.
func computeFrameEnd(offset int64, frame []byte) int64 {
	end := offset + int64(len(frame))
	return (end + pageBytes - 1) / pageBytes * pageBytes
}

// hasRoom reports whether frame, its padding and a seal fit in the tail.
func (l *raftLog) hasRoom(frame []byte) bool {
	return computeFrameEnd(l.tailOffset, frame)+maxSealBytes <= l.tail.Bytes
}

// padFrame extends frame, which is the next one, to the end of its last page.
func (l *raftLog) padFrame(frame []byte) []byte {
	return append(frame, zeroPage[:computeFrameEnd(l.tailOffset, frame)-l.tailOffset-int64(len(frame))]...)
}

// isPadding reports whether rest, the remainder of a payload, has no further item. No item has length zero.
func isPadding(rest []byte) bool {
	return bytes.HasPrefix(zeroPage[:], rest[:min(len(rest), lengthBytes)])
}

// subtractPadding returns the counted size of the last fileBytes of the log, which start at the total startPaddingBytes.
func (l *raftLog) subtractPadding(fileBytes, startPaddingBytes int64) int64 {
	return fileBytes - min(l.paddingBytes-startPaddingBytes, maxUncountedPaddingBytes)
}
