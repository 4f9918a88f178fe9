package checkpoint

import (
	"errors"
	"io"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/storage"
)

// recordSource is a Cursor or a spool.
type recordSource interface {
	VisitChunk(maxBytes int, visit func(record []byte) error) (isLast bool, err error)
	Close()
}

// spool is a copy of a state's records in a temporary file. It retains the state only for as long as the disk takes, like a
// required checkpoint, so its reader may be arbitrarily slow. It belongs to the background worker. See journal/spooled-transfers.md.
type spool struct {
	job    writeJob
	reader *storage.CheckpointReader // nil until the first chunk
}

func newSpool(instance *base.Instance, captured apply.Captured) *spool {
	s := &spool{job: writeJob{info: captured.DescribeCheckpoint(), cursor: NewStateCursor(&instance.Config, captured.State)}}
	s.job.require(instance.Config.Memory, instance.Store)
	return s
}

// VisitChunk is Cursor.VisitChunk, once the job has written its last chunk.
func (s *spool) VisitChunk(maxBytes int, visit func(record []byte) error) (isLast bool, err error) {
	if s.reader == nil {
		s.job.cursor.Close()
		s.reader = s.job.writer.OpenReader()
	}
	return visitRecords(maxBytes, s.reader.Next, visit)
}

// Close deletes the file.
func (s *spool) Close() {
	if s.reader != nil {
		_ = s.reader.Close() // It has written nothing.
	}
	s.job.close()
}

// visitRecords visits about maxBytes of the records that next returns before io.EOF.
func visitRecords(maxBytes int, next func() ([]byte, error), visit func(record []byte) error) (isLast bool, err error) {
	for count, byteCount := 0, 0; count < maxChunkRecords && byteCount < maxBytes; count++ {
		record, err := next()
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err == nil {
			err = visit(record)
		}
		if err != nil {
			return false, err
		}
		byteCount += len(record)
	}
	return false, nil
}
