package server

import (
	"fmt"
	"testing"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/tree"
)

func TestPinForAnyUserIsRefusedOnlyIfItRevealsAnEarlierValue(t *testing.T) {
	editor := tree.New(1).Edit()
	for _, key := range []string{"deleted/a", "replaced/a", "extended/a"} {
		editor.Put(key, []byte("old"), 1)
	}
	pinned, _ := editor.Finish()
	editor.DeletePrefix("deleted/")
	for _, key := range []string{"replaced/a", "extended/b", "new/a"} {
		editor.Put(key, []byte("new"), 2)
	}
	newest, _ := editor.Finish()
	for _, test := range []struct {
		prefix       string
		startVersion uint64
		expected     kv.Code
	}{
		{"deleted/", 3, kv.CodeSnapshotExpired},
		{"replaced/", 3, kv.CodeSnapshotExpired},
		{"", 3, kv.CodeSnapshotExpired},
		{"deleted/", 1, kv.CodeOK},
		{"extended/", 3, kv.CodeOK},
		{"new/", 3, kv.CodeOK},
	} {
		policy := kv.NewPolicy(3, []kv.Grant{{User: 1001, Prefix: test.prefix, StartVersion: test.startVersion}}, nil)
		if err := CheckPinForAnyUser(policy, 1, pinned, newest); kv.CodeOf(err) != test.expected {
			t.Errorf("with a grant of %q from version %d, the check returned %v, expected %s", test.prefix, test.startVersion, err, test.expected)
		}
	}
}

func TestPinForAnyUserSkipsRunsOfNewKeys(t *testing.T) {
	const newKeyCount = 300_000
	policy := kv.NewPolicy(3, []kv.Grant{{User: 1001, Prefix: "job/", StartVersion: 3}}, nil)
	for _, test := range []struct {
		runCount      int
		isLastChanged bool
		expected      kv.Code
	}{{2, false, kv.CodeOK}, {2, true, kv.CodeSnapshotExpired}, {maxCheckSeeks, false, kv.CodeOK}, {2 * maxCheckSeeks, false, kv.CodeSnapshotExpired}} {
		editor := tree.New(1).Edit()
		for run := range test.runCount {
			editor.Put(fmt.Sprintf("job/%04d", run), nil, 1)
		}
		editor.Put("job/last", nil, 1)
		pinned, _ := editor.Finish()
		for index := range newKeyCount {
			editor.Put(fmt.Sprintf("job/%04d/%d", index%test.runCount, index), nil, 2)
		}
		if test.isLastChanged {
			editor.Put("job/last", nil, 2)
		}
		newest, _ := editor.Finish()
		if err := CheckPinForAnyUser(policy, 1, pinned, newest); kv.CodeOf(err) != test.expected {
			t.Errorf("with %+v, the check returned %v", test, err)
		}
	}
}
