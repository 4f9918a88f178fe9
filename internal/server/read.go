package server

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// An admittedRead is reused only within these bounds.
const maxFreeReadKeyCount, maxFreeReadKeyBytes = 24, 1 << 10

// ReadPath selects how a broker answers point reads. It implements pflag.Value.
type ReadPath string

// The read paths. See journal/read-path.md.
const (
	// ReadPathEntries looks keys up in the entry cache, which survives new roots.
	ReadPathEntries ReadPath = "entries"
	// ReadPathTree walks the hash tree. It verifies every answer against the root
	// hash, and is off because each new root makes it fetch the top of every path
	// again. Select it where reads are few and a parent's memory is not trusted.
	ReadPathTree ReadPath = "tree"
	// ReadPathAudit answers like ReadPathEntries, repeats each read like ReadPathTree,
	// and stops the broker if they differ. It is off because it costs as much as
	// both. Select it in tests, or to investigate a suspected stale read.
	ReadPathAudit ReadPath = "audit"
)

func (p *ReadPath) String() string { return string(*p) }

// Type names the flag's argument.
func (*ReadPath) Type() string { return "path" }

// Set parses a flag.
func (p *ReadPath) Set(text string) error {
	if !slices.Contains([]ReadPath{ReadPathEntries, ReadPathTree, ReadPathAudit}, ReadPath(text)) {
		return fmt.Errorf("read path %q is not one of %s, %s and %s", text, ReadPathEntries, ReadPathTree, ReadPathAudit)
	}
	*p = ReadPath(text)
	return nil
}

// Lookup is reusable space for the results of KeySource.LookupKeys.
type Lookup struct {
	Reply   wire.ReadReply
	missing []int
}

// FillReply sets l.Reply to the keys' items at head, and returns the indexes of the keys that source does not hold.
func (l *Lookup) FillReply(source KeySource, head *Head, keys [][]byte) (missing []int) {
	l.Reply.Version, l.Reply.Items = head.Version(), slices.Grow(l.Reply.Items[:0], len(keys))[:len(keys)]
	l.missing = source.LookupKeys(keys, l.Reply.Items, l.missing[:0])
	return l.missing
}

// pointReader serves wire.Read. A read takes these steps in order, and most end in the second:
//
//  1. handleRead decodes it. One that is not ready skips step 2.
//  2. answerReads looks its keys up at the head, with those of its batch, and answers it unless one is missing.
//  3. admitRead makes it a Request, which has a deadline and a cost.
//  4. readKeys resolves its freshness, and gets its items from BrokerBackend.ReadKeys, a member's head or a tree walk.
//
// A hit allocates nothing, and neither does a miss of a user with full access.
type pointReader struct {
	loop       event.Loop
	head       *Head
	path       ReadPath
	source     KeySource
	broker     BrokerBackend // nil on a member, whose source holds every key
	requests   *requestTable
	access     *authorizer
	confirmer  *confirmer
	waiters    *WaiterTable
	wideReads  *WideReadQueue
	trees      *treeReader
	background *event.BackgroundQueue

	batch     readBatch
	freeReads FreeList[admittedRead]
	// The remaining fields are scratch space.
	codec    wire.Codec
	received [1]receivedRead
	lookup   *Lookup
}

// receivedRead is a read that is not admitted.
type receivedRead struct {
	connection *connection
	id         uint64
	message    wire.Read
	// sharedBytes is the size of the frame if the keys stay valid because the transport does not reuse it, and otherwise zero.
	sharedBytes  int
	missingCount int
}

// admittedRead holds all the memory of a read's Request.
type admittedRead struct {
	request   Request
	freshness wire.Freshness
	keys      [][]byte
	keyBytes  []byte
	// The callbacks are allocated once.
	start, recycle func()
	sendReply      func(*wire.ReadReply)
}

