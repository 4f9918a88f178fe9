package wire

import "time"

// TypeOffer is experimental. See journal/allgather.md.
const TypeOffer Type = 100

// Offer has every member keep the chunks and the manifest of a value in memory, outside the log. A ValueReply without data answers it.
type Offer struct {
	Timeout time.Duration
	Nodes   [][]byte
}

// Type implements Message.
func (*Offer) Type() Type { return TypeOffer }

// GetTimeout implements Request.
func (m *Offer) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *Offer) Code(c *Codec) {
	c.Duration(&m.Timeout)
	Slice(c, &m.Nodes, MaxFetchNodes, (*Codec).Bytes)
}
