package node

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/rosterfile"
	"holloway.example/rootcast/internal/platform/poll"
)

func TestFailedSaveOfRosterIsRepeated(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	keeper := &rosterKeeper{file: rosterfile.File{Path: filepath.Join(directory, "b1.roster.json")}, changes: make(chan struct{}, 1)}
	keeper.followRoster(&wire.Roster{Store: 1, Version: 1, Members: []wire.RosterMember{{Name: "kv4"}}})
	<-keeper.changes
	keeper.applyChanges()
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reloadRequests := make(chan os.Signal, 1)
	go func() {
		for saved, _ := keeper.file.Load(); saved == nil && poll.Sleep(ctx, 10*time.Millisecond); {
			saved, _ = keeper.file.Load()
		}
		reloadRequests <- os.Interrupt
	}()
	if !(&Options{ReloadRequests: reloadRequests}).waitForReloadRequest(ctx, keeper) {
		t.Error("the roster was not saved while the node ran")
	}
}

func TestKeeperFollowsServedStoreAndNoLoopThatIsBehind(t *testing.T) {
	members := []wire.RosterMember{{Name: "kv1"}}
	keeper := &rosterKeeper{latest: &wire.Roster{Store: 3, Generation: 30, Members: members}}
	keeper.followRoster(&wire.Roster{Store: 2, Generation: 20, Members: members})
	keeper.followRoster(&wire.Roster{Store: 1, Generation: 10, Members: members, Denials: wire.Denials{{Name: "lost", MinGeneration: 1}}})
	if roster := keeper.getRoster(); roster.Store != 2 || len(roster.Denials) != 1 {
		t.Errorf("the roster is %+v, expected that of store 2 with the denial", roster)
	}
}
