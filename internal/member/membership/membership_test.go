package membership

import (
	"reflect"
	"testing"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/rejoin"
)

func TestMembershipEncoding(t *testing.T) {
	initial := New([]base.Peer{{Name: "a"}, {Name: "b", IsLearner: true}})
	if actual, expected := string(initial.Encode()), "\x01\x02\x01a\x01\x01\x01b\x02\x00"; actual != expected {
		t.Errorf("version 0 is encoded as %q, expected the first release's %q", actual, expected)
	}
	changed := initial.PutMember(Member{Name: "c", RaftID: initial.NextID, Address: "host:1"}).RemoveMember("b")
	changed.Position = rejoin.Position{Term: 5, Index: 6}
	if format := changed.Encode()[0]; format != 2 {
		t.Errorf("a membership without EarlierStores has format %d, expected 2, which earlier releases read", format)
	}
	for _, expected := range []Set{initial, changed, changed.PutMember(Member{Name: "b", RaftID: 4, EarlierStores: kv.NewStoreList(7, 8)})} {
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
