package server

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// receiptDelay keeps receipts behind the start of their job, and lets a later round of the barrier replace them.
	receiptDelay = time.Second
	// maxReceiptBytes keeps a commit of receipts small. Receipts beyond maxOpenReceiptCommits are dropped.
	maxReceiptBytes       = wire.MaxSmallCommitBytes / 2
	maxOpenReceiptCommits = 16
	// receiptRoundBytes bounds the encoding of a round's receipts apart from its name and ranks.
	receiptRoundBytes = 32
)

// receiptBatch merges the wire.GatherReceipt messages of a server's clients.
type receiptBatch struct {
	byName               map[string]*wire.GatherCommand
	byteCount, openCount int
	timer                event.Timer
}

// handleGatherReceipt ignores a receipt that its user may not send. Like an arrival, a receipt carries no user into the log.
func (t *fenceTable) handleGatherReceipt(c *connection, body []byte) error {
	var receipt wire.GatherReceipt
	if err := t.codec.Parse(body, &receipt); err != nil {
		return err
	}
	if len(receipt.Name) > kv.MaxKeyBytes || c.account != nil && c.account.access.CheckWrite(receipt.Name) != nil {
		return nil
	}
	batch := &t.receipts
	if batch.byName == nil {
		batch.byName = map[string]*wire.GatherCommand{}
		batch.timer.Reset(receiptDelay)
	}
	command := batch.byName[receipt.Name]
	if command == nil {
		command = new(wire.GatherCommand)
		batch.byName[receipt.Name], batch.byteCount = command, batch.byteCount+receiptRoundBytes+len(receipt.Name)
	}
	if receipt.Version > command.Version {
		batch.byteCount -= binary.MaxVarintLen32 * len(command.Ranks)
		command.Version, command.Ranks = receipt.Version, command.Ranks[:0]
	}
	if receipt.Version == command.Version {
		command.Ranks, batch.byteCount = append(command.Ranks, receipt.Rank), batch.byteCount+binary.MaxVarintLen32
	}
	if batch.byteCount > maxReceiptBytes {
		t.sendReceipts()
	}
	return nil
}

func (t *fenceTable) sendReceipts() {
	batch := &t.receipts
	var operations []kv.Operation
	for _, name := range slices.Sorted(maps.Keys(batch.byName)) {
		operations = append(operations, wire.NewGatherOperation(name, batch.byName[name]))
	}
	batch.byName, batch.byteCount = nil, 0
	if len(operations) > 0 && batch.openCount < maxOpenReceiptCommits {
		batch.openCount++
		t.submitGatherCommit(0, wire.MaxFenceTimeout, operations, func(wire.Message) { batch.openCount-- })
	}
}

// submitGatherCommit passes the wire.CommitReply or the wire.Error to done.
func (t *fenceTable) submitGatherCommit(user uint32, timeout time.Duration, operations []kv.Operation, done func(wire.Message)) {
	t.lastSequence++
	body := wire.CommitBody{ID: wire.NewGroupID(t.mergerID, t.lastSequence), RecentIndex: t.requests.head.logIndex, Txn: kv.Txn{Operations: operations}, User: user}
	message := &wire.Commit{Timeout: timeout, Body: t.codec.Append(nil, &body)}
	r := t.requests.add(t.origin, t.origin.share, t.lastSequence, message, len(message.Body))
	r.receiveReply = done
	t.commits.submitCommit(r, message)
}

func (t *fenceTable) serveGatherRecall(r *Request, message *wire.GatherRecall) {
	if !r.proceed(kv.ValidateBarrier(message.Name, 0, 1)) {
		return
	}
	// A zero ExpiredVersion would make the command a receipt.
	command := &wire.GatherCommand{Version: message.Version, ExpiredVersion: cmp.Or(message.ExpiredVersion, 1)}
	r.retain()
	t.submitGatherCommit(r.GetRestrictedUser(), message.Timeout, []kv.Operation{wire.NewGatherOperation(message.Name, command)}, func(result wire.Message) {
		r.reply(convertRecallResult(result))
		r.Release()
	})
}

// convertRecallResult makes an unknown outcome retryable, since a recall is idempotent.
func convertRecallResult(result wire.Message) wire.Message {
	var cause kv.Error
	switch result := result.(type) {
	case *wire.Error:
		cause = result.Cause
	case *wire.CommitReply:
		if result.Result == kv.CodeOK || result.Result == kv.CodeInvalidArgument { // Feature level 7 refuses every recall.
			return wire.UnpackGatherRecallReply(result.Results)
		}
		cause = kv.Error{Code: result.Result, Message: result.Message}
	}
	if cause.Code == kv.CodeOutcomeUnknown {
		cause.Code = kv.CodeUnavailable
	}
	return &wire.Error{Cause: cause}
}
