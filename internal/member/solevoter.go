package member

import (
	"maps"
	"slices"

	"holloway.example/rootcast/internal/member/peernet"
)

// soleVoterCheck keeps an old disk of a sole voter from recovering alone. It belongs to the loop.
//
// A sole voter is its own quorum, so no poll tells it that the store has gained voters or entries since
// its disk was written. Without a witness, it therefore first needs a pong from each of its learners and
// each other member of its cluster file. A pong with a newer membership ends the check, because the recovery
// then polls those voters. One with entries that the disk lacks blocks all but a forced recovery.
type soleVoterCheck struct {
	// isAhead has an element for each member whose pong arrived since the data directory was opened.
	isAhead map[string]bool
	// links holds the connections to the members of the cluster file that are not peers, until they answer.
	links    map[string]*peernet.Link
	isForced bool
}

func (r *Replica) isRecoveringAlone() bool {
	return r.recovery != nil && !r.recovery.IsRecovered() && r.known.Self.Store != 0 && !r.soleVoter.isForced &&
		slices.Equal(r.known.ListVoters(), []uint64{r.known.Self.RaftID})
}

// listSoleVoterBlockers names the members that keep a sole voter from recovering: those that have not answered,
// and those that are ahead of its disk. It includes the voter itself if its log lacks the known membership.
func (r *Replica) listSoleVoterBlockers() (names []string) {
	if !r.isRecoveringAlone() {
		return nil
	}
	for _, peer := range r.env.Config.Members {
		names = append(names, peer.Name)
	}
	names = append(names, r.known.ListNames(r.known.ListLearners())...)
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		if name == r.env.Config.Name {
			return r.known.Position.Index <= r.disk.Durable.Last.Index
		}
		isAhead, hasAnswered := r.soleVoter.isAhead[name]
		return hasAnswered && !isAhead
	})
}

// observePong records the answer of the member called name.
func (r *Replica) observePong(name string, message peernet.Announcement) {
	if !r.isRecoveringAlone() || r.soleVoter.isAhead[name] {
		return
	}
	// A sole voter's log is durable before any member applies it.
	isAhead := message.Generation > r.disk.Durable.Generation ||
		message.Store == r.known.Self.Store && message.AppliedIndex > r.disk.Durable.Last.Index
	if r.soleVoter.isAhead[name] = isAhead; isAhead {
		r.env.Logger.Error("the data directory is older than another member's, so this voter does not recover alone",
			"last_index", r.disk.Durable.Last.Index, "peer", name, "peer_store", message.Store, "peer_applied_index", message.AppliedIndex)
	}
}

// tickSoleVoterCheck dials the members that have not answered, unless they are peers and so have links already.
func (r *Replica) tickSoleVoterCheck() {
	names := slices.DeleteFunc(r.listSoleVoterBlockers(), func(name string) bool {
		return name == r.env.Config.Name || r.soleVoter.isAhead[name] || r.network.FindName(name) != nil
	})
	links := r.soleVoter.links
	for _, name := range slices.Sorted(maps.Keys(links)) {
		if !slices.Contains(names, name) {
			links[name].Close()
			delete(links, name)
		}
	}
	for _, name := range names {
		if links[name] == nil {
			links[name] = new(r.network.NewLink(&peernet.Peer{Peer: r.env.Config.FindPeer(name)}, peernet.ChannelControl, func(error) {}))
		}
		links[name].Tick()
	}
}
