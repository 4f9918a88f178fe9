package server

import (
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// connectionOverheadBytes estimates the memory of a connection besides its buffers.
const connectionOverheadBytes = 1024

// CountRequestBytes returns the memory that counts against budget.Limits.RequestBytes.
// It omits the bodies of commits, which the backend has copied or handed to the transport.
func (s *Server) CountRequestBytes() int {
	return s.requests.totalBytes - s.requests.commitBodyBytes + s.watches.totalBytes + s.watches.stepBytes + s.keyWaitBytes +
		len(s.connections)*connectionOverheadBytes
}

// checkMemory applies the budget that all tables share to a request of c that would retain addedBytes.
// See journal/broker-memory.md.
func (s *Server) checkMemory(c *connection, messageType wire.Type, addedBytes int) error {
	heldBytes, totalBytes, limit := c.pendingBytes, s.CountRequestBytes(), s.options.Memory.GetRequestLimit()
	if messageType == wire.TypeWatch || messageType == wire.TypeWaitKey {
		// Watches and key waits are long-lived, so they leave an eighth of limit to reads and commits, even of their own connection.
		heldBytes, limit = heldBytes+c.watchBytes, limit-limit/8
	}
	if !isWithinShare(heldBytes+addedBytes, totalBytes, limit) {
		return kv.Errorf(kv.CodeOverloaded, "requests, watches and connections take %d of %d bytes, %d of them from this connection",
			totalBytes, limit, heldBytes)
	}
	s.options.Memory.SetRequestBytes(totalBytes + addedBytes)
	return nil
}

// DropReadScratch releases the items of the last lookup and of the last large reply.
func (s *Server) DropReadScratch() { s.readReply.Items, s.sharedItems = nil, sharedItems{} }

// raiseCost charges the request for addedBytes more, or fails it. It reports whether the request goes on.
func (r *request) raiseCost(addedBytes int) bool {
	if !r.proceed(r.connection.server.checkMemory(r.connection, r.messageType, addedBytes)) {
		return false
	}
	r.cost += addedBytes
	r.connection.server.requests.totalBytes += addedBytes
	r.connection.pendingBytes += addedBytes
	return true
}

// retain keeps the request charged until a matching release, because a callback that was given to the backend refers
// to it. Otherwise a client could fill the memory with requests that time out, or whose connection it closes.
func (r *request) retain() { r.referenceCount++ }

func (r *request) release() {
	r.referenceCount--
	if r.referenceCount == 0 {
		requests := &r.connection.server.requests
		requests.totalBytes -= r.cost
		requests.commitBodyBytes -= r.commitBodyBytes
		r.connection.pendingBytes -= r.cost
		if r.owner != nil {
			r.owner.recycle()
		}
	}
}
