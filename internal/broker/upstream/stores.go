package upstream

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/wire"
)

// checkStore returns an error if the broker must not adopt the store that l offers.
//
// The broker never goes below the generation of its cluster file or of its store, or below wire.Roster.GetMinGeneration.
// It leaves its store for a higher one
// with an outdated file, but only if that store has most members of the file or of the roster: any other may be a trial on a former member.
// A relay has made that check, and omits the members. A member that only the roster lists leads only to the roster's store, or to such a successor.
func (u *Upstream) checkStore(l *Link, offered wire.Succession) error {
	if l.store == u.head.Store {
		offered.Generation = max(offered.Generation, u.head.Succession.Generation)
	}
	minGeneration := u.getMinGeneration()
	if offered.Generation < minGeneration {
		return fmt.Errorf("its store has generation %d, and was replaced by one of generation %d; "+
			"if it is the store in use, give this broker the members' cluster file, delete its file NAME.roster.json, and restart it", offered.Generation, minGeneration)
	}
	learnedNames := wire.ListNames(u.roster.ListMembers(u.config.StoreGeneration))
	isLearnedSuccessor := learnedNames != nil && offered.Generation > u.roster.Generation && countShared(offered, learnedNames) > len(learnedNames)/2
	isNamedByFile := offered.Generation > 0 && offered.Generation == u.config.StoreGeneration
	switch {
	case l.store == u.head.Store, isLearnedSuccessor, isNamedByFile:
		return nil
	case findEndpoint(u.fileConfig.Parents, l.GetParentName()) < 0 && l.store != u.roster.Store:
		return fmt.Errorf("the broker knows it only as a member of store %s, which its store does not succeed; "+
			"if that is the store in use, copy the current cluster file to this broker, and reload it", u.roster.Store)
	case offered.Generation == minGeneration, offered.Members == "":
		return nil
	case u.head.Store == 0 && (u.roster == nil || l.store == u.roster.Store || len(strings.Fields(offered.Members)) > 1):
		// A starting broker has no store to lose. But if it has known one, a single machine is too weak a sign that this was replaced.
		return nil
	}
	listedNames := u.fileConfig.listMemberNames()
	if sharedCount := countShared(offered, listedNames); sharedCount <= len(listedNames)/2 {
		return fmt.Errorf("its store of generation %d has only %d of the %d members in the cluster file; copy the current file to this broker, and reload it",
			offered.Generation, sharedCount, len(listedNames))
	}
	return nil
}

func (u *Upstream) getMinGeneration() uint64 {
	return max(u.config.StoreGeneration, u.head.Succession.Generation)
}

// countShared returns the number of names that are members of the offered store.
func countShared(offered wire.Succession, names []string) int {
	return len(slices.DeleteFunc(strings.Fields(offered.Members), func(name string) bool { return !slices.Contains(names, name) }))
}

func (u *Upstream) refuseStore(l *Link, reason error) {
	if u.refusedStore != l.store {
		u.refusedStore = l.store
		u.config.Logger.Warn("refused a parent", "parent", l.GetParentName(), "parent_store", l.store.String(), "error", reason)
	}
	l.close(reason)
}

// isSuccessor reports whether the store of welcome has replaced the broker's.
func (u *Upstream) isSuccessor(welcome *wire.Welcome) bool {
	return welcome.Succession.Generation > u.head.Succession.Generation
}

// isUnordered reports whether the store of welcome differs from the broker's, and is no successor, as after a second bootstrap.
func (u *Upstream) isUnordered(welcome *wire.Welcome) bool {
	return u.head.Store != 0 && welcome.Store != u.head.Store && !u.isSuccessor(welcome)
}

// confirmStore keeps l as a candidate until a majority of its store has answered a request. The quorum age is no
// proof: a process that resumes from a pause reports the heartbeats that were queued in its socket as new.
// A candidate discards its announcements, so a second connection to the same peer becomes the parent.
func (u *Upstream) confirmStore(l *Link) {
	u.candidates = append(u.candidates, l)
	Call(l, &wire.ReadIndex{Timeout: time.Duration(u.getPass()) * dialTimeout}, func(_ *wire.ReadIndexReply, err error) {
		switch {
		case l.isClosed:
			return
		case err != nil:
			l.close(err)
		default:
			l.close(errReplaced)
			confirmed := u.dial(l.parentIndex, parentLink)
			confirmed.confirmedStore = l.store
			u.candidates = append(u.candidates, confirmed)
		}
		u.updateLinks()
	})
}
