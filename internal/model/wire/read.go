package wire

import (
	"cmp"
	"math"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
)

// MaxPageEntries bounds the entries of a ListReply.
const MaxPageEntries = 4096

// MaxFetchNodes bounds the nodes of a FetchReply.
const MaxFetchNodes = 1 << 16

// Mode says how a server chooses the snapshot of a read.
type Mode uint8

// The modes. A session read is ModeAtLeast with the session's version, and an
// eventual read is ModeAtLeast with version 0.
const (
	ModeAtLeast      Mode = iota // at least Version
	ModeLatest                   // at least Version and every commit acknowledged before the request arrived
	ModeMaxStaleness             // at least Version and every commit acknowledged Staleness before the request arrived
	ModeExact                    // exactly Version, whose pin is renewed
)

// modeTransient encodes ModeExact with Freshness.IsTransient.
const modeTransient = ModeExact + 1

// Freshness is the requirement on the snapshot of a read.
type Freshness struct {
	Mode Mode
	// IsTransient sets Pin.IsTransient for the pin of ModeExact.
	IsTransient bool
	Version     uint64
	Staleness   time.Duration
}

// Code implements Layout.
func (m *Freshness) Code(c *Codec) {
	mode := m.Mode
	if m.IsTransient {
		mode = modeTransient
	}
	Uint(c, &mode)
	if c.isDecoding {
		if m.Mode, m.IsTransient = mode, mode == modeTransient; m.IsTransient {
			m.Mode = ModeExact
		}
	}
	c.Uint64(&m.Version)
	if m.Mode == ModeMaxStaleness {
		c.Duration(&m.Staleness)
	}
}

// Read asks for keys from one snapshot. Without keys it waits for a version.
// When Timeout passes, the reply is an Error that names both versions.
type Read struct {
	Timeout   time.Duration
	Freshness Freshness
	Keys      [][]byte
}

// Type implements Message.
func (*Read) Type() Type { return TypeRead }

// Code implements Layout.
func (m *Read) Code(c *Codec) {
	c.Duration(&m.Timeout)
	m.Freshness.Code(c)
	reserveElements(c, m.Keys, func(key *[]byte) int { return len(*key) + elementOverheadBytes })
	codeKeys(c, &m.Keys)
}

// ReadReply holds one item for each requested key, from the snapshot at Version.
type ReadReply struct {
	Version uint64
	Items   []kv.Item
	// encoding is the input of a decoded reply above event.MaxCopiedFrameBytes, which a broker passes on without a copy.
	encoding []byte
}

// IsShared reports whether the reply is encoded as the bytes that it was decoded from. Its fields must then stay unchanged.
func (m *ReadReply) IsShared() bool { return m.encoding != nil }

// Type implements Message.
func (*ReadReply) Type() Type { return TypeReadReply }

// Code implements Layout.
func (m *ReadReply) Code(c *Codec) {
	switch {
	case c.isDecoding && len(c.buffer) > event.MaxCopiedFrameBytes:
		m.encoding = c.buffer
	case c.isDecoding:
		m.encoding = nil
	case m.IsShared():
		c.appendData(m.encoding)
		return
	}
	c.Uint64(&m.Version)
	codeItems(c, &m.Items)
}

func codeItem(c *Codec, item *kv.Item) {
	c.Uint64(&item.Version)
	Uint(c, &item.Size)
	c.Bytes(&item.Data)
}

// WaitKey asks for a ReadReply from a fresh enough snapshot in which Key is present.
// When Timeout passes first, the reply is an Error with CodeNotFresh.
type WaitKey struct {
	Timeout   time.Duration
	Freshness Freshness
	Key       []byte
	// See UserRequest.
	User uint32
}

// Type implements Message.
func (*WaitKey) Type() Type { return TypeWaitKey }

// Code implements Layout.
func (m *WaitKey) Code(c *Codec) {
	c.Duration(&m.Timeout)
	m.Freshness.Code(c)
	c.Bytes(&m.Key)
	c.OptionalUint32(&m.User)
}

// List asks for one page of the keys that start with Prefix. Later pages use
// ModeExact with the first page's version, and the previous page's Next as Start.
type List struct {
	Timeout   time.Duration
	Freshness Freshness
	Prefix    []byte
	Start     []byte
	// OneLevel folds the keys that have a "/" after Prefix into one entry for each component.
	OneLevel bool
	// KeysOnly omits Item.Data.
	KeysOnly bool
	// MaxEntries, unless it is zero, bounds the page further.
	MaxEntries uint32
	// End, unless it is empty, is an exclusive bound. It and the fields below need RevisionCapacity.
	End []byte
	// IsReverse asks for descending order. Later pages use the previous page's Next as End.
	IsReverse bool
	// IsCount asks for a CountReply with the number of keys from Start to End.
	IsCount bool
}

// MaxBoundBytes bounds List.Start and List.End. It admits the successor of the longest key.
const MaxBoundBytes = kv.MaxKeyBytes + 1

// HasTrailer reports whether m sets a field that needs RevisionCapacity.
func (m *List) HasTrailer() bool { return len(m.End) > 0 || m.IsReverse || m.IsCount }

// Validate checks the sizes and the combination of the fields.
func (m *List) Validate() error {
	if m.IsCount && m.OneLevel {
		return kv.Errorf(kv.CodeInvalidArgument, "a count is of keys, and does not take the one-level option")
	}
	return cmp.Or(kv.CheckLimit("prefix size in bytes", len(m.Prefix), kv.MaxKeyBytes),
		kv.CheckLimit("start key size in bytes", len(m.Start), MaxBoundBytes), kv.CheckLimit("end key size in bytes", len(m.End), MaxBoundBytes))
}

// Type implements Message.
func (*List) Type() Type { return TypeList }

