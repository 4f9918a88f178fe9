package storage

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Segments start small and double, so a small store opens quickly.
	initialSegmentBytes = 16 << 10
	defaultSegmentBytes = 32 << 20
	maxSpareCount       = 64
)

type spareFile struct {
	name string
	size int64
}

// segmentPool supplies segment files. It prefers spares, whose blocks have been
// written before: syncing an overwrite needs no filesystem journal commit.
// Open deletes spares, so they need no recovery.
type segmentPool struct {
	directory directory
	maxBytes  int64

	mutex         sync.Mutex // never held during I/O
	nextBytes     int64      // size of the next new file
	spares        []spareFile
	preparedCount uint64
	isPreparing   bool
}

// noteTailSize derives the size of the next segment. The caller holds mutex or has the only reference.
func (p *segmentPool) noteTailSize(size int64) {
	p.nextBytes = min(max(2*size, initialSegmentBytes), p.maxBytes)
}

// takeFile returns a spare of at least requiredBytes, or else only the size for a new file.
func (p *segmentPool) takeFile(requiredBytes int64) spareFile {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken := spareFile{size: max(p.nextBytes, requiredBytes)}
	if len(p.spares) > 0 && p.spares[0].size >= requiredBytes {
		taken, p.spares = p.spares[0], p.spares[1:]
	}
	p.noteTailSize(taken.size)
	return taken
}

// createSegment durably creates a segment of at least requiredBytes, and returns it with its size.
func (p *segmentPool) createSegment(number uint64, requiredBytes int64) (vfs.File, int64, error) {
	name, spare := formatFileName(segmentPrefix, number), p.takeFile(requiredBytes)
	if spare.name != "" {
		if err := p.directory.fs.Rename(p.directory.join(spare.name), p.directory.join(name)); err != nil {
			return nil, 0, err
		}
	}
	file, err := p.directory.openForWrite(name)
	if err != nil {
		return nil, 0, err
	}
	if spare.name == "" {
		err = writeAndSync(file, []byte{0}, spare.size-1) // a sparse file of the final size
	}
	if err == nil {
		err = p.directory.sync()
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, spare.size, nil
}

// recycleSegments keeps or deletes segments that the durable manifest no longer references.
func (p *segmentPool) recycleSegments(segments []segment) error {
	for _, dropped := range segments {
		p.mutex.Lock()
		isKept := dropped.Bytes == p.maxBytes && len(p.spares) < maxSpareCount
		if isKept {
			p.spares = append(p.spares, spareFile{dropped.getFileName(), dropped.Bytes})
		}
		p.mutex.Unlock()
		if !isKept {
			if err := p.directory.remove(dropped.getFileName()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *segmentPool) needsSpare() bool { return len(p.spares) == 0 && !p.isPreparing }

// NeedsSegment reports whether PrepareSegment has work to do.
func (s *Store) NeedsSegment() bool {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	return s.pool.needsSpare()
}

// PrepareSegment fills a file with zeros for use as the next log segment, which
// makes its syncs faster. It is optional, runs concurrently with appends, and
// leaves the store usable after an error.
func (s *Store) PrepareSegment() error {
	if err := s.getFailure(); err != nil {
		return err
	}
	p := &s.pool
	p.mutex.Lock()
	if !p.needsSpare() {
		p.mutex.Unlock()
		return nil
	}
	p.isPreparing = true
	p.preparedCount++
	spare := spareFile{formatFileName(sparePrefix, p.preparedCount), p.nextBytes}
	p.mutex.Unlock()

	err := p.fillSpare(spare)
	if err != nil {
		err = errors.Join(err, p.directory.remove(spare.name))
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isPreparing = false; err == nil {
		p.spares = append(p.spares, spare)
	}
	return err
}

func (p *segmentPool) fillSpare(spare spareFile) error {
	file, err := p.directory.openForWrite(spare.name)
	if err != nil {
		return err
	}
	zeros := make([]byte, min(spare.size, syncStepBytes))
	for offset := int64(0); offset < spare.size && err == nil; offset += syncStepBytes {
		err = writeAndSync(file, zeros[:min(spare.size-offset, syncStepBytes)], offset)
	}
	return errors.Join(err, file.Close())
}
