package server

import (
	"testing"
	"time"
)

// A member's frontend applies its updates before it passes a frame on, and one that ends the store closes the connection.
func TestFrameOfClosedConnectionIsDropped(t *testing.T) {
	h := newTestHost(func() time.Duration { return 1 }, Options{})
	child, _ := h.connectPeer(childPeer).(*connectionHandler)
	child.server.SetStore(0, Snapshot{}, 0)
	if !child.connection.isClosed {
		t.Fatal("the end of the store left the child's connection open")
	}
	h.deliverFrame(child, readFrame)
	if count := len(child.connection.requests); count != 0 {
		t.Errorf("the closed connection has %d requests, expected none", count)
	}
}
