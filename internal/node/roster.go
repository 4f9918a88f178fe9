package node

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/node/rosterfile"
	"holloway.example/rootcast/internal/platform/transport"
)

// saveRetryInterval separates the attempts to save a roster.
const saveRetryInterval = time.Second

// rosterKeeper passes the rosters from a node's loops to its authenticator and its roster file, both of which block.
// Only getRoster, followRoster and updateRoster are safe from any goroutine.
type rosterKeeper struct {
	authenticator *transport.Authenticator
	// credentials and depth are from the node's files.
	credentials *credentials.Credentials
	depth       int
	// file has no Path on a member, whose log holds the denials.
	file    rosterfile.File
	applied *rosterfile.Roster
	// retries is nil unless the last save has failed.
	retries <-chan time.Time
	// changes has an element while latest may differ from applied.
	changes chan struct{}

	mutex  sync.Mutex
	latest *rosterfile.Roster
	// followedGeneration is the highest that followRoster has been given.
	followedGeneration uint64
}

// newRosterKeeper ignores an unusable file, because the store sends its contents again.
func newRosterKeeper(loaded *credentials.Credentials, depth int, file rosterfile.File) *rosterKeeper {
	k := &rosterKeeper{authenticator: transport.NewAuthenticator(loaded, depth), file: file, changes: make(chan struct{}, 1)}
	if file.Path != "" {
		var err error
		if k.latest, err = file.Load(); err != nil {
			slog.Warn("ignoring the saved members and denials", "error", err)
		}
	}
	k.applied = k.latest
	k.setCredentials(loaded, depth)
	return k
}

func (k *rosterKeeper) getRoster() *rosterfile.Roster {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.latest
}

// followRoster takes the roster of one of a broker's loops, which may still be in a store that another loop has left.
func (k *rosterKeeper) followRoster(roster *rosterfile.Roster) {
	k.updateRoster(func(latest *rosterfile.Roster) *rosterfile.Roster {
		if roster.Generation < k.followedGeneration {
			return latest.Follow(&rosterfile.Roster{Denials: roster.Denials})
		}
		k.followedGeneration = roster.Generation
		return latest.Follow(roster)
	})
}

func (k *rosterKeeper) updateRoster(update func(latest *rosterfile.Roster) *rosterfile.Roster) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.latest = update(k.latest)
	select {
	case k.changes <- struct{}{}:
	default:
	}
}

// setCredentials returns when the connections that loaded or the roster refuses are closed.
func (k *rosterKeeper) setCredentials(loaded *credentials.Credentials, depth int) {
	k.credentials, k.depth = loaded, depth
	denials := k.applied.GetDenials()
	k.authenticator.Update(loaded.WithStoreDenials(denials), depth)
	if name := loaded.Identity.Name; loaded.Generation < denials.GetMinGeneration(name) {
		slog.Error(`the store denies this node's certificate; copy new credentials from "rootcast cert issue NAME", and reload the node`,
			"generation", loaded.Generation, "min_generation", denials.GetMinGeneration(name))
	}
}

// applyChanges enforces the latest roster, and then saves it. It repeats a save that has failed.
func (k *rosterKeeper) applyChanges() {
	previous := k.applied
	if k.applied = k.getRoster(); k.applied == previous && k.retries == nil {
		return
	}
	if !slices.Equal(previous.GetDenials(), k.applied.Denials) {
		k.setCredentials(k.credentials, k.depth)
		slog.Info("applied the store's denials", "name_count", len(k.applied.Denials))
	}
	if k.file.Path == "" {
		return
	}
	err, isRetry := k.file.Save(k.applied), k.retries != nil
	if k.retries = nil; err != nil {
		k.retries = time.After(saveRetryInterval)
	}
	if err != nil && !isRetry {
		slog.Error("cannot save the members and denials; until a retry succeeds, the next start relies on older ones; check --state-dir", "error", err)
	} else if err == nil && isRetry {
		slog.Info("saved the members and denials")
	}
}
