package server

import (
	"bytes"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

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

// refuseProbe fails a read without keys while this machine loses packets, which delays too few probes to show in their latency.
func (c *connection) refuseProbe(id uint64, body []byte) (isRefused bool) {
	s := c.server
	if !s.loop.IsLosingPackets() || s.codec.Parse(body, &s.read) != nil || len(s.read.Keys) > 0 {
		return false
	}
	c.send(id, wire.NewError(kv.Errorf(kv.CodeUnavailable, "the server's machine is losing packets")))
	return true
}

// tryLocalRead takes most reads that the head satisfies, without allocating.
func (s *Server) tryLocalRead(c *connection, id uint64, body []byte) (isTaken bool) {
	read := &s.read
	if s.options.ReadPath != ReadPathEntries || s.codec.Parse(body, read) != nil ||
		read.Freshness.Mode != wire.ModeAtLeast || read.Freshness.Version > s.Version() ||
		len(read.Keys) > maxNarrowReadKeys && !s.wideReads.hasOutputSpace() ||
		kv.ValidateKeys(read.Keys) != nil || c.account != nil && c.account.access.CheckReads(read.Keys...) != nil {
		return false
	}
	// A read without keys is a probe, and a large transfer itself makes those frequent.
	if len(read.Keys) > 0 {
		s.background.CountSmallRequest()
	}
	// A restricted user's grants could change before the batch is answered.
	if c.account == nil && len(read.Keys) <= maxNarrowReadKeys && len(body) <= readBatchBytes {
		s.readBatch.add(c, id, read, len(body))
		return true
	}
	if len(s.lookupKeys(read.Keys)) == 0 {
		c.sendItems(id, &s.readReply, read.Keys)
		return true
	}
	// The caller does not copy the keys of a shared frame.
	if c.account != nil || len(body) > event.MaxCopiedFrameBytes {
		return false
	}
	c.startMissedRead(id, read, lookup{s.readReply.Items, s.missingIndexes})
	return true
}

func (c *connection) sendItems(id uint64, reply *wire.ReadReply, keys [][]byte) {
	c.announceNewHead()
	c.send(id, reply)
	c.recordKeys(keys...)
}

// lookupKeys fills s.readReply at the head, and returns the indexes of the keys that are not held.
func (s *Server) lookupKeys(keys [][]byte) []int {
	reply := &s.readReply
	reply.Version, reply.Items = s.Version(), slices.Grow(reply.Items[:0], len(keys))[:len(keys)]
	s.missingIndexes = s.backend.LookupKeys(keys, reply.Items, s.missingIndexes[:0])
	return s.missingIndexes
}

func (s *Server) serveRead(r *request, message *wire.Read) {
	if r.proceed(kv.ValidateKeys(message.Keys)) {
		s.readKeys(r, message.Freshness, message.Keys, func(reply *wire.ReadReply) { r.replyWithItems(reply, message.Keys...) })
	}
}

func (r *request) replyWithItems(reply *wire.ReadReply, keys ...[]byte) {
	r.reply(reply)
	r.connection.recordKeys(keys...)
}

// readKeys passes the keys' items in one fresh enough snapshot to done, or fails the request.
func (s *Server) readKeys(r *request, freshness wire.Freshness, keys [][]byte, done func(*wire.ReadReply)) {
	if freshness.Mode == wire.ModeExact || s.options.ReadPath == ReadPathTree {
		s.openSnapshot(r, freshness, func(snapshot Snapshot, retry func(error)) {
			s.wideReads.admitWalk(r, len(keys), func() { s.walkKeys(r, keys, done)(snapshot, retry) })
		})
		return
	}
	if s.options.ReadPath == ReadPathAudit {
		done = s.auditReply(r, keys, done)
	}
	read := new(entryRead)
	read.init(s, r, keys, done)
	s.resolveFreshness(r, freshness, read.step)
}

// auditReply returns a callback that compares a reply with the tree before it passes it to done.
func (s *Server) auditReply(r *request, keys [][]byte, done func(*wire.ReadReply)) func(*wire.ReadReply) {
	return func(reply *wire.ReadReply) {
		if reply.Version != s.Version() {
			// The reply came straight from a parent that walked an older root.
			done(reply)
			return
		}
		answer := &wire.ReadReply{Version: reply.Version, Items: slices.Clone(reply.Items)}
		for index := range answer.Items {
			answer.Items[index].Data = bytes.Clone(answer.Items[index].Data)
		}
		s.walkKeys(r, keys, func(expected *wire.ReadReply) {
			for index, item := range expected.Items {
				if actual := answer.Items[index]; actual.Version != item.Version || !bytes.Equal(actual.Data, item.Data) {
					panic(fmt.Sprintf("audit: at version %d, the entry cache has key %q from version %d and the tree from version %d",
						answer.Version, keys[index], actual.Version, item.Version))
				}
			}
			done(answer)
		})(s.head, func(error) { done(answer) })
	}
}
