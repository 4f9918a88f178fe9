package frontend

import (
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/state/history"
)

func TestReplaysRunOffTheLoopForEachUserInTurn(t *testing.T) {
	const heavyUser, lightUser, newestVersion = 1, 2, 2 * maxQueuedReplays
	world, snapshots := simulated.NewWorld(1), history.New(history.Limits{})
	snapshots.Add(&history.Update{Store: 1, Tree: tree.New(1)}, 0)
	snapshots.Add(&history.Update{Store: 1, Tree: tree.New(1), Version: newestVersion}, 0)
	queue := replayQueue{loop: world.NewProcess(event.Peer{Name: "member"}).NewLoop(), getHistory: func() *history.History { return snapshots }}
	var answeredUsers []uint32
	var lastErr error
	pinVersion := func(user uint32, version uint64) {
		queue.pinVersion(replay{
			user: user,
			pin:  func(pinner history.Pinner) (tree.Tree, error) { return pinner.PinTransiently(version, 0) },
			done: func(_ tree.Tree, err error) { answeredUsers, lastErr = append(answeredUsers, user), err },
		})
	}
	if pinVersion(lightUser, newestVersion); len(answeredUsers) != 1 || lastErr != nil {
		t.Fatalf("a published version got %d answers at once and error %v, expected 1 and none", len(answeredUsers), lastErr)
	}
	answeredUsers = nil
	for version := range uint64(maxQueuedReplays + 2) {
		pinVersion(heavyUser, 1+version)
	}
	if len(answeredUsers) != 1 || kv.CodeOf(lastErr) != kv.CodeOverloaded {
		t.Fatalf("unpublished versions got %d answers at once and error %v, expected only the refusal of the last", len(answeredUsers), lastErr)
	}
	answeredUsers = nil
	pinVersion(lightUser, newestVersion-1)
	world.RunUntil(time.Second, func() bool { return len(answeredUsers) >= 3 })
	if !slices.Contains(answeredUsers, lightUser) || lastErr != nil {
		t.Errorf("the first answers went to users %v, with error %v, expected one for user %d", answeredUsers, lastErr, lightUser)
	}
}
