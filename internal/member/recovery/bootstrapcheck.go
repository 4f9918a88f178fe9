package recovery

import (
	"maps"
	"slices"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
)

// bootstrapListenTicks outlasts several dials of a member whose peer refuses connections.
const bootstrapListenTicks = 10

// bootstrapCheck keeps a member from confirming a bootstrap while it is a voter of another store that is running. It belongs to the loop.
//
// Once the new store serves, this member stops the other one for good, because nothing tells a trial from a replacement.
// The check needs no guarantee of timing: a store that it misses is stopped, which is safe. See journal/bootstrap-replacement.md.
type bootstrapCheck struct {
	*base.Env
	durable *rejoin.Disk
	// releaseTick is the first at which the member may confirm.
	releaseTick, nextLogTick int
	// isReleased is final, because the other members may have used this one's answers.
	isReleased bool
}

// start follows the opening of the data directory. A bootstrapped sole voter stops no store.
func (c *bootstrapCheck) start(voterCount int) {
	c.releaseTick, c.isReleased = c.TickCount+bootstrapListenTicks, voterCount == 1
}

// observeRunningStore takes an announcement of voter, whose store lists this member as a voter too.
func (c *bootstrapCheck) observeRunningStore(voter string, other storeHint) {
	if c.isReleased || !c.durable.IsProvisional() {
		return
	}
	c.releaseTick = c.TickCount + hintLifetimeTicks
	if c.TickCount >= c.nextLogTick {
		c.nextLogTick = c.TickCount + warningTicks
		c.Logger.Warn("a running store has this member as a voter, so it confirms no bootstrap; to replace that store, stop its members, "+
			`or deny them in this member's cluster file; for a trial, use a cluster from "rootcast init"`, "peer", voter, "peer_store", other.store)
	}
}

// admitsMessage withholds the polls and answers of the member's own bootstrap. Others may make it discard that, and recover.
func (c *bootstrapCheck) admitsMessage(message *rejoin.Message) bool {
	isOfBootstrap := message.Kind == rejoin.KindPoll && message.Store == c.durable.Store || message.Kind == rejoin.KindAnswer && message.Disk.IsProvisional()
	if c.isReleased || !c.durable.IsProvisional() || !isOfBootstrap {
		return true
	}
	c.isReleased = c.TickCount >= c.releaseTick
	return c.isReleased
}

// IsSoleBootstrap reports whether the member's store was bootstrapped with one voter, and has had no change of members.
func (s *Supervisor) IsSoleBootstrap() bool {
	return s.disk.Durable.OriginTerm == 0 && s.known.Version == 0 && s.known.CountVoters() == 1
}

// FindRunningStore returns a running store that has this member as a voter, or 0, if the member is the sole voter of a bootstrap.
// That bootstrap is probably a mistake. It awaited no check, and stops no other store, so only this tells it from the store in use.
func (s *Supervisor) FindRunningStore() kv.StoreID {
	if !s.IsSoleBootstrap() {
		return 0
	}
	hints := s.announcer.hints
	hints.removeExpired(s.TickCount)
	for _, name := range slices.Sorted(maps.Keys(hints)) {
		if hint := hints[name]; hint.members.FindName(s.Config.Name).IsVoter && hints.isHeldByMajority(hint) {
			return hint.store
		}
	}
	return 0
}
