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

// dropFinishedFences releases those of parts whose requests have finished, and returns the others.
func dropFinishedFences(parts []fence) []fence {
	return slices.DeleteFunc(parts, func(part fence) bool {
		if !isFenceOpen(part) {
			part.release()
		}
		return !isFenceOpen(part)
	})
}

func (m *mergedCommit) encodeBody() []byte {
	t := m.table
	t.joinedParts = t.joinedParts[:0]
	for _, part := range m.parts {
		t.joinedParts = append(binary.AppendUvarint(t.joinedParts, uint64(len(part.body))), part.body...)
	}
	body := wire.CommitBody{ID: m.id, RecentIndex: t.requests.head.logIndex, Txn: wire.NewMergedTxn(m.key.name, t.joinedParts), User: m.key.user}
	body.ID.MarkJobSize(len(t.joinedParts) / len(m.parts) * int(m.parts[0].size))
	return t.codec.Append(make([]byte, 0, len(t.joinedParts)+len(m.key.name)+64), &body)
}

// submit passes the wire.CommitReply or the wire.Error to done, possibly before it returns. parts is not empty.
func (m *mergedCommit) submit(done func(wire.Message)) {
	t, withdraw := m.table, m.withdrawIfAbandoned
	for _, part := range m.parts {
		part.request.withdraw = withdraw
	}
	message := &wire.Commit{Timeout: wire.MaxFenceTimeout, Body: m.encodeBody()}
	m.request = t.requests.add(t.origin, m.id.Sequence, message, 0) // The parts are charged for the body.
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
	partCount := len(m.parts)
	if m.parts = dropFinishedFences(m.parts); len(m.parts) == 0 {
		r.Fail(ErrWithdrawn)
		return
	}
	if len(m.parts) < partCount {
		message.Body = m.encodeBody()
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