// Code implements Layout.
func (m *List) Code(c *Codec) {
	c.Duration(&m.Timeout)
	m.Freshness.Code(c)
	c.Bytes(&m.Prefix)
	c.Bytes(&m.Start)
	c.Bool(&m.OneLevel)
	c.Bool(&m.KeysOnly)
	Uint(c, &m.MaxEntries)
	if c.HasTrailer(m.HasTrailer()) {
		c.Bytes(&m.End)
		c.Flags(&m.IsReverse, &m.IsCount)
	} else if c.isDecoding {
		m.End, m.IsReverse, m.IsCount = nil, false, false
	}
}

// CountReply answers a List with IsCount.
type CountReply struct{ Version, KeyCount uint64 }

// Type implements Message.
func (*CountReply) Type() Type { return TypeCountReply }

// Code implements Layout.
func (m *CountReply) Code(c *Codec) {
	c.Uint64(&m.Version)
	c.Uint64(&m.KeyCount)
}

// ListEntry is one key of a page. In a one-level listing, a zero Item marks a component.
type ListEntry struct {
	Key  []byte
	Item kv.Item
}

// ListReply is one page, in key order. Next is empty on the last page.
type ListReply struct {
	Version uint64
	Entries []ListEntry
	Next    []byte
}

// Type implements Message.
func (*ListReply) Type() Type { return TypeListReply }

// Code implements Layout.
func (m *ListReply) Code(c *Codec) {
	c.Uint64(&m.Version)
	Slice(c, &m.Entries, MaxPageEntries, func(c *Codec, entry *ListEntry) {
		c.Bytes(&entry.Key)
		codeItem(c, &entry.Item)
	})
	c.Bytes(&m.Next)
}

// ReadValue asks for bytes of a chunked item that was read from the snapshot at
// Version. It fails with CodeSnapshotExpired once the value has left the history window.
type ReadValue struct {
	Timeout  time.Duration
	Version  uint64
	Key      []byte
	Manifest Hash
	Offset   uint32
}

// Type implements Message.
func (*ReadValue) Type() Type { return TypeReadValue }

// Code implements Layout.
func (m *ReadValue) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.Uint64(&m.Version)
	c.Bytes(&m.Key)
	c.Array(m.Manifest[:])
	Uint(c, &m.Offset)
}

// ManifestOffset is the ReadValue.Offset that asks for the encoded manifest in place of the value's bytes.
const ManifestOffset = math.MaxUint32

// ValuePageBytes is the size of a ValueReply, unless the value ends sooner.
const ValuePageBytes = 512 << 10

// ValueReply holds the bytes that start at the requested offset.
type ValueReply struct {
	Data []byte
}

// Type implements Message.
func (*ValueReply) Type() Type { return TypeValueReply }

// Code implements Layout.
func (m *ValueReply) Code(c *Codec) {
	c.Bytes(&m.Data)
}

// PinDuration is how long a pin lasts without renewal, memory permitting.
const PinDuration = 15 * time.Second

// Pin asks a member to keep the snapshot at exactly Version for PinDuration.
type Pin struct {
	Timeout time.Duration
	Version uint64
	// User is the restricted user against whose share the pin counts, or zero. It is ignored unless a broker sends it.
	User uint32
	// IsTransient asks for a pin that serves one read of a recent version. It counts against no share, and displaces
	// no pin of another kind.
	IsTransient bool
	// IsReleased, from RevisionCapacity, has the effect of a Pin and its Unpin. An exact read takes such a pin.
	IsReleased bool
}

// Type implements Message.
func (*Pin) Type() Type { return TypePin }

// Code implements Layout.
func (m *Pin) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.Uint64(&m.Version)
	if c.isDecoding {
		m.User, m.IsTransient, m.IsReleased = 0, false, false
	}
	if !c.HasTrailer(m.User != 0 || m.IsTransient || m.IsReleased) {
		return
	}
	Uint(c, &m.User)
	if c.HasTrailer(m.IsTransient || m.IsReleased) {
		c.Flags(&m.IsTransient, &m.IsReleased)
	}
	if m.User == 0 && !m.IsTransient && !m.IsReleased {
		c.fail()
	}
}

// PinReply names the pinned snapshot.
type PinReply struct {
	Root Root
}

// Type implements Message.
func (*PinReply) Type() Type { return TypePinReply }

// Code implements Layout.
func (m *PinReply) Code(c *Codec) {
	m.Root.Code(c)
}

// Locator names a node by its hash and by a key whose path passes through it.
type Locator struct {
	Hash Hash
	Key  []byte
}

// Fetch asks for nodes of the snapshot at Version: for each locator, the path from
// its node down to its key's leaf. Only brokers may send it.
type Fetch struct {
	Timeout  time.Duration
	Version  uint64
	Locators []Locator
	// ReadAheadBytes asks for about that many bytes of the nodes that follow each path.
	ReadAheadBytes uint32
}

// Type implements Message.
func (*Fetch) Type() Type { return TypeFetch }

// Code implements Layout.
func (m *Fetch) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.Uint64(&m.Version)
	Slice(c, &m.Locators, kv.MaxReadKeys, func(c *Codec, locator *Locator) {
		c.Array(locator.Hash[:])
		c.Bytes(&locator.Key)
	})
	Uint(c, &m.ReadAheadBytes)
}

// FetchReply holds encoded nodes. It may be partial, but starts with the first locator's node.
type FetchReply struct {
	Nodes [][]byte
}

// Type implements Message.
func (*FetchReply) Type() Type { return TypeFetchReply }

// Code implements Layout.
func (m *FetchReply) Code(c *Codec) {
	Slice(c, &m.Nodes, MaxFetchNodes, (*Codec).Bytes)
}
