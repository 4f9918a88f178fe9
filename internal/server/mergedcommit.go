package server

import (
	"encoding/binary"
	"slices"

	"holloway.example/rootcast/internal/model/wire"
)

// mergedCommit is the server's own request that carries the writes of fences. Like an ordinary commit, a part
// whose request has finished never leaves this server. Once all have finished, the commit is withdrawn upstream.
type mergedCommit struct {
	table   *fenceTable
	key     fenceKey
	id      wire.CommitID
	parts   []fence
	request *Request
}

func isFenceOpen(part fence) bool { return !part.request.isFinished }

func (f fence) release() {
	f.request.withdraw = nil
	f.request.Release()
}

// dropFinishedFences releases those of parts whose requests have finished, and returns the others with their bodies. It overwrites both arguments.
func dropFinishedFences(parts []fence, bodies []byte) ([]fence, []byte) {
	if !slices.ContainsFunc(parts, func(part fence) bool { return !isFenceOpen(part) }) {
		return parts, bodies
	}
	openParts, openBodies := parts[:0], bodies[:0]
	for _, part := range parts {
		size, sizeBytes := binary.Uvarint(bodies)
		encoded := bodies[:sizeBytes+int(size)]
		if bodies = bodies[len(encoded):]; isFenceOpen(part) {
			openParts, openBodies = append(openParts, part), append(openBodies, encoded...)
		} else {
			part.release()
		}
	}
	clear(parts[len(openParts):])
	return openParts, openBodies
}

// appendBody appends the encoded commit. bodies are those of m.parts.
func (m *mergedCommit) appendBody(buffer, bodies []byte) []byte {
	body := wire.CommitBody{ID: m.id, RecentIndex: m.table.requests.head.logIndex, Txn: wire.NewMergedTxn(m.key.name, bodies), User: m.key.user}
	body.ID.MarkJobSize(len(bodies) / len(m.parts) * int(m.parts[0].size))
	return m.table.codec.Append(buffer, &body)
}

// submit passes the wire.CommitReply or the wire.Error to done, possibly before it returns. parts is not empty, and bodies are theirs.
func (m *mergedCommit) submit(bodies []byte, done func(wire.Message)) {
	t, withdraw := m.table, m.withdrawIfAbandoned
	for _, part := range m.parts {
		part.request.withdraw = withdraw
	}
	// A queue copies the body, as it does that of a child's commit.
	t.mergedBody = m.appendBody(t.mergedBody[:0], bodies)
	message := &wire.Commit{Timeout: wire.MaxFenceTimeout, Body: t.mergedBody}
	m.request = t.requests.add(t.origin, t.origin.share, m.id.Sequence, message, 0) // The parts are charged for the body.
	m.request.receiveReply = done
	if t.commits.broker == nil {
		m.markSent()
		t.commits.submitCommit(m.request, message)
	} else {
		t.commits.broker.PaceCommit(m.request, message, m.forward)
	}
}

// forward follows the wait for the broker's window.
func (m *mergedCommit) forward(r *Request, message *wire.Commit) {
	partCount, bodies := len(m.parts), wire.PeekParts(message.Body)
	if m.parts, bodies = dropFinishedFences(m.parts, bodies); len(m.parts) == 0 {
		r.Fail(ErrWithdrawn)
		return
	}
	if len(m.parts) < partCount {
		message.Body = m.appendBody(nil, bodies)
	}
	m.markSent()
	m.table.commits.forward(r, message)
}

func (m *mergedCommit) markSent() {
	for _, part := range m.parts {
		part.request.enterStage(stageBackend)
	}
}

func (m *mergedCommit) withdrawIfAbandoned() {
	if !slices.ContainsFunc(m.parts, isFenceOpen) {
		m.request.Fail(ErrWithdrawn)
	}
}
