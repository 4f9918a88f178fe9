package upstream

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/wire"
)

// checkStore returns an error if the broker must not adopt the store that l offers.
//
// The broker never goes below the generation of its cluster file or of its store. It leaves its store for a higher one
// with an outdated file, but only if that store has most members of the file: any other may be a trial on a former member.
// A relay has made that check, and omits the members.
func (u *Upstream) checkStore(l *Link, offered wire.Succession) error {
	if l.store == u.head.Store {
		offered.Generation = max(offered.Generation, u.head.Succession.Generation)
	}
	minGeneration := max(u.config.StoreGeneration, u.head.Succession.Generation)
	switch {
	case offered.Generation < minGeneration && l.GetRevision() < wire.RevisionCapacity:
		return errors.New("it runs release 0.8.0, which reports no generation; upgrade it")
	case offered.Generation < minGeneration:
		return fmt.Errorf("its store has generation %d, and was replaced by one of generation %d; "+
			"if it is the store in use, give this broker the members' cluster file, and restart it", offered.Generation, minGeneration)
	case offered.Generation == minGeneration, offered.Members == "", u.head.Store == 0:
		return nil
	}
	names, listedCount, sharedCount := strings.Fields(offered.Members), 0, 0
	for _, parent := range u.config.Parents {
		if !parent.IsRelay {
			listedCount++
			if slices.Contains(names, parent.Name) {
				sharedCount++
			}
		}
	}
	if sharedCount <= listedCount/2 {
		return fmt.Errorf("its store of generation %d has only %d of the %d members in the cluster file; copy the current file to this broker, and reload it",
			offered.Generation, sharedCount, listedCount)
	}
	return nil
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
