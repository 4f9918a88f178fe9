package checkpoint

import (
	"errors"
	"testing"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
)

type recordingMemory struct {
	base.UnlimitedMemory
	abort func() // nil unless an export is registered
}

func (m *recordingMemory) AddExport(abort func()) (remove func()) {
	m.abort = abort
	return func() { m.abort = nil }
}

func TestAbortEndsTheExportAndFailsTheNextChunk(t *testing.T) {
	for _, isDuringChunk := range []bool{false, true} {
		memory, ended := new(recordingMemory), make(chan struct{})
		cursor := NewCursor(&base.Config{Memory: memory}, func(visit func([]byte) error) (err error) {
			defer close(ended)
			for err == nil {
				err = visit([]byte{1})
			}
			return err
		})
		isLast, err := cursor.VisitChunk(1, func([]byte) error {
			if isDuringChunk {
				memory.abort()
			}
			return nil
		})
		if isLast || err != nil {
			t.Fatalf("the first chunk has isLast %t and error %v", isLast, err)
		}
		if !isDuringChunk {
			memory.abort()
		}
		<-ended
		if isLast, err := cursor.VisitChunk(1, func([]byte) error { return nil }); isLast || !errors.Is(err, kv.ErrOverloaded) {
			t.Errorf("the chunk after the abort has isLast %t and error %v, expected ErrOverloaded", isLast, err)
		}
		if cursor.Close(); memory.abort != nil {
			t.Error("the closed cursor is still registered")
		}
	}
}