func (p *pointReader) handleRead(c *connection, id uint64, body []byte) error {
	read := &p.received[0]
	if err := p.codec.Parse(body, &read.message); err != nil {
		return err
	}
	read.connection, read.id, read.sharedBytes, read.missingCount = c, id, 0, 0
	if len(body) > event.MaxCopiedFrameBytes {
		read.sharedBytes = len(body)
	}
	keys := read.message.Keys
	if c.isStandby && len(keys) == 0 {
		if err := p.checkProbe(read.message.Timeout); err != nil {
			c.send(id, wire.NewError(err))
			return nil
		}
	}
	if !p.isReady(c, &read.message) {
		p.admitRead(read, nil, nil)
		return nil
	}
	// Probes do not count, because a large transfer itself makes them frequent.
	if len(keys) > 0 {
		p.background.CountSmallRequest()
	} else if p.answerWithFallbackVersion(read) {
		return nil
	}
	// A restricted user's grants could change before the batch is answered.
	if c.account == nil && len(keys) <= MaxNarrowReadKeys && len(body) <= readBatchBytes {
		p.batch.add(read, len(body))
	} else {
		p.answerReads(p.received[:], keys)
	}
	return nil
}

// checkProbe returns the error for a read without keys on a standby link, or nil. The latency of such a probe shows
// neither packet loss, which delays too few, nor a relay's link to its parent. The prober distinguishes the two by the code.
func (p *pointReader) checkProbe(timeout time.Duration) error {
	if p.loop.IsLosingPackets() {
		return kv.Errorf(kv.CodeUnavailable, "the server's machine is losing packets")
	}
	if p.broker != nil && p.broker.IsParentLinkSlowerThan(timeout) {
		return kv.Errorf(kv.CodeNotFresh, "the relay's link to its parent has a latency of at least %v", timeout)
	}
	return nil
}

// answerWithFallbackVersion reports whether it has answered a ready read without keys. A client pins the
// version of that reply, so it must be one that can be fetched, and must not precede the user's grants.
func (p *pointReader) answerWithFallbackVersion(read *receivedRead) bool {
	c, minVersion := read.connection, read.message.Freshness.Version
	if c.account != nil {
		minVersion = max(minVersion, p.head.Policy.Version)
	}
	fallback, exists := p.trees.openFallback(c, minVersion)
	if exists {
		p.requests.announcer.announceNewHead(c)
		c.send(read.id, &wire.ReadReply{Version: fallback.Root.Version})
	}
	return exists
}

// isReady reports whether a lookup at the head may answer message now.
func (p *pointReader) isReady(c *connection, message *wire.Read) bool {
	return p.path == ReadPathEntries && message.Freshness.Mode == wire.ModeAtLeast && message.Freshness.Version <= p.head.Version() &&
		(len(message.Keys) <= MaxNarrowReadKeys || p.wideReads.hasOutputSpaceFor(c)) &&
		kv.ValidateKeys(message.Keys) == nil && (c.account == nil || c.account.access.CheckReads(message.Keys...) == nil)
}

// answerReads takes ready reads, and the concatenation of their keys.
func (p *pointReader) answerReads(reads []receivedRead, keys [][]byte) {
	if p.head.Store == 0 {
		return // There is no snapshot, and SetStore has closed the connections.
	}
	missing := p.lookup.FillReply(p.source, p.head, keys)
	reply, items := &p.lookup.Reply, p.lookup.Reply.Items
	// The hits come first, because a miss can start another lookup, which invalidates the items' Data.
	remaining, start := missing, 0
	for index := range reads {
		read := &reads[index]
		c, end := read.connection, start+len(read.message.Keys)
		for ; len(remaining) > 0 && remaining[0] < end; remaining = remaining[1:] {
			remaining[0] -= start // It is now an index in the read's own keys.
			read.missingCount++
		}
		if read.missingCount == 0 && !c.isClosed {
			reply.Items = items[start:end]
			p.requests.announcer.announceNewHead(c)
			c.send(read.id, reply)
			c.recordKeys(p.head.Store, read.message.Keys)
		}
		start = end
	}
	reply.Items, start = items, 0
	for index := 0; len(missing) > 0; index++ {
		read := &reads[index]
		if read.missingCount > 0 && !read.connection.isClosed {
			p.admitRead(read, items[start:], missing[:read.missingCount])
		}
		missing, start = missing[read.missingCount:], start+len(read.message.Keys)
	}
	clear(items)
}

