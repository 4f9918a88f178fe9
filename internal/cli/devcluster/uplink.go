package devcluster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Uplink is the first-in, first-out queue that all output of one node shares. It is safe for concurrent use.
type Uplink struct {
	sentBytes atomic.Int64
	// limit is nil unless the uplink is slowed.
	limit atomic.Pointer[uplinkLimit]
}

type uplinkLimit struct {
	delay          time.Duration
	bytesPerSecond float64
	removed        chan struct{}

	mutex sync.Mutex
	// idleTime is when the last queued byte will have been sent.
	idleTime time.Time
}

// departure is when data leaves an uplink. The zero value is at once.
type departure struct {
	time         time.Time
	limitRemoved <-chan struct{}
}

// GetUplink returns the uplink of the node called name.
func (n *Network) GetUplink(name string) *Uplink {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.uplinks[name] == nil {
		n.uplinks[name] = &Uplink{}
	}
	return n.uplinks[name]
}

// RouteLinks gives each node a proxy to each other member and relay. No node may have started.
func (n *Network) RouteLinks(cluster *Cluster) error {
	nodes := cluster.Nodes()
	for _, listener := range nodes {
		for _, dialer := range nodes {
			if listener.Address == "" || dialer == listener || dialer.Depth <= listener.Depth && listener.Depth > 0 {
				continue
			}
			address, err := n.AddProxy(dialer.Name, listener.Name, listener.Address)
			if err != nil {
				return err
			}
			dialer.Argv = append(dialer.Argv, "--peer-address", listener.Name+"="+address)
		}
	}
	return nil
}

// CountSentBytes returns the bytes that the node has sent to other nodes.
func (u *Uplink) CountSentBytes() int64 { return u.sentBytes.Load() }

// SetLimit caps the output at bytesPerSecond, unless that is 0, and then delays it.
// It allows one limit at a time. remove releases the queued data at once.
func (u *Uplink) SetLimit(delay time.Duration, bytesPerSecond float64) (remove func()) {
	limit := &uplinkLimit{delay: delay, bytesPerSecond: bytesPerSecond, removed: make(chan struct{})}
	u.limit.Store(limit)
	return func() {
		u.limit.Store(nil)
		close(limit.removed)
	}
}

func (u *Uplink) scheduleDeparture(byteCount int) departure {
	u.sentBytes.Add(int64(byteCount))
	limit := u.limit.Load()
	if limit == nil {
		return departure{}
	}
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	if now := time.Now(); limit.idleTime.Before(now) {
		limit.idleTime = now
	}
	if limit.bytesPerSecond > 0 {
		limit.idleTime = limit.idleTime.Add(time.Duration(float64(byteCount) / limit.bytesPerSecond * float64(time.Second)))
	}
	return departure{limit.idleTime.Add(limit.delay), limit.removed}
}

// wait returns false if ctx ends before the departure.
func (d departure) wait(ctx context.Context) bool {
	if remaining := time.Until(d.time); remaining > 0 {
		select {
		case <-time.After(remaining):
		case <-d.limitRemoved:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
