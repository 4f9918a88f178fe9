package wire

import (
	"math/bits"
	"slices"
	"time"
)

// maxSurveyResults is above the number of children of any server.
const maxSurveyResults = 1 << 16

// Survey asks a local broker to query every broker. The reply is a StatusReply that holds a kv.BrokerSurvey.
type Survey struct {
	Timeout time.Duration
}

// Type implements Message.
func (*Survey) Type() Type { return TypeSurvey }

// GetTimeout implements Request.
func (m *Survey) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *Survey) Code(c *Codec) { c.Duration(&m.Timeout) }

// SurveyQuery asks a node to report itself and the brokers below it. The surveying broker sends it to each
// member, and a server sends it to each subscriber. Any number of
// SurveyReport frames with its ID answer it, so a silent broker delays no other's result.
type SurveyQuery struct{}

// Type implements Message.
func (*SurveyQuery) Type() Type { return TypeSurveyQuery }

// Code implements Layout.
func (*SurveyQuery) Code(*Codec) {}

// SurveyState is what a SurveyResult says about a node.
type SurveyState uint8

// The survey states. Their values are part of the wire format.
const (
	// SurveyQueried announces that a result with SurveyAnswered is expected.
	SurveyQueried  SurveyState = 0
	SurveyAnswered SurveyState = 2
)

// SurveyResult describes one node. The sender of a report leaves its own name empty, in Name and in
// Parent, and the receiver fills in the authenticated one.
type SurveyResult struct {
	Name, Parent string
	State        SurveyState
	// Version and PendingRequestCount are the node's own.
	Version, PendingRequestCount uint64
	// RoundTripMicroseconds is from the parent's SurveyQuery to this result, on the parent's clock.
	// VersionLag is the parent's version at that time, less Version.
	RoundTripMicroseconds, VersionLag uint64
	// Release is the node's.
	Release string
	// Each loop of a relay has its own parent and children, and answers by itself. LoopCount is 0 for a node that
	// answers once, or if a node below RevisionIntegrity has forwarded the result.
	LoopIndex, LoopCount uint8
}

// AnsweredLoops holds a bit for each loop that has answered, by the name of its relay.
type AnsweredLoops map[string]uint64

// AddResult reports whether result is an answer, and all loops of its node have given one.
func (a AnsweredLoops) AddResult(result *SurveyResult) bool {
	if result.State != SurveyAnswered || result.LoopCount == 0 {
		return result.State == SurveyAnswered
	}
	a[result.Name] |= 1 << result.LoopIndex
	return bits.OnesCount64(a[result.Name]) >= int(result.LoopCount)
}

// SurveyReport answers a SurveyQuery. A node's own result comes no earlier than the SurveyQueried results of its children.
type SurveyReport struct {
	Results []SurveyResult
}

// Type implements Message.
func (*SurveyReport) Type() Type { return TypeSurveyReport }

// Code implements Layout.
func (m *SurveyReport) Code(c *Codec) {
	Slice(c, &m.Results, maxSurveyResults, func(c *Codec, result *SurveyResult) {
		c.String(&result.Name)
		c.String(&result.Parent)
		Uint(c, &result.State)
		c.Uint64(&result.Version)
		c.Uint64(&result.PendingRequestCount)
		c.Uint64(&result.RoundTripMicroseconds)
		c.Uint64(&result.VersionLag)
		if c.isDecoding {
			result.Release, result.LoopIndex, result.LoopCount = "", 0, 0
		}
	})
	hasLoops := slices.ContainsFunc(m.Results, func(result SurveyResult) bool { return result.LoopCount > 0 })
	if c.HasTrailer(hasLoops || slices.ContainsFunc(m.Results, func(result SurveyResult) bool { return result.Release != "" })) {
		for index := range m.Results {
			c.String(&m.Results[index].Release)
		}
	}
	if c.HasTrailer(hasLoops) {
		for index := range m.Results {
			Uint(c, &m.Results[index].LoopIndex)
			Uint(c, &m.Results[index].LoopCount)
		}
	}
}

// LimitToRevision clears the fields that a receiver of revision does not know, and returns m.
func (m *SurveyReport) LimitToRevision(revision uint32) *SurveyReport {
	for index := range m.Results {
		if revision < RevisionIntegrity {
			m.Results[index].LoopIndex, m.Results[index].LoopCount = 0, 0
		}
	}
	return m
}

// NameSender fills in what the report's sender left empty, and returns its own result, or nil.
func (m *SurveyReport) NameSender(sender string) (own *SurveyResult) {
	for index := range m.Results {
		if result := &m.Results[index]; result.Name == "" {
			result.Name, own = sender, result
		} else if result.Parent == "" {
			result.Parent = sender
		}
	}
	return own
}