// admitRead copies received. items and missing are the result of its lookup, or nil if it was not ready.
func (p *pointReader) admitRead(received *receivedRead, items []kv.Item, missing []int) {
	c, message, keyBytes := received.connection, &received.message, 0
	for _, key := range message.Keys {
		keyBytes += len(key)
	}
	if err := p.requests.memory.checkCapacity(c.share, wire.TypeRead, max(keyBytes, received.sharedBytes)); err != nil {
		c.send(received.id, wire.NewError(err))
		return
	}
	read := p.freeReads.Take(p.allocateRead)
	read.request, read.freshness, read.keys = Request{holder: c.share, recycle: read.recycle}, message.Freshness, slices.Grow(read.keys[:0], len(message.Keys))
	r := &read.request
	if received.sharedBytes > 0 {
		read.keys, r.recycle = append(read.keys, message.Keys...), nil
	} else {
		read.keys, read.keyBytes = appendKeyCopies(read.keys, slices.Grow(read.keyBytes[:0], keyBytes), message.Keys)
	}
	p.requests.insert(r, c, received.id, message, received.sharedBytes+cap(read.keyBytes)+cap(read.keys)*keyOverheadBytes)
	switch _, hasFallback := p.trees.openFallback(c, read.freshness.Version); {
	case c.account != nil:
		p.access.authorizeRead(r, &read.freshness, read.start, read.keys...)
	case len(missing) == 0, hasFallback:
		read.start()
	default: // This is what read.start would reach, without a second lookup.
		r.minVersion = read.freshness.Version
		p.broker.ReadKeys(r, read.keys, items, missing, read.sendReply)
	}
}

func (p *pointReader) allocateRead() *admittedRead {
	read := new(admittedRead)
	r := &read.request
	read.start = func() {
		if r.proceed(kv.ValidateKeys(read.keys)) {
			p.readKeys(r, read.freshness, read.keys, read.sendReply)
		}
	}
	read.sendReply = func(reply *wire.ReadReply) { r.replyWithItems(reply, read.keys...) }
	read.recycle = func() {
		if cap(read.keys) <= maxFreeReadKeyCount && cap(read.keyBytes) <= maxFreeReadKeyBytes {
			p.freeReads.Put(read)
		}
	}
	return read
}

func (r *Request) replyWithItems(reply *wire.ReadReply, keys ...[]byte) {
	r.reply(reply)
	r.connection.recordKeys(r.table.head.Store, keys)
}

// readKeys passes the keys' items in one fresh enough snapshot to done, or fails the request.
func (p *pointReader) readKeys(r *Request, freshness wire.Freshness, keys [][]byte, done func(*wire.ReadReply)) {
	if freshness.Mode == wire.ModeExact || p.path == ReadPathTree {
		p.readKeysFromTree(r, freshness, keys, done)
		return
	}
	p.confirmer.resolveFreshness(r, freshness, func() {
		switch _, hasFallback := p.trees.openFallback(r.connection, r.minVersion); {
		case hasFallback && len(new(Lookup).FillReply(p.source, p.head, keys)) > 0: // answerReads may be using p.lookup.
			p.readKeysFromTree(r, wire.Freshness{Version: r.minVersion}, keys, done)
		case p.broker == nil:
			p.waiters.WaitForVersion(r, r.minVersion, func() { p.readHeldKeys(r, keys, done) })
		case p.path == ReadPathAudit:
			p.broker.ReadKeys(r, keys, nil, nil, p.auditReply(r, keys, done))
		default:
			p.broker.ReadKeys(r, keys, nil, nil, done)
		}
	})
}

