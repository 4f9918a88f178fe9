package wire

import (
	"cmp"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// MaxTimelineCount is the number of timelines that a store remembers.
const MaxTimelineCount = 64

// Timeline is a run of versions that one leader has assigned. Its ID is random, because members whose disks were
// rolled back repeat Raft's terms. So two histories that give a version the same timeline agree up to that version.
type Timeline struct {
	ID uint64
	// PreviousVersion precedes the timeline's first version.
	PreviousVersion uint64
}

// Timelines holds the newest timelines of a committed history. It is immutable, and nil is an empty list.
// A subscriber of RevisionIntegrity receives it with ID 0, before the first Welcome or Announce that it describes.
type Timelines struct {
	// List is in strictly ascending order of PreviousVersion.
	List []Timeline
}

// Type implements Message.
func (*Timelines) Type() Type { return TypeTimelines }

// Code implements Layout.
func (m *Timelines) Code(c *Codec) {
	Slice(c, &m.List, MaxTimelineCount, func(c *Codec, timeline *Timeline) {
		c.Uint64(&timeline.ID)
		c.Uint64(&timeline.PreviousVersion)
	})
}

// listUpTo returns the timelines that start at or before version.
func (m *Timelines) listUpTo(version uint64) []Timeline {
	if m == nil {
		return nil
	}
	count, _ := slices.BinarySearchFunc(m.List, version, func(timeline Timeline, version uint64) int { return cmp.Compare(timeline.PreviousVersion, version) })
	return m.List[:count]
}

// Append returns the list that ends with next. It drops the last timeline if that has no version, and the oldest if the list is full.
func (m *Timelines) Append(next Timeline) *Timelines {
	kept := m.listUpTo(next.PreviousVersion)
	return &Timelines{List: slices.Concat(kept[max(len(kept)+1-MaxTimelineCount, 0):], []Timeline{next})}
}

// FindID returns the ID of the timeline that assigned version, or 0 if m does not reach back to it. The history of m must have reached version.
func (m *Timelines) FindID(version uint64) uint64 {
	if started := m.listUpTo(version); len(started) > 0 {
		return started[len(started)-1].ID
	}
	return 0
}

// FindReassignedVersion returns a version of seen at which the history of m, which has reached headVersion, is known to have another state, or 0.
func (m *Timelines) FindReassignedVersion(headVersion uint64, seen *Evidence) uint64 {
	for _, assigned := range []AssignedVersion{{seen.Head.Version, seen.TimelineID}, seen.Acknowledged} {
		if id := m.FindID(assigned.Version); headVersion >= assigned.Version && id != 0 && assigned.TimelineID != 0 && id != assigned.TimelineID {
			return assigned.Version
		}
	}
	return 0
}

// AssignedVersion is a version with the ID of the timeline that assigned it.
type AssignedVersion struct{ Version, TimelineID uint64 }

// ReplyTimeline gives the CommitReply.TimelineID of the replies that follow it on a connection, which starts with 0.
// A broker of RevisionIntegrity receives it with ID 0. Timelines cannot serve for this, since a reply precedes the head that has its version.
type ReplyTimeline struct{ ID uint64 }

// Type implements Message.
func (*ReplyTimeline) Type() Type { return TypeReplyTimeline }

// Code implements Layout.
func (m *ReplyTimeline) Code(c *Codec) { c.Uint64(&m.ID) }

// Evidence is what a broker knows to be committed. It has all of that from its parents, and none from a client.
//
// A broker sends it with ID 0 as soon as it has a Welcome of RevisionIntegrity, and it has no reply.
// A relay also passes on the Evidence of a child that its own history lacks.
type Evidence struct {
	// Witness names the broker, if that is not the sender.
	Witness string
	// Head is the broker's snapshot, and TimelineID the result of Timelines.FindID for it.
	Head       kv.Token
	TimelineID uint64
	// NewestVersion is the highest version of Head.Store that the broker has heard of, as in the reply to a commit.
	NewestVersion uint64
	// Acknowledged is the highest version of Head.Store in a CommitReply that had a timeline.
	Acknowledged AssignedVersion
	// RosterStore and RosterVersion identify the broker's Roster, which outlives a restart.
	RosterStore   kv.StoreID
	RosterVersion uint64
	// MinGeneration is the lowest generation that the broker adopts.
	MinGeneration uint64
}

// Type implements Message.
func (*Evidence) Type() Type { return TypeEvidence }

// Code implements Layout.
func (m *Evidence) Code(c *Codec) {
	c.String(&m.Witness)
	Uint(c, &m.Head.Store)
	c.Uint64(&m.Head.Version)
	c.Uint64(&m.TimelineID)
	c.Uint64(&m.NewestVersion)
	c.Uint64(&m.Acknowledged.Version)
	c.Uint64(&m.Acknowledged.TimelineID)
	Uint(c, &m.RosterStore)
	c.Uint64(&m.RosterVersion)
	c.Uint64(&m.MinGeneration)
}
