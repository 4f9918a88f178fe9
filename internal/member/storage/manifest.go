package storage

import (
	"errors"
	"io/fs"

	"holloway.example/rootcast/internal/model/wire"
)

// manifest is the root of the directory. Replacing it is the commit point of
// Create, Install and CommitCheckpoint. Appends never touch it.
type manifest struct {
	Version      uint32 // of the envelope
	Checkpoint   checkpoint
	FirstSegment segment
	// The last entry that was dropped from the log.
	BaseIndex, BaseTerm uint64
	// The log's sync count when the manifest was written, and the position before
	// that sync. A log that ends earlier is corrupt.
	SyncCount        uint64
	PreviousPosition position
}

// Code implements wire.Layout.
func (m *manifest) Code(c *wire.Codec) {
	m.Checkpoint.Code(c)
	m.FirstSegment.Code(c)
	c.Uint64(&m.BaseIndex)
	c.Uint64(&m.BaseTerm)
	c.Uint64(&m.SyncCount)
	m.PreviousPosition.Code(c)
}

// buildManifest describes checkpoint and log, without the entries up to baseIndex.
func buildManifest(checkpoint checkpoint, log *raftLog, baseIndex uint64) *manifest {
	firstSegment := log.tail
	if baseIndex < log.state.LastIndex {
		firstSegment = log.getSegment(log.getLocation(baseIndex + 1).segmentNumber)
	}
	return &manifest{
		Version:          log.version,
		Checkpoint:       checkpoint,
		FirstSegment:     firstSegment,
		BaseIndex:        baseIndex,
		BaseTerm:         log.getTerm(baseIndex),
		SyncCount:        log.state.Position.SyncCount,
		PreviousPosition: log.previousPosition,
	}
}

func (d directory) writeManifest(m *manifest) error {
	if err := d.writeFile(newManifestName, encodeEnvelope(manifestMagic, m.Version, m)); err != nil {
		return err
	}
	if err := d.fs.Rename(d.join(newManifestName), d.join(manifestName)); err != nil {
		return err
	}
	return d.sync()
}

func (d directory) readManifest() (*manifest, error) {
	content, err := d.readFile(manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptionError("file %q is missing", manifestName)
	} else if err != nil {
		return nil, err
	}
	m := new(manifest)
	if err := decodeEnvelope(content, manifestMagic, m, "the manifest"); err != nil {
		return nil, err
	}
	m.Version = getEnvelopeVersion(content)
	return m, nil
}
