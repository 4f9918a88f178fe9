package server

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// maxKeyWaitTimeout bounds how long the backend waits for a key after its requests have finished.
const maxKeyWaitTimeout = 30 * time.Second

// keyWaitTable serves WaitKey requests. Invariant: byKey holds the keys that have an open call of waitForKey.
type keyWaitTable struct {
	loop       event.Loop
	head       *Head
	memory     *memoryLedger
	reads      *pointReader
	waitForKey func(*wire.WaitKey, func(*wire.ReadReply, error))
	byKey      map[string]*keyWait
}

// keyWait is the requests that share one call to the backend. Those for one absent
// key do, so a write wakes only those that wait for its key, at every hop.
type keyWait struct {
	requests []*Request
}

func (t *keyWaitTable) serveWaitKey(r *Request, message *wire.WaitKey) {
	if r.proceed(kv.ValidateKey(message.Key)) {
		t.readAwaitedKey(r, message.Freshness, message.Key)
	}
}

func (t *keyWaitTable) readAwaitedKey(r *Request, freshness wire.Freshness, key []byte) {
	t.reads.readKeys(r, freshness, [][]byte{key}, func(reply *wire.ReadReply) {
		switch {
		case reply.Items[0].Exists():
			r.replyWithItems(reply, key)
		case freshness.Mode == wire.ModeExact:
			r.proceed(kv.Errorf(kv.CodeInvalidArgument, "key %.128q is absent at exactly version %d, so the wait cannot end", key, freshness.Version))
		case !r.isFinished:
			t.joinKeyWait(r, key)
		}
	})
}

func (t *keyWaitTable) joinKeyWait(r *Request, key []byte) {
	r.enterStage(stageWrite)
	if wait := t.byKey[string(key)]; wait != nil {
		wait.add(r)
		return
	}
	opener, cost := r.holder, requestOverheadBytes+len(key)
	wait := &keyWait{}
	wait.add(r)
	t.byKey[string(key)] = wait
	t.memory.chargeCall(opener, cost)
	timeout := min(r.deadline-t.loop.Now(), maxKeyWaitTimeout)
	message := &wire.WaitKey{Timeout: timeout, Freshness: wire.Freshness{Version: t.head.Version()}, Key: key, User: opener.user}
	t.waitForKey(message, func(reply *wire.ReadReply, err error) {
		delete(t.byKey, string(key))
		t.memory.chargeCall(opener, -cost)
		for len(wait.requests) > 0 {
			waiting := wait.requests[0]
			wait.remove(waiting)
			switch {
			case err == nil && reply.Version >= waiting.minVersion:
				waiting.replyWithItems(reply, key)
			case err == nil || kv.CodeOf(err) == kv.CodeNotFresh || waiting.isRefusedForAnother(opener, err):
				t.readAwaitedKey(waiting, wire.Freshness{Version: waiting.minVersion}, key)
			default:
				waiting.Fail(err)
			}
		}
	})
}

func (w *keyWait) add(r *Request) {
	r.queue, r.keyWaitIndex = w, len(w.requests)
	w.requests = append(w.requests, r)
}

func (w *keyWait) remove(r *Request) {
	var moved *Request
	w.requests, moved = swapRemove(w.requests, r.keyWaitIndex)
	moved.keyWaitIndex, r.queue = r.keyWaitIndex, nil
}
