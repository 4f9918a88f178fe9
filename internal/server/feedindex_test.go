package server

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

func drawKey(random *rand.Rand, minSize, maxSize int) string {
	key := make([]byte, minSize+random.IntN(maxSize-minSize+1))
	for index := range key {
		key[index] = "\x00a\xff"[random.IntN(3)]
	}
	return string(key)
}

// drawTransition returns random writes and prefix deletions after before, and the keys that they change.
func drawTransition(random *rand.Rand, before tree.Tree, from uint64) (*Transition, []string) {
	transition, isChanged, editor := &Transition{From: from, To: from + 2, Before: before}, map[string]bool{}, before.Edit()
	for range random.IntN(3) * random.IntN(2) {
		prefix := drawKey(random, 1, 4)
		editor.DeletePrefix(prefix)
		transition.Prefixes = append(transition.Prefixes, prefix)
		for key := range before.All(nil) {
			if strings.HasPrefix(string(key), prefix) {
				isChanged[string(key)] = true
			}
		}
	}
	for range random.IntN(12) {
		key := drawKey(random, 1, 5)
		editor.Put(key, nil, transition.To)
		transition.Keys, isChanged[key] = append(transition.Keys, key), true
	}
	transition.After, _ = editor.Finish()
	return transition, slices.Sorted(maps.Keys(isChanged))
}

func TestFeedIndexMatchesModel(t *testing.T) {
	random, content := rand.New(rand.NewPCG(1, 2)), tree.New(1)
	var index feedIndex
	feeds := map[kv.WatchTarget]*feed{}
	for round := range uint64(3000) {
		target := kv.WatchTarget{Key: drawKey(random, 0, 4), IsPrefix: random.IntN(2) == 0}
		if feeds[target] != nil {
			delete(feeds, target)
			index.setFeed(target, nil)
		} else if target.Validate() == nil {
			feeds[target] = &feed{target: target}
			index.setFeed(target, feeds[target])
		}
		transition, changed := drawTransition(random, content, 2*round)
		content = transition.After
		changes := newChangedKeys(transition, &index)
		var affected, expectedAffected []*feed
		if cursor := (changeCursor{changes: changes}); cursor.seekKey("", "") {
			affected = index.appendAffectedFeeds(nil, &cursor)
		}
		listed := index.appendFeeds(nil)
		for _, f := range listed {
			expected := slices.DeleteFunc(slices.Clone(changed), func(key string) bool {
				return key != f.target.Key && (!f.target.IsPrefix || !strings.HasPrefix(key, f.target.Key))
			})
			if len(expected) > 0 {
				expectedAffected = append(expectedAffected, f)
			}
			entries, _ := changes.readChanges(f.target, wire.MaxWatchReplyBytes)
			if !slices.EqualFunc(entries, expected, func(entry wire.ListEntry, key string) bool { return string(entry.Key) == key }) {
				t.Fatalf("round %d: target %+v has the changes %+v, expected the keys %q", round, f.target, entries, expected)
			}
		}
		if len(listed) != len(feeds) || !slices.Equal(affected, expectedAffected) {
			t.Fatalf("round %d: %d of %d feeds are affected, expected %d of %d", round, len(affected), len(listed), len(expectedAffected), len(feeds))
		}
	}
	for target := range feeds {
		index.setFeed(target, nil)
	}
	if len(index.children) > 0 {
		t.Errorf("the index has %d children without any feed", len(index.children))
	}
}
