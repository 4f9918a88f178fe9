package storage

import (
	"errors"
	"slices"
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
	// partial is the spare that is being filled, if it has a name, and filledBytes its progress.
	partial     spareFile
	filledBytes int64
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
	if index := slices.IndexFunc(p.spares, func(spare spareFile) bool { return spare.size >= requiredBytes }); index >= 0 {
		taken = p.spares[index]
		p.spares = slices.Delete(p.spares, index, index+1)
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
			if err := p.directory.removeGradually(dropped.getFileName()); err != nil {
				return err
			}
		}
	}
	return nil
}

// measureTailProgress returns the written fraction of the last segment.
func (s *Store) measureTailProgress() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return float64(s.log.tailOffset) / float64(s.log.tail.Bytes)
}

// needsStep reports whether the next spare is behind its pace, at which it is complete
// when the tail is half full. An unpaced fill would delay log syncs. The caller holds mutex.
func (p *segmentPool) needsStep(tailProgress float64) bool {
	return len(p.spares) == 0 && !p.isPreparing && float64(p.filledBytes) <= 2*tailProgress*float64(p.partial.size)
}

// NeedsSegment reports whether PrepareSegment has work to do.
func (s *Store) NeedsSegment() bool {
	tailProgress := s.measureTailProgress()
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	return s.pool.needsStep(tailProgress)
}

// PrepareSegment takes one step of filling a file with zeros for use as the next log segment, which
// makes its syncs faster. It is optional, runs concurrently with appends, and
// leaves the store usable after an error.
func (s *Store) PrepareSegment() error {
	if err := s.GetFailure(); err != nil {
		return err
	}
	p, tailProgress := &s.pool, s.measureTailProgress()
	p.mutex.Lock()
	if !p.needsStep(tailProgress) {
		p.mutex.Unlock()
		return nil
	}
	p.isPreparing = true
	if p.partial.name == "" {
		p.preparedCount++
		p.partial = spareFile{formatFileName(sparePrefix, p.preparedCount), p.nextBytes}
	}
	spare, start := p.partial, p.filledBytes
	p.mutex.Unlock()

	end := min(start+syncStepBytes, spare.size)
	err := p.writeZeros(spare.name, start, end)
	if err != nil {
		err = errors.Join(err, p.directory.remove(spare.name))
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isPreparing, p.filledBytes = false, end
	if err != nil || end == spare.size {
		p.partial, p.filledBytes = spareFile{}, 0
	}
	if err == nil && end == spare.size {
		p.spares = append(p.spares, spare)
	}
	return err
}

var zeroStep [syncStepBytes]byte

func (p *segmentPool) writeZeros(name string, start, end int64) error {
	file, err := p.directory.openForWrite(name)
	if err != nil {
		return err
	}
	err = writeAndSync(file, zeroStep[:end-start], start)
	evictPages(file)
	return errors.Join(err, file.Close())
}
