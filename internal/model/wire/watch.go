package wire

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// MaxWatchReplyBytes bounds the sum of MeasureChange over the entries of a WatchReply.
const MaxWatchReplyBytes = MaxPageEntries * changeOverheadBytes

const changeOverheadBytes = 64

// MeasureChange estimates the memory of an entry of a WatchReply.
func MeasureChange(key []byte, item kv.Item) int {
	return changeOverheadBytes + len(key) + len(item.Data)
}

// Watch asks for the changes of Target after version Since. It is answered when there is one,
// and at Timeout without any. It fails with CodeSnapshotExpired if no server can compare with Since any more.
type Watch struct {
	Timeout time.Duration
	Target  kv.WatchTarget
	Since   uint64
	// Until and Start ask for a later page: they are the previous page's Version and Next.
	Until uint64
	Start []byte
	// See UserRequest.
	User uint32
}

// Type implements Message.
func (*Watch) Type() Type { return TypeWatch }

// GetTimeout implements Request.
func (m *Watch) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *Watch) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.String(&m.Target.Key)
	c.Bool(&m.Target.IsPrefix)
	c.Uint64(&m.Since)
	c.Uint64(&m.Until)
	c.Bytes(&m.Start)
	c.OptionalUint32(&m.User)
}

// WatchReply is a page of the changes that lead from the target's state at Watch.Since to its
// state at Version. A zero Item is a deletion, possibly of a key that was absent at Since.
// Changes and progress share this one reply, so progress cannot arrive before a change.
type WatchReply struct {
	ListReply
	// IsContinuous means that the changes also lead there from every version in between. A comparison
	// of two snapshots does not: it omits a key that was created and deleted. Only a comparison has pages.
	IsContinuous bool
	// Base is the Since for later pages. The target did not change between Watch.Since and it.
	Base uint64
}

// Type implements Message.
func (*WatchReply) Type() Type { return TypeWatchReply }

// Code implements Layout.
func (m *WatchReply) Code(c *Codec) {
	m.ListReply.Code(c)
	c.Bool(&m.IsContinuous)
	c.Uint64(&m.Base)
}