func (p *pointReader) readKeysFromTree(r *Request, freshness wire.Freshness, keys [][]byte, done func(*wire.ReadReply)) {
	p.trees.openSnapshot(r, freshness, func(snapshot Snapshot, retry func(error)) {
		p.wideReads.admitWalk(r, len(keys), func() { p.trees.walkKeys(r, keys, done)(snapshot, retry) })
	})
}

// readHeldKeys is the last step of a member's read, which the head satisfies.
func (p *pointReader) readHeldKeys(r *Request, keys [][]byte, done func(*wire.ReadReply)) {
	if len(keys) > MaxNarrowReadKeys && !p.wideReads.HasOutputSpace(r) {
		p.wideReads.Add(r, len(keys), func() { p.readHeldKeys(r, keys, done) })
		return
	}
	p.lookup.FillReply(p.source, p.head, keys)
	done(&p.lookup.Reply)
}

// auditReply returns a callback that compares a reply with the tree before it passes it to done.
func (p *pointReader) auditReply(r *Request, keys [][]byte, done func(*wire.ReadReply)) func(*wire.ReadReply) {
	return func(reply *wire.ReadReply) {
		if reply.Version != p.head.Version() {
			// The reply came straight from a parent that walked an older root.
			done(reply)
			return
		}
		answer := &wire.ReadReply{Version: reply.Version, Items: slices.Clone(reply.Items)}
		for index := range answer.Items {
			answer.Items[index].Data = bytes.Clone(answer.Items[index].Data)
		}
		p.trees.walkKeys(r, keys, func(expected *wire.ReadReply) {
			for index, item := range expected.Items {
				if actual := answer.Items[index]; actual.Version != item.Version || !bytes.Equal(actual.Data, item.Data) {
					panic(fmt.Sprintf("audit: at version %d, the entry cache has key %q from version %d and the tree from version %d",
						answer.Version, keys[index], actual.Version, item.Version))
				}
			}
			done(answer)
		})(p.head.Snapshot, func(error) { done(answer) })
	}
}

// verifyManifest calls resume if the hash in message is that of its key's value, at the
// head or else at the message's version. A broker's node cache would serve any hash.
func (p *pointReader) verifyManifest(r *Request, message *wire.ReadValue, mode wire.Mode, resume func()) {
	if !r.proceed(kv.ValidateKey(message.Key)) {
		return
	}
	freshness := wire.Freshness{Mode: mode, Version: message.Version, IsTransient: mode == wire.ModeExact}
	p.readKeys(r, freshness, [][]byte{message.Key}, func(reply *wire.ReadReply) {
		switch item := reply.Items[0]; {
		case r.isFinished:
		case item.IsChunked() && slices.Equal(item.Data, message.Manifest[:]):
			resume()
		case reply.Version != message.Version:
			p.verifyManifest(r, message, wire.ModeExact, resume)
		default:
			r.Fail(kv.Errorf(kv.CodePermissionDenied, "node %x is not the value of key %.128q at version %d", message.Manifest, message.Key, message.Version))
		}
	})
}

// ReadCached answers a read of this process without a connection, if the head is at least as new as
// minimum and every key is cached. It answers only what user may read. The caller has validated keys.
// The items are valid until the server's next call.
func (s *Server) ReadCached(user uint32, minimum kv.Token, keys [][]byte) (snapshot kv.Token, items []kv.Item, isAnswered bool) {
	if s.reads.path != ReadPathEntries || s.Store() == 0 || minimum.Store != s.Store() ||
		minimum.Version > s.Version() || s.access.isRestricted(user) && s.Head.Policy.GetAccess(user).CheckReads(keys...) != nil ||
		len(s.reads.lookup.FillReply(s.reads.source, s.Head, keys)) > 0 {
		return kv.Token{}, nil, false
	}
	s.counters.Reads++
	if len(s.sender.meters) > 0 {
		s.sender.meters.countCachedRead(user, keys, s.reads.lookup.Reply.Items)
	}
	return kv.Token{Store: s.Store(), Version: s.Version()}, s.reads.lookup.Reply.Items, true
}
