package fetch

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
)

const (
	// pullRetryDelay spaces the pulls of a broker whose parent refuses them.
	pullRetryDelay = 10 * time.Millisecond
	maxPullCount   = 64
)

// Puller asks the parent for the version of the lowest waiter, so that waiting
// does not depend on announcements. One pull serves all waiters. Another is sent
// only for a lower version, so a far-future token delays nobody.
type Puller struct {
	loop event.Loop
	head *server.Head
	// getLowestVersion returns zero if no request waits.
	getLowestVersion func() uint64
	sendPull         func(*wire.Read, func(*wire.ReadReply, error))
	// versions holds the versions of the pulls in flight, in descending order.
	versions     []uint64
	isScheduled  bool
	deferredPull func()
	retryTimer   event.Timer
}

// NewPuller returns a Puller that passes its reads, which have no keys, to sendPull. The announcement that precedes a reply does the work.
func NewPuller(loop event.Loop, head *server.Head, getLowestVersion func() uint64, sendPull func(*wire.Read, func(*wire.ReadReply, error))) *Puller {
	p := &Puller{loop: loop, head: head, getLowestVersion: getLowestVersion, sendPull: sendPull}
	p.retryTimer = loop.NewTimer(p.pull)
	p.deferredPull = func() {
		p.isScheduled = false
		p.pull()
	}
	return p
}

// SchedulePull implements server.BrokerBackend.
func (p *Puller) SchedulePull() {
	if !p.isScheduled {
		p.isScheduled = true
		p.loop.Defer(p.deferredPull)
	}
}

func (p *Puller) pull() {
	version, count := p.getLowestVersion(), len(p.versions)
	if version == 0 || (count > 0 && p.versions[count-1] <= version) || count == maxPullCount {
		return
	}
	if count == maxPullCount-1 {
		// The last free slot takes the one pull that no other can be below.
		version = p.head.Version() + 1
	}
	p.versions = append(p.versions, version)
	p.sendPull(&wire.Read{Timeout: upstream.SharedRequestTimeout, Freshness: wire.Freshness{Version: version}}, func(_ *wire.ReadReply, err error) {
		index := slices.Index(p.versions, version)
		p.versions = slices.Delete(p.versions, index, index+1)
		if err != nil {
			p.retryTimer.Reset(pullRetryDelay)
		} else {
			p.SchedulePull()
		}
	})
}
