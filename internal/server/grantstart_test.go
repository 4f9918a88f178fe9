package server

import (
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
