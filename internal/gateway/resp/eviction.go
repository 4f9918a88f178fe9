package resp

import (
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/model/kv"
)

var errEvicted = kv.Errorf(kv.CodeOverloaded, "the command was not applied, because other Redis connections needed its memory while the client was still sending it")

// evictWaitingConnection frees the memory of a connection that waits for its client. It is safe for concurrent use.
//
// Only unread replies and a blocked command need the connection to close. After that, a
// client resends the earlier writes of its pipeline, and ioredis continues a transaction without MULTI and WATCH.
func (c *connection) evictWaitingConnection() {
	if c.account.writerCount.Load() > 0 || c.socket.hasHangupCallback() {
		c.cancelCommands()
		return
	}
	c.isEvicted.Store(true)
	c.socket.handleEvents(unix.EPOLLIN)
}

// discardIfEvicted precedes each read. It frees the incomplete command and the transaction, which fail once the client completes them.
func (c *connection) discardIfEvicted() {
	if !c.isEvicted.Swap(false) {
		return
	}
	if c.isFinalReplyWithheld() {
		c.output.withheld.shortenFinalReply()
	} else if c.output.withheld.reservation.byteCount > 0 {
		c.output.flushWithheld(requiredProbeCount)
	}
	c.transaction.discardContents(errEvicted)
	if c.input.isSpilled {
		_ = c.startDiscard(errEvicted) // the parser has accepted these bytes
	}
}
