package membership

import (
	"reflect"
	"testing"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

func TestMembershipEncoding(t *testing.T) {
	initial := New([]base.Peer{{Name: "a"}, {Name: "b", IsLearner: true}})
	if actual, expected := string(initial.Encode()), "\x01\x02\x01a\x01\x01\x01b\x02\x00"; actual != expected {
		t.Errorf("version 0 is encoded as %q, expected the first release's %q", actual, expected)
	}
	changed := initial.PutMembers(Member{Name: "c", RaftID: initial.NextID, Address: "host:1"}).RemoveMember("b")
	changed.Position = rejoin.Position{Term: 5, Index: 6}
	if format := changed.Encode()[0]; format != 2 {
		t.Errorf("a changed membership has format %d, expected 2, which earlier releases read", format)
	}
	for _, expected := range []Set{initial, changed} {
		if actual, err := Decode(expected.Encode()); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
	}
	for _, data := range [][]byte{nil, {NewestFormat + 1}, changed.Encode()[:9], changed.RemoveMember("a").Encode()} {
		if _, err := Decode(data); err == nil {
			t.Errorf("decoding %q succeeded", data)
		}
	}
}

func TestMembershipWithListsOfStoresDecodes(t *testing.T) {
	const encoded = "\x03\x02\x01a\x01\x01\x00\x00\x01b\x02\x00\x01h\x01\x02\x07\x08\x01\x03\x05\x06"
	expected := Set{
		List:    []Member{{Name: "a", RaftID: 1, IsVoter: true}, {Name: "b", RaftID: 2, Address: "h"}},
		Version: 1, NextID: 3, Position: rejoin.Position{Term: 5, Index: 6},
	}
	if actual, err := Decode([]byte(encoded)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
	}
}
