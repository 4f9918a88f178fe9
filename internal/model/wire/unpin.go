package wire

// Unpin tells a server of RevisionCapacity that the connection's last reader of Version has ended. It has no reply, and
// any ID but 0. A pin that no connection holds is released: it counts against no share,
// and lasts until its expiry only if no other pin needs its space.
type Unpin struct{ Version uint64 }

// UnpinID is the frame ID with which an Unpin is sent.
const UnpinID = 1

// Type implements Message.
func (*Unpin) Type() Type { return TypeUnpin }

// Code implements Layout.
func (m *Unpin) Code(c *Codec) { c.Uint64(&m.Version) }
