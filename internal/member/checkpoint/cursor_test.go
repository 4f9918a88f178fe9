package checkpoint

import (
	"errors"
	"math"
	"runtime"
	"testing"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
)

type recordingMemory struct {
	base.UnlimitedMemory
	abort func() // nil unless an export is registered
}

func (m *recordingMemory) AddExport(abort func()) (remove func()) {
	m.abort = abort
	return func() { m.abort = nil }
}

func (m *recordingMemory) AddRequiredExport(advance func(byteCount int) bool) (remove func()) {
	return m.AddExport(func() { advance(math.MaxInt) })
}

func TestAbortEndsTheExportAndFailsTheNextChunk(t *testing.T) {
	for _, isDuringChunk := range []bool{false, true} {
		memory, ended, aborted := new(recordingMemory), make(chan struct{}), make(chan struct{})
		abortExport := func() {
			defer close(aborted)
			memory.abort()
			select {
			case <-ended:
			default:
				t.Errorf("isDuringChunk=%t: abort returned before the export ended", isDuringChunk)
			}
		}
		cursor := NewCursor(&base.Config{Memory: memory}, func(visit func([]byte) error) (err error) {
			defer close(ended)
			for err == nil {
				err = visit([]byte{1})
			}
			return err
		})
		isLast, err := cursor.VisitChunk(1, func([]byte) error {
			if isDuringChunk {
				go abortExport()
				for !cursor.isAborted.Load() {
					runtime.Gosched()
				}
			}
			return nil
		})
		if isLast || err != nil {
			t.Fatalf("the first chunk has isLast %t and error %v", isLast, err)
		}
		if !isDuringChunk {
			abortExport()
		}
		<-aborted
		if isLast, err := cursor.VisitChunk(1, func([]byte) error { return nil }); isLast || !errors.Is(err, kv.ErrOverloaded) {
			t.Errorf("the chunk after the abort has isLast %t and error %v, expected ErrOverloaded", isLast, err)
		}
		if cursor.Close(); memory.abort != nil {
			t.Error("the closed cursor is still registered")
		}
	}
}
