package storage

import "bytes"

// pageBytes is the unit in which a write reaches the disk. A power loss can garble all of it, including the bytes that did not change.
const pageBytes = 4 << 10

// maxUncountedPaddingBytes bounds the disk space that padding adds. Counting all of
// it would multiply the checkpoints under small commits, and shorten the log that lagging members need.
const maxUncountedPaddingBytes = 256 << 20

var zeroPage [pageBytes]byte

// EnablePadding makes every later frame end at a page boundary, so that the next one rewrites none of its pages.
// The next write records that in the manifest, after which releases up to 0.4.0 refuse the directory.
func (s *Store) EnablePadding() {
	if !s.isPaddingEnabled.Load() {
		s.isPaddingEnabled.Store(true)
	}
}

// RequireNewestFormat makes the next write record formatVersion, which implies padding. It is a writer method.
func (s *Store) RequireNewestFormat() { s.needsNewestFormat = true }

// upgradeManifest precedes the first frame that an earlier release would take for corruption.
func (s *Store) upgradeManifest() error {
	version := s.log.version
	if s.needsNewestFormat {
		version = formatVersion
	} else if s.isPaddingEnabled.Load() {
		version = max(version, paddedFormatVersion)
	}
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

// computeFrameEnd returns the offset after frame and its padding, if it is written at offset.
func (l *raftLog) computeFrameEnd(offset int64, frame []byte) int64 {
	end := offset + int64(len(frame))
	if l.version == initialFormatVersion {
		return end
	}
	return (end + pageBytes - 1) / pageBytes * pageBytes
}

// isPadding reports whether rest, the remainder of a payload, has no further item. No item has length zero.
func isPadding(rest []byte) bool {
	return bytes.HasPrefix(zeroPage[:], rest[:min(len(rest), lengthBytes)])
}

// subtractPadding returns the counted size of the last fileBytes of the log, which start at the total startPaddingBytes.
func (l *raftLog) subtractPadding(fileBytes, startPaddingBytes int64) int64 {
	return fileBytes - min(l.paddingBytes-startPaddingBytes, maxUncountedPaddingBytes)
}
