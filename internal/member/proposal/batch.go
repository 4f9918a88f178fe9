// Package proposal holds the batches of commands that are in no log yet. They reach the loop through the Inbox,
// wait in the Stager if they are large, and go from a follower to the leader through the Forwarder.
package proposal

import (
	"sync"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// MaxBatchBytes leaves room in a frame for the headers around one batch.
const MaxBatchBytes = event.MaxFrameBytes - 4096

// Batch is a concatenation of state machine commands that is in no log yet.
type Batch struct {
	Data []byte
	// buffer backs Data, and is nil unless it came from batchPool.
	buffer  *[]byte
	Refused func(error)
	// Accepted is set if a follower forwarded the batch.
	Accepted func()
	// Term, unless zero, is the only term whose leader may propose the batch.
	Term uint64
}

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// newBatch copies a batch of up to MaxCopiedBatchBytes, and retains a larger one.
func newBatch(batch []byte, refused func(error)) Batch {
	if len(batch) > base.MaxCopiedBatchBytes {
		return Batch{Data: batch, Refused: refused}
	}
	buffer := batchPool.Get().(*[]byte)
	*buffer = append((*buffer)[:0], batch...)
	return Batch{Data: *buffer, buffer: buffer, Refused: refused}
}

// Release ends the use of Data.
func (p *Batch) Release() {
	if p.buffer != nil {
		batchPool.Put(p.buffer)
	}
	p.Data, p.buffer = nil, nil
}

func (p *Batch) isLarge() bool {
	if len(p.Data) <= wire.MaxSmallCommitBytes {
		return false
	}
	body, _ := statemachine.FindFirstCommit(p.Data)
	return len(body) > wire.MaxSmallCommitBytes
}

// RefuseAll calls Refused of each of proposals.
func RefuseAll(proposals []Batch, err error) {
	for _, proposed := range proposals {
		proposed.Refused(err)
	}
}

// MeasureBatches returns the total size of Data.
func MeasureBatches(proposals []Batch) (byteCount int) {
	for _, proposed := range proposals {
		byteCount += len(proposed.Data)
	}
	return byteCount
}
