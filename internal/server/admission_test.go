package server

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// admissionHost is a member that admits one merged commit at a time.
type admissionHost struct {
	*barrierHost
	// keys and callbacks describe the commits that the backend has received.
	keys      []string
	callbacks []func(*wire.CommitReply, error)
}

func (h *admissionHost) Post(task func()) { h.Defer(task) }

func (h *admissionHost) Commit(message *wire.Commit, done func(*wire.CommitReply, error)) func() {
	h.keys, h.callbacks = append(h.keys, DescribeMergedCommit(message.Body).HighestKey), append(h.callbacks, done)
	return nil
}

// submitKey reuses one buffer for all bodies, as a connection does.
func (h *admissionHost) submitKey(key string, replies map[string]wire.Message) *Request {
	part := h.codec.Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: key}}}})
	h.frame = h.codec.Append(h.frame[:0], &wire.CommitBody{Txn: wire.NewMergedTxn("start", append([]byte{byte(len(part))}, part...))})
	message := &wire.Commit{Timeout: time.Second, Body: h.frame}
	r := h.server.requests.add(h.server.fences.origin, h.server.fences.origin.share, 0, message, len(message.Body))
	r.receiveReply = func(reply wire.Message) { replies[key] = reply }
	h.server.commits.submitCommit(r, message)
	return r
}

func TestMemberAdmitsMergedCommitsByKeyAndDropsAbandonedOnes(t *testing.T) {
	h, replies := &admissionHost{barrierHost: newBarrierHost(func() time.Duration { return 1 })}, map[string]wire.Message{}
	h.server = New(h, struct{ Backend }{h}, Options{MinAdmittedBytes: 1})
	h.server.SetStore(1, Snapshot{}, 1)
	h.submitKey("4", replies)
	h.submitKey("3", replies)
	h.submitKey("2", replies)
	h.submitKey("1", replies).Fail(ErrWithdrawn)
	shared := &wire.CommitReply{Results: wire.MergedResult{Round: 7}.Pack()}
	for index := 0; index < len(h.callbacks); index++ { //nolint:intrange // a callback admits the next commit
		if index == 0 {
			h.callbacks[index](nil, kv.ErrUnavailable)
		} else {
			h.callbacks[index](shared, nil)
		}
		for ; len(h.tasks) > 0; h.tasks = h.tasks[1:] {
			h.tasks[0]()
		}
	}
	if expected := []string{"4", "2", "3"}; !slices.Equal(h.keys, expected) {
		t.Fatalf("the backend got the keys %q, expected %q", h.keys, expected)
	}
	if result, _ := wire.UnpackMergedResult(replies["3"].(*wire.CommitReply).Results); result.Round != 7 || result.WaitedBytes != 2*len(h.frame) {
		t.Errorf("the last commit has result %+v, expected Round 7 and WaitedBytes %d", result, 2*len(h.frame))
	}
	if result, _ := wire.UnpackMergedResult(shared.Results); result.WaitedBytes != 0 {
		t.Errorf("the backend's reply was changed to %+v", result)
	}
	if pendingBytes, isFull := h.server.memory.pendingBytes, h.server.commits.admissions.IsFull(); pendingBytes != 0 || isFull {
		t.Errorf("%d bytes are pending and IsFull = %t after the last reply, expected 0 and false", pendingBytes, isFull)
	}
}

func TestMergedCommitIsDescribedByItsHighestKey(t *testing.T) {
	var codec wire.Codec
	var parts []byte
	for _, key := range []string{"a/9", "a/10", "a/8"} {
		part := codec.Append(nil, &wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: key}}}})
		parts = append(append(parts, byte(len(part))), part...)
	}
	for trailer, description := range map[string]string{"": "complete parts", "\x00": "an empty part", "\x7f": "a truncated part"} {
		body := codec.Append(nil, &wire.CommitBody{User: 7, Txn: wire.NewMergedTxn("start", append(slices.Clip(parts), trailer...))})
		described := DescribeMergedCommit(body)
		if clear(body); described.HighestKey != "a/10" || string(described.Barrier) != "start" || described.User != 7 {
			t.Errorf("a commit with %s is described as %+v, expected user 7, barrier start and key a/10", description, described)
		}
	}
}
