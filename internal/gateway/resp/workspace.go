package resp

import (
	"bytes"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/client"
)

const (
	// connectionBytes estimates an idle connection, with a short incomplete command.
	connectionBytes = 2 << 10
	// maxPartialCommandBytes is the most input that a connection without a workspace keeps.
	maxPartialCommandBytes = 256
	// A workspace has standardBufferBytes for input and as much for output, or
	// minBufferBytes if maxStandardWorkspaces are in use. That only makes batches smaller.
	standardBufferBytes   = 64 << 10
	minBufferBytes        = 2 << 10
	maxStandardWorkspaces = 32
	// workspaceBufferCount estimates a workspace's memory, with its batch and arguments, in buffers.
	workspaceBufferCount = 3
)

// workspace has the buffers that a connection holds, without a reservation, unless it is idle.
type workspace struct {
	input, output []byte
	arguments     [][]byte
	// batch reads in session.
	batch   *client.Batch
	session *client.Session
}

type workspacePool struct {
	standard, minimal sync.Pool
	standardCount     atomic.Int32 // in use
}

func (p *workspacePool) takeWorkspace(isStandardPreferred bool) *workspace {
	pool, bufferBytes := &p.minimal, minBufferBytes
	if isStandardPreferred && p.standardCount.Load() < maxStandardWorkspaces {
		p.standardCount.Add(1)
		pool, bufferBytes = &p.standard, standardBufferBytes
	}
	if w, isPooled := pool.Get().(*workspace); isPooled {
		return w
	}
	return &workspace{input: make([]byte, 0, bufferBytes)}
}

func (p *workspacePool) returnWorkspace(w *workspace) {
	if cap(w.input) == minBufferBytes {
		p.minimal.Put(w)
	} else {
		p.standardCount.Add(-1)
		p.standard.Put(w)
	}
}

// attachWorkspace gives the connection a workspace whose input starts with pending, and returns any previous one to the pool.
func (c *connection) attachWorkspace(isStandardPreferred bool, pending []byte) {
	w := c.gateway.workspaces.takeWorkspace(isStandardPreferred)
	buffer := w.input[:copy(w.input[:len(pending)], pending)]
	c.detachWorkspace()
	if w.session != c.user.session {
		w.session, w.batch = c.user.session, c.user.session.NewBatch()
	}
	c.gateway.memory.memoryBudget.AddGatewayBytes(workspaceBufferCount * cap(w.input))
	c.workspace, c.batch, c.output.buffer, c.output.bufferLimitBytes = w, w.batch, w.output, cap(w.input)
	c.input = input{reservation: c.input.reservation, base: w.input, buffer: buffer, arguments: w.arguments}
	w.output, w.arguments = nil, nil // so that the connection can drop them
}

// detachWorkspace discards the input. The output and the batch must be empty.
func (c *connection) detachWorkspace() {
	w := c.workspace
	if w == nil {
		return
	}
	w.output, w.arguments = c.output.buffer, c.input.arguments[:0]
	c.workspace, c.batch, c.output.buffer, c.input = nil, nil, nil, input{reservation: c.input.reservation}
	c.gateway.memory.memoryBudget.AddGatewayBytes(-workspaceBufferCount * cap(w.input))
	c.gateway.workspaces.returnWorkspace(w)
}

func (c *connection) restoreWorkspace() {
	if c.workspace == nil {
		c.attachWorkspace(true, c.partialCommand)
		c.partialCommand = nil
	}
}

// releaseWorkspace follows input.ensureFreeSpace, when the connection becomes idle.
func (c *connection) releaseWorkspace() {
	if in := &c.input; !in.isSpilled && len(in.buffer) <= maxPartialCommandBytes {
		if len(in.buffer) > 0 {
			c.partialCommand = bytes.Clone(in.buffer)
		}
		c.detachWorkspace()
	}
}

// shrinkWorkspace precedes a long wait. It invalidates the current command's arguments.
func (c *connection) shrinkWorkspace() {
	if pending := c.input.buffer[c.input.start:]; !c.input.isSpilled && len(pending) < minBufferBytes {
		c.attachWorkspace(false, pending)
	}
}
