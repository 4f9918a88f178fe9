package statemachine

import (
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// The version of the exported records is one above the feature level, so a build refuses what it could not apply.
const (
	oldestFormat = uint64(LevelInitial) + 1
	newestFormat = uint64(NewestLevel) + 1
)

// ErrNewerFormat reports a checkpoint or a log that needs a later build.
var ErrNewerFormat = errors.New("replicated state has a newer format")

var errNoHeader = errors.New("checkpoint has no header record")

// header is the first record. format is its first field in every version.
type header struct {
	format  uint64
	summary summary
	digest  Digest
}

// Code implements wire.Layout.
func (h *header) Code(c *wire.Codec) {
	c.Uint64(&h.format)
	h.summary.Code(c)
	c.Array(h.digest[:])
	if h.format > oldestFormat {
		h.summary.extension.Code(c)
	}
	if h.format > uint64(LevelIsolation) {
		c.Uint64(&h.summary.isolationChecksum)
	}
	if h.format > uint64(LevelAccounting) {
		c.Int64((*int64)(&h.summary.barriers.ConfirmationDeadline))
		c.Uint64(&h.summary.jobsChecksum)
		wire.Uint(c, &h.summary.startedStore)
	}
	if h.format > uint64(LevelCapacity) {
		h.summary.memoryLimit.Code(c)
	}
	if h.format > uint64(LevelProvenance) {
		c.OptionalLogTime(&h.summary.barriers.OmittedTime)
	}
}

// Export calls visit with records that an Importer turns into an equal machine,
// and stops at its first error. A record is valid only during the call.
func (s *State) Export(visit func(record []byte) error) error {
	if err := s.ExportHead(visit); err != nil {
		return err
	}
	return ExportTree(s.Tree.NewSweep(), visit)
}

// ExportHead visits the first records of Export: those of all state but the tree.
func (s *State) ExportHead(visit func(record []byte) error) error {
	var (
		codec  wire.Codec
		buffer []byte
		err    error
	)
	emitRecord := func(kind byte, value wire.Layout) {
		if err == nil {
			buffer = codec.Append(append(buffer[:0], kind), value)
			err = visit(buffer)
		}
	}
	emitRecord(replicated.RecordHeader, &header{format: uint64(s.Level) + 1, summary: s.buildSummary(), digest: s.Digest})
	if s.Level >= LevelAdministration {
		s.rules.ExportRecord(emitRecord)
	}
	if s.Level >= LevelIsolation {
		s.keys.ExportDeletions(emitRecord)
		emitRecord(replicated.RecordStaged, s.staged.buildRecord())
	}
	if s.Level >= LevelAccounting {
		emitRecord(replicated.RecordJobs, &s.jobs)
	}
	if s.Level >= LevelCapacity {
		s.keys.ExportDirectories(emitRecord)
	}
	if s.Timelines != nil {
		emitRecord(replicated.RecordTimelines, s.Timelines)
	}
	s.commits.ExportRecords(emitRecord)
	s.barriers.ExportRecords(s.Level, emitRecord)
	s.leases.ExportRecords(emitRecord)
	return err
}

// ExportTree visits the records of Export that follow the head. sweep reads the State's tree.
func ExportTree(sweep *tree.Sweep, visit func(record []byte) error) error {
	var buffer []byte
	return sweep.Export(func(node []byte) error {
		buffer = append(append(buffer[:0], replicated.RecordNode), node...)
		return visit(buffer)
	})
}

// Importer rebuilds a machine from the records of State.Export. It must not be
// used after an error or after Finish.
type Importer struct {
	codec  wire.Codec
	header header
	// machine and nodes are nil until the header is added.
	machine *Machine
	nodes   *tree.Importer
}

// NewImporter returns an Importer that has no records.
func NewImporter() *Importer { return &Importer{} }

// Add adds the next record. It does not retain record.
func (i *Importer) Add(record []byte) error {
	if len(record) == 0 {
		return errors.New("checkpoint record is empty")
	}
	if err := i.addRecord(record[0], record[1:]); err != nil {
		return fmt.Errorf("checkpoint record of kind %d: %w", record[0], err)
	}
	return nil
}

func (i *Importer) addRecord(kind byte, body []byte) error {
	if (kind == replicated.RecordHeader) != (i.machine == nil) {
		return errors.New("expected exactly one header, as the first record")
	}
	switch kind {
	case replicated.RecordHeader:
		return i.addHeader(body)
	case replicated.RecordSegment:
		return i.machine.commits.ImportRecord(&i.codec, body)
	case replicated.RecordArchivedReply:
		return i.machine.commits.ImportArchivedReply(&i.codec, body)
	case replicated.RecordOutcome, replicated.RecordRound, replicated.RecordArrivalSet, replicated.RecordCallers, replicated.RecordCallerChunk,
		replicated.RecordRetainedRound, replicated.RecordArchivedOutcome:
		return i.machine.barriers.ImportRecord(&i.codec, kind, body)
	case replicated.RecordLease, replicated.RecordAttachment:
		return i.machine.leases.ImportRecord(&i.codec, kind, body)
	case replicated.RecordPolicy:
		return i.machine.rules.ImportRecord(&i.codec, body, i.machine.level)
	case replicated.RecordDeletions, replicated.RecordDirectories, replicated.RecordBacklog, replicated.RecordRangeDebts:
		return i.machine.keys.ImportRecord(&i.codec, kind, body)
	case replicated.RecordJobs:
		return i.machine.jobs.ImportRecord(&i.codec, body)
	case replicated.RecordTimelines:
		i.machine.timelines = new(wire.Timelines)
		return i.codec.Parse(body, i.machine.timelines)
	case replicated.RecordStaged:
		return i.machine.staged.importRecord(&i.codec, body)
	case replicated.RecordNode:
		return i.nodes.Add(body)
	default:
		return errors.New("unknown kind")
	}
}

func (i *Importer) addHeader(body []byte) error {
	if format, _, _ := replicated.SplitUvarint(body); format < oldestFormat {
		return fmt.Errorf("format is %d, and this build reads formats %d to %d", format, oldestFormat, newestFormat)
	} else if err := checkLevel(format - 1); err != nil {
		return err
	}
	if err := i.codec.Parse(body, &i.header); err != nil {
		return err
	}
	scalars := &i.header.summary
	m := New(scalars.store, scalars.seed, scalars.limits)
	m.index, m.version, m.logTime = scalars.index, scalars.version, scalars.logTime
	m.leases.ExtendAll(scalars.leasesExtendedAt)
	m.level = FeatureLevel(i.header.format - 1)
	m.commits.ImportHorizon(scalars.commitHorizon)
	m.barriers.ImportSummary(scalars.barriers)
	m.startedStore, m.keys.MemoryLimit = scalars.startedStore, kv.MemoryLimit(scalars.memoryLimit)
	i.machine, i.nodes = m, tree.NewImporter(scalars.seed)
	return nil
}

// Finish returns the machine, after it has checked the root and the other records
// against the header. The machine's first Update is a reset.
func (i *Importer) Finish() (*Machine, error) {
	if i.machine == nil {
		return nil, errNoHeader
	}
	rebuilt, err := i.nodes.Finish()
	if err != nil {
		return nil, fmt.Errorf("checkpoint tree: %w", err)
	}
	return i.FinishWithTree(rebuilt)
}

// GetSeed returns the seed of the tree, once the header is added.
func (i *Importer) GetSeed() uint64 { return i.header.summary.seed }

// FinishWithTree is Finish for the records of ExportHead, whose tree the caller has rebuilt.
func (i *Importer) FinishWithTree(rebuilt tree.Tree) (*Machine, error) {
	if i.machine == nil {
		return nil, errNoHeader
	}
	if rebuilt.Root() != i.header.summary.root {
		return nil, fmt.Errorf("checkpoint root is %x, expected %x", rebuilt.Root(), i.header.summary.root)
	}
	i.machine.start(rebuilt)
	if state := i.machine.State(); state.buildSummary() != i.header.summary || state.Digest != i.header.digest {
		return nil, errors.New("checkpoint records do not match the digest in its header")
	}
	return i.machine, nil
}
