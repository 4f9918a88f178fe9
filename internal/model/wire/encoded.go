package wire

import (
	"encoding/binary"
	"iter"
	"math"

	"holloway.example/rootcast/internal/model/kv"
)

// The replies of large transfers stay encoded in memory, because a slice for each element would keep the garbage collector busy.

// EncodedFetchReply is the encoding of a FetchReply. SendFrame does not copy it, so nobody may modify it.
type EncodedFetchReply struct{ Encoding []byte }

// Type implements Message.
func (*EncodedFetchReply) Type() Type { return TypeFetchReply }

// Code implements Layout.
func (m *EncodedFetchReply) Code(c *Codec) {
	switch {
	case c.isDecoding:
		m.Encoding = c.take(uint64(len(c.buffer)))
	case c.mayShare:
		c.shared, c.sharedOffset, c.mayShare = m.Encoding, len(c.buffer), false
	default:
		c.buffer = append(c.buffer, m.Encoding...)
	}
}

// VisitFetchedNodes calls visit with the range of each node in encoding, that of a FetchReply.
func VisitFetchedNodes(encoding []byte, visit func(start, end int)) error {
	c := Codec{buffer: encoding, isDecoding: true}
	for range c.takeCount(MaxFetchNodes) {
		if node := c.take(c.takeUvarint()); !c.hasFailed {
			end := len(encoding) - len(c.buffer)
			visit(end-len(node), end)
		}
	}
	return c.finishDecoding()
}

// EncodedListReply is a ListReply whose entries are encoded.
type EncodedListReply struct {
	Version    uint64
	EntryCount int
	Entries    []byte
	Next       []byte
}

// Type implements Message.
func (*EncodedListReply) Type() Type { return TypeListReply }

// Code implements Layout.
func (m *EncodedListReply) Code(c *Codec) {
	c.Uint64(&m.Version)
	if c.isDecoding {
		m.EntryCount = c.takeCount(MaxPageEntries)
		rest, isValid := c.buffer, true
		for index := 0; index < m.EntryCount && isValid; index++ {
			_, _, rest, isValid = cutListEntry(rest)
		}
		if m.Entries = c.take(uint64(len(c.buffer) - len(rest))); !isValid {
			c.fail()
		}
	} else {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(m.EntryCount)), m.Entries...)
	}
	c.Bytes(&m.Next)
}

// AppendEntry adds an entry to the page.
func (m *EncodedListReply) AppendEntry(key []byte, item kv.Item) {
	entries := append(appendSize(m.Entries, uint64(len(key))), key...)
	entries = appendSize(binary.AppendUvarint(entries, item.Version), uint64(item.Size))
	m.Entries = append(appendSize(entries, uint64(len(item.Data))), item.Data...)
	m.EntryCount++
}

// All yields the entries' keys and items, which alias Entries.
func (m *EncodedListReply) All() iter.Seq2[[]byte, kv.Item] {
	return func(yield func([]byte, kv.Item) bool) {
		key, item, rest, isValid := cutListEntry(m.Entries)
		for isValid && yield(key, item) {
			key, item, rest, isValid = cutListEntry(rest)
		}
	}
}

func cutListEntry(entries []byte) (key []byte, item kv.Item, rest []byte, isValid bool) {
	key, rest, isValid = cutBytes(entries)
	version, versionBytes := binary.Uvarint(rest)
	size, sizeBytes := peekSize(rest[max(versionBytes, 0):])
	if !isValid || versionBytes <= 0 || sizeBytes <= 0 || size > math.MaxUint32 {
		return nil, kv.Item{}, nil, false
	}
	item = kv.Item{Version: version, Size: uint32(size)}
	item.Data, rest, isValid = cutBytes(rest[versionBytes+sizeBytes:])
	return key, item, rest, isValid
}
