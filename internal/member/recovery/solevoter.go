package recovery

import (
	"maps"
	"slices"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

// soleVoterCheck keeps an old disk of a sole voter from recovering alone. It belongs to the loop.
//
// A sole voter is its own quorum, so no poll tells it that the store has gained voters or entries since
// its disk was written. Without a witness, it therefore resumes only by a forced recovery, which changes the store ID.
// It pings each of its learners and each other member of its cluster file. A pong with a newer membership ends the
// check, because the recovery then polls those voters. The others tell the operator who may hold newer data.
type soleVoterCheck struct {
	*base.Env
	network      *peernet.Network
	known        *peernet.View
	durable      *rejoin.Disk
	isRecovering func() bool

	// isAhead has an element for each member whose pong arrived since the data directory was opened.
	isAhead map[string]bool
	// links holds the connections to the members of the cluster file that are not peers, until they answer.
	links       map[string]*peernet.Link
	isForced    bool
	nextLogTick int
}

func (c *soleVoterCheck) isRecoveringAlone() bool {
	return c.isRecovering() && c.known.Self.Store != 0 && !c.isForced &&
		slices.Equal(c.known.ListVoters(), []uint64{c.known.Self.RaftID})
}

// listBlockers names the members that keep a sole voter from recovering: those that have not answered,
// and those that are ahead of its disk. It includes the voter itself if its log lacks the known membership,
// or if only a forced recovery is missing.
func (c *soleVoterCheck) listBlockers() (names []string) {
	if !c.isRecoveringAlone() {
		return nil
	}
	for _, peer := range c.Config.Members {
		names = append(names, peer.Name)
	}
	names = append(names, c.known.ListNames(c.known.ListLearners())...)
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		if name == c.Config.Name {
			return c.known.Position.Index <= c.durable.Last.Index
		}
		isAhead, hasAnswered := c.isAhead[name]
		return hasAnswered && !isAhead
	})
	if len(names) == 0 && !c.durable.IsProvisional() {
		return []string{c.Config.Name}
	}
	return names
}

// observePong records the answer of the member called name.
func (c *soleVoterCheck) observePong(name string, message peernet.Announcement) {
	if !c.isRecoveringAlone() || c.isAhead[name] {
		return
	}
	// A sole voter's log is durable before any member applies it.
	hasOtherLog := message.Store != c.known.Self.Store && len(message.Members) > 0 && !c.durable.IsProvisional()
	isAhead := hasOtherLog || message.Generation > c.durable.Generation ||
		message.Store == c.known.Self.Store && message.AppliedIndex > c.durable.Last.Index
	c.isAhead[name] = isAhead
	if isAhead {
		c.Logger.Error("the data directory is older than another member's, so this voter does not recover alone",
			"last_index", c.durable.Last.Index, "peer", name, "peer_store", message.Store, "peer_applied_index", message.AppliedIndex)
	}
}

// tick dials the members that have not answered, unless they are peers and so have links already.
func (c *soleVoterCheck) tick() {
	names := c.listBlockers()
	if slices.Equal(names, []string{c.Config.Name}) && c.TickCount >= c.nextLogTick {
		c.nextLogTick = c.TickCount + warningTicks
		c.Logger.Error("the only voter has no witness, so its data directory may be an old copy; unless the store has gained voters, " +
			`run "rootcast member force-recover" to resume with this data under a new store ID`)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == c.Config.Name || c.isAhead[name] || c.network.FindName(name) != nil
	})
	links := c.links
	for _, name := range slices.Sorted(maps.Keys(links)) {
		if !slices.Contains(names, name) {
			links[name].Close()
			delete(links, name)
		}
	}
	for _, name := range names {
		if links[name] == nil {
			links[name] = new(c.network.NewLink(&peernet.Peer{Peer: c.Config.FindPeer(name)}, peernet.ChannelControl, func(error) {}))
		}
		links[name].Tick()
	}
}
