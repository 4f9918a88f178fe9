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
}

// IsBefore reports whether a roster with the given fields replaces the members of m. Stores of one generation have no order, so either replaces the other.
func (m *Roster) IsBefore(store kv.StoreID, generation, version uint64) bool {
	return store == m.Store && version > m.Version || store != m.Store && generation >= m.Generation
}

// Merge returns the later list of members with the denials of both, or m itself if next adds nothing. Either may be nil.
func (m *Roster) Merge(next *Roster) *Roster {
	if next == nil {
		return m
	}
	current := cmp.Or(m, new(Roster))
	merged := *current
	isLater := len(next.Members) > 0 && current.IsBefore(next.Store, next.Generation, next.Version)
	if isLater {
		merged = *next
	}
	denials, hasNewDenials := current.Denials.Merge(next.Denials)
	if !isLater && !hasNewDenials {
		return m
	}
	merged.Denials = denials
	return &merged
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
