package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEditMembersKeepsOtherText(t *testing.T) {
	const head = "format = 1\nstore_id = \"0000000000000001\"\n"
	const tail = "\n# The compute nodes.\n[[brokers]]\nnames = \"c[1-2]\"\n"
	const before = head + `
[[members]]
name = "kv1"
address = "kv1:1"

[[ members ]] # rack 2
name = "kv2"
# moved
address = "kv2:1"
spare = true
` + tail
	const after = head + `
[[ members ]] # rack 2
name = "kv2"
# moved
address = "kv2:1"

[[members]]
name = "kv3"
address = "kv3:1"
spare = true
` + tail
	members := []Member{{Name: "kv2", Address: "kv2:1"}, {Name: "kv3", Address: "kv3:1", IsLearner: true, IsSpare: true}}
	withCRLF := func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }
	const inline = head + `members = [{name = "kv2", address = "kv2:1"}]`
	for _, test := range []struct {
		before, after, message string
		members                []Member
	}{
		{before, after, "", members},
		{withCRLF(before), withCRLF(after), "", members},
		{inline, inline, "expected one [[members]] table for each", members},
		{before, before, "the same address", []Member{members[0], {Name: "kv3", Address: "kv2:1"}}},
	} {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		if err := os.WriteFile(path, []byte(test.before), 0o600); err != nil {
			t.Fatal(err)
		}
		err := EditMembers(path, func([]Member) ([]Member, error) { return test.members, nil })
		if (err == nil) != (test.message == "") || err != nil && !strings.Contains(err.Error(), test.message) {
			t.Errorf("EditMembers returned %v for %q, expected %q", err, test.before, test.message)
		}
		if actual, err := os.ReadFile(path); err != nil || string(actual) != test.after {
			t.Errorf("the file is %q, %v; expected %q", actual, err, test.after)
		}
	}
}
