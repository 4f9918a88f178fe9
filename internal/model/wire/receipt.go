package wire

// MaxNarrowReadKeys is the most keys of a narrow read. A wide read has more, and its reply may wait for other wide reads.
const MaxNarrowReadKeys = 64

// Receipt tells a parent of RevisionCapacity that the ReadReply to a broker's wide read has arrived. It has that read's ID, and no reply.
type Receipt struct{}

// Type implements Message.
func (*Receipt) Type() Type { return TypeReceipt }

// Code implements Layout.
func (*Receipt) Code(*Codec) {}
