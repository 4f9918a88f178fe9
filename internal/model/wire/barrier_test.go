package wire

import (
	"bytes"
	"reflect"
	"testing"
)

func TestBarrierFieldsOfRevision1AreOptionalSuffixes(t *testing.T) {
	for _, test := range []struct{ plain, extended Layout }{
		{&ReadIndex{Barrier: "b"}, &ReadIndex{Barrier: "b", Resumption: Resumption{Kind: ResumeRound, Round: 2, Rank: 3, Ticket: 1 << 39}}},
		{&ReadIndexReply{Round: 2}, &ReadIndexReply{Round: 2, Outcome: BarrierReleased}},
		{&Arrive{Name: "b"}, &Arrive{Name: "b", Ticket: 7, IsProvisional: true}},
	} {
		var codec Codec
		plain, extended := codec.Append(nil, test.plain), codec.Append(nil, test.extended)
		if len(extended) == len(plain) || !bytes.HasPrefix(extended, plain) {
			t.Errorf("%T: encoding %x does not extend %x", test.plain, extended, plain)
		}
		if err := codec.Parse(extended, test.plain); err != nil || !reflect.DeepEqual(test.plain, test.extended) {
			t.Errorf("decoded %+v, %v; expected %+v", test.plain, err, test.extended)
		}
		if err := codec.Parse(plain, test.extended); err != nil || !bytes.Equal(codec.Append(nil, test.extended), plain) {
			t.Errorf("decoding %x left %+v, %v", plain, test.extended, err)
		}
	}
}
