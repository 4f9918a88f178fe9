package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
)

const (
	// pullRetryDelay spaces the pulls of a broker whose parent refuses them.
	pullRetryDelay = 10 * time.Millisecond
	maxPullCount   = 64
)

// puller asks the parent for the version of the lowest waiter, so that waiting
// does not depend on announcements. One pull serves all waiters. Another is sent
// only for a lower version, so a far-future token delays nobody.
type puller struct {
	server *Server
	// versions holds the versions of the pulls in flight, in descending order.
	versions   []uint64
	throttle   throttle
	retryTimer event.Timer
}

func (p *puller) init(s *Server) {
	p.server = s
	p.throttle.init(s.loop, 0, p.pull)
	p.retryTimer = s.loop.NewTimer(p.pull)
}

func (p *puller) schedule() {
	if p.server.fetcher != nil {
		p.throttle.trigger()
	}
}

func (p *puller) pull() {
	lowest, count := p.server.waiters.lowest.peek(), len(p.versions)
	if lowest == nil || (count > 0 && p.versions[count-1] <= lowest.minVersion) || count == maxPullCount {
		return
	}
	version := lowest.minVersion
	if count == maxPullCount-1 {
		// The last free slot takes the one pull that no other can be below.
		version = p.server.Version() + 1
	}
	p.versions = append(p.versions, version)
	p.server.fetcher.Pull(version, func(err error) {
		index := slices.Index(p.versions, version)
		p.versions = slices.Delete(p.versions, index, index+1)
		if err != nil {
			p.retryTimer.Reset(pullRetryDelay)
		} else {
			p.schedule()
		}
	})
}
