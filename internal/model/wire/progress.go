package wire

// Progress has ID 0, and tells a broker of RevisionCapacity that parts of one of its frames are arriving.
type Progress struct{}

// Type implements Message.
func (*Progress) Type() Type { return TypeProgress }

// Code implements Layout.
func (*Progress) Code(*Codec) {}
