package upstream

import (
	"bytes"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
)

// HeadDetails is what a parent sends before a head, and only if it has changed.
type HeadDetails struct {
	Policy *kv.Policy
	// Timelines is nil if the parent knows none.
	Timelines *wire.Timelines
}

func (l *Link) describeHead() HeadDetails { return HeadDetails{l.policy, l.timelines} }

// announcementQueue injects Config.AnnounceDelay. It holds each announcement for
// the delay, or until a reply that follows it shows that it was solicited.
type announcementQueue struct {
	loop  event.Loop
	apply func(*wire.Announce, HeadDetails)
	held  []heldAnnouncement
	timer event.Timer
}

type heldAnnouncement struct {
	announce *wire.Announce
	details  HeadDetails
	due      time.Duration
}

func (q *announcementQueue) init(loop event.Loop, apply func(*wire.Announce, HeadDetails)) {
	q.loop, q.apply = loop, apply
	q.timer = q.loop.NewTimer(func() {
		for len(q.held) > 0 && q.held[0].due <= q.loop.Now() {
			q.applyOldest()
		}
		q.armTimer()
	})
}

// receive does not retain announce.
func (q *announcementQueue) receive(announce *wire.Announce, details HeadDetails, delay transport.Delay, random *rand.Rand) {
	if delay == (transport.Delay{}) {
		q.apply(announce, details)
		return
	}
	clone := *announce
	clone.Changes.Keys, clone.Changes.Directories = bytes.Clone(clone.Changes.Keys), bytes.Clone(clone.Changes.Directories)
	q.held = append(q.held, heldAnnouncement{&clone, details, q.loop.Now() + delay.Sample(random)})
	if len(q.held) == 1 {
		q.armTimer()
	}
}

func (q *announcementQueue) armTimer() {
	if len(q.held) > 0 {
		q.timer.Reset(q.held[0].due - q.loop.Now())
	}
}

// release applies every held announcement.
func (q *announcementQueue) release() {
	for len(q.held) > 0 {
		q.applyOldest()
	}
}

func (q *announcementQueue) applyOldest() {
	oldest := q.held[0]
	q.held = q.held[1:]
	q.apply(oldest.announce, oldest.details)
}

func (q *announcementQueue) discard() { q.held = nil }
