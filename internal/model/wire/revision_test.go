package wire

import (
	"strings"
	"testing"
)

// Each body is what that release sends.
func TestRevisionOfEachReleasesHello(t *testing.T) {
	for name, test := range map[string]struct {
		body                string
		id                  uint64
		isBroker, isRefused bool
		expected            uint32
	}{
		"broker of 0.3.0":    {body: "\x01\x07\x00\x00\x00", isBroker: true, isRefused: true},
		"bulk link of 0.4.0": {body: "\x01\x08\x00\x00\x00", isBroker: true, isRefused: true},
		"broker of 0.6.0":    {body: "\x01\x6f\x00\x00\x00", isBroker: true, isRefused: true},
		"broker of 0.8.0":    {body: "\x01\xef\x01\x00\x00\x00", isBroker: true, isRefused: true},
		"broker of 0.9.0":    {body: "\x01\xef\x01\x00\x00\x00", id: RevisionCapacity, isBroker: true, expected: RevisionCapacity},
		"survey of 0.8.0":    {body: "\x01\x00\x00\x00\x00", isBroker: true},
		"C client of 0.8.0":  {body: "\x01\x08\x00\x00\x00", expected: OldestClientRevision},
		"Go client of 0.8.0": {body: "\x01\x28\x00\x00\x00", expected: OldestClientRevision},
		"client of 0.9.0":    {body: "\x01\xe8\x01\x00\x00\x00", id: RevisionCapacity, expected: RevisionCapacity},
		"later client":       {body: "\x01\xe8\x01\x00\x00\x00", id: Revision + 1, expected: Revision},
	} {
		var hello Hello
		if err := new(Codec).Parse([]byte(test.body), &hello); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		revision, err := hello.NegotiateRevision(test.id, test.isBroker)
		if isRefused := err != nil && strings.Contains(err.Error(), UpgradeStep); revision != test.expected || isRefused != test.isRefused {
			t.Errorf("%s has revision %d and error %v, expected %d and isRefused %t", name, revision, err, test.expected, test.isRefused)
		}
	}
}

func TestHelloHasTheFlagsThatRelease8Needs(t *testing.T) {
	if body, expected := string(new(Codec).Append(nil, &Hello{Protocol: ProtocolVersion})), "\x01\xe8\x01\x00\x00\x00"; body != expected {
		t.Errorf("the body is %q, expected %q", body, expected)
	}
}

func TestParentOfRelease8IsRefused(t *testing.T) {
	for revision, isRefused := range map[uint32]bool{0: true, 5: true, OldestRevision: false, Revision: false} {
		if err := (&Welcome{Revision: revision}).CheckRevision("the parent", OldestRevision); (err != nil) != isRefused {
			t.Errorf("revision %d returned %v, expected isRefused %t", revision, err, isRefused)
		}
	}
}
