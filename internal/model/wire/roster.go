package wire

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
)

// Denial refuses the certificates of Name, which is in lowercase, whose generation is below MinGeneration.
type Denial struct {
	Name          string `json:"name"`
	MinGeneration uint32 `json:"min_generation"`
}

// Denials is immutable, and has one element for each name, in order. Denials only accumulate, so they merge in any order.
type Denials []Denial

// Code implements Layout.
func (d *Denials) Code(c *Codec) {
	Slice(c, (*[]Denial)(d), math.MaxInt32, func(c *Codec, denial *Denial) {
		c.String(&denial.Name)
		Uint(c, &denial.MinGeneration)
	})
}

// GetMinGeneration returns the lowest accepted generation of name.
func (d Denials) GetMinGeneration(name string) uint32 {
	index, isFound := slices.BinarySearchFunc(d, strings.ToLower(name), func(denial Denial, name string) int { return cmp.Compare(denial.Name, name) })
	if !isFound {
		return 0
	}
	return d[index].MinGeneration
}

// Merge returns the denials that refuse whatever d or added does, and whether that is more than d. added may have any order and case.
func (d Denials) Merge(added []Denial) (merged Denials, hasChanged bool) {
	for _, denial := range added {
		if denial.MinGeneration > d.GetMinGeneration(denial.Name) {
			merged = append(merged, Denial{strings.ToLower(denial.Name), denial.MinGeneration})
		}
	}
	if merged == nil {
		return d, false
	}
	merged = append(merged, d...)
	slices.SortFunc(merged, func(a, b Denial) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.MinGeneration, a.MinGeneration))
	})
	return slices.CompactFunc(merged, func(a, b Denial) bool { return a.Name == b.Name }), true
}

// RosterMember is one member in a Roster.
type RosterMember struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// IsRecorded means that a membership change has stored Address. Otherwise it is from the sender's cluster file.
	IsRecorded bool `json:"recorded"`
}

// SelectAddress returns the address to dial. fileAddress is the member's in the dialer's cluster file, or empty.
func (m RosterMember) SelectAddress(fileAddress string) string {
	if m.IsRecorded {
		return m.Address
	}
	return cmp.Or(fileAddress, m.Address)
}

// ListNames returns the name of each of members.
func ListNames(members []RosterMember) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

// maxRosterMemberCount is base.MaxMemberCount.
const maxRosterMemberCount = 64

// Roster lists the members of a store and the denied certificates. It is immutable. A subscriber of RevisionCapacity
// receives it with ID 0, after the Welcome and after each change. It only says whom to dial, and never selects a store.
type Roster struct {
	Store      kv.StoreID `json:"store"`
	Generation uint64     `json:"generation"`
	// Version counts the membership changes of Store.
	Version uint64         `json:"version"`
	Members []RosterMember `json:"members"`
	Denials Denials        `json:"denials"`
	// IsBootstrapped means that a bootstrap chose Generation, so no cluster file need name it, and that the store has several voters.
	// A sole voter may be one machine's mistake. It is sent from RevisionIntegrity on.
	IsBootstrapped bool `json:"bootstrapped,omitempty"`
}

// Type implements Message.
func (*Roster) Type() Type { return TypeRoster }

// Code implements Layout.
func (m *Roster) Code(c *Codec) {
	Uint(c, &m.Store)
	c.Uint64(&m.Generation)
	c.Uint64(&m.Version)
	Slice(c, &m.Members, maxRosterMemberCount, func(c *Codec, member *RosterMember) {
		c.String(&member.Name)
		c.String(&member.Address)
		c.Bool(&member.IsRecorded)
	})
	m.Denials.Code(c)
	if c.HasTrailer(m.IsBootstrapped) {
		c.Bool(&m.IsBootstrapped)
	}
}

// LimitToRevision returns m, or a copy without the fields that a receiver of revision does not know.
func (m *Roster) LimitToRevision(revision uint32) *Roster {
	if revision >= RevisionIntegrity || !m.IsBootstrapped {
		return m
	}
	limited := *m
	limited.IsBootstrapped = false
	return &limited
}

// IsOutdatedBy reports whether the members of next, which is of the store in use, replace those of m. m may be nil.
func (m *Roster) IsOutdatedBy(next *Roster) bool {
	if m == nil || next.Store != m.Store {
		return true
	}
	return next.Version > m.Version || next.Version == m.Version && (len(m.Members) == 0 || next.IsBootstrapped && !m.IsBootstrapped)
}

// Follow returns the later list of members with the denials of both, or m itself if next adds nothing. m may be nil.
// next must be of the store in use, whose members replace those of any other store.
func (m *Roster) Follow(next *Roster) *Roster {
	denials, hasNewDenials := m.GetDenials().Merge(next.Denials)
	merged := *cmp.Or(m, new(Roster))
	if len(next.Members) > 0 && m.IsOutdatedBy(next) {
		merged = *next
	} else if !hasNewDenials {
		return m
	}
	merged.Denials = denials
	return &merged
}

// GetMinGeneration returns the lowest generation that a node with the saved roster m, which may be nil, adopts after its restart.
// The members' cluster files keep out the stores that a restore or a forced recovery has replaced, and nothing else does that for a bootstrap.
func (m *Roster) GetMinGeneration() uint64 {
	if m == nil || !m.IsBootstrapped {
		return 0
	}
	return m.Generation
}

// ListMembers returns nil if m is nil, or of a store below minGeneration.
func (m *Roster) ListMembers(minGeneration uint64) []RosterMember {
	if m == nil || m.Generation < minGeneration {
		return nil
	}
	return m.Members
}

// GetDenials returns nil if m is nil.
func (m *Roster) GetDenials() Denials {
	if m == nil {
		return nil
	}
	return m.Denials
}
