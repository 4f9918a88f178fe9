// Package wire defines the messages between a client or child broker and its
// parent, and the codec that all of Rootcast's formats use.
//
// A frame is a Type byte, a request ID as a varint, and the message's fields. The
// dialer sends Hello first and receives Welcome or Error. Each later request has
// a nonzero ID and receives exactly one reply with that ID, or Error, in any
// order. An Error with ID 0 precedes the end of the connection.
//
// A connection belongs to the store named in Welcome, so later messages carry
// versions rather than tokens. A server that changes stores closes its connections.
package wire

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// ProtocolVersion is the version of the frames in this package.
const ProtocolVersion = 1

// Type identifies the message in a frame.
type Type uint8

// The message types. Their values are part of the wire format.
const (
	TypeHello Type = iota + 1
	TypeWelcome
	TypeError
	TypeAnnounce
	TypeRead
	TypeReadReply
	TypeWaitKey
	TypeList
	TypeListReply
	TypeReadValue
	TypeValueReply
	TypePin
	TypePinReply
	TypeFetch
	TypeFetchReply
	TypeCommit
	TypeCommitReply
	TypeReadIndex
	TypeReadIndexReply
	TypeArrive
	TypeArriveReply
	TypeStatus
	TypeStatusReply
	TypeRenew
	TypeRenewReply
	TypeWatch
	TypeWatchReply
	TypePolicy
	TypeSurvey
	TypeSurveyQuery
	TypeSurveyReport
	TypeArrivalSets
	TypeWithdraw
	TypeInspect
	TypeInspectReply
	TypeListGrants
	TypeGrantsReply
	TypeProgress
	TypeUnpin
	TypeFence
	TypeFenceReply
	TypeCountReply
	TypeReserve
	TypeReserveReply
	TypeUsageQuery
	TypeUsageReport
	TypeListWaits
	TypeGrantUsers
	TypeReceipt
)

// The types of the messages that describe a store's members and history.
const (
	TypeRoster Type = iota + 60
	TypeTimelines
	TypeEvidence
	TypeReplyTimeline
)

// Message is the content of a frame.
type Message interface {
	Layout
	Type() Type
}

// AppendFrame appends the frame of message to buffer.
func (c *Codec) AppendFrame(buffer []byte, id uint64, message Message) []byte {
	return c.Append(appendFrameHeader(buffer, id, message), message)
}

func appendFrameHeader(buffer []byte, id uint64, message Message) []byte {
	return binary.AppendUvarint(append(buffer, byte(message.Type())), id)
}

// SplitFrame returns a frame's type, its request ID, and the body for Codec.Parse.
func SplitFrame(frame []byte) (messageType Type, id uint64, body []byte, err error) {
	if len(frame) == 0 {
		return 0, 0, nil, ErrMalformed
	}
	id, size := binary.Uvarint(frame[1:])
	if size <= 0 {
		return 0, 0, nil, ErrMalformed
	}
	return Type(frame[0]), id, frame[1+size:], nil
}

// Hash is the SHA-256 digest of a tree node.
type Hash = [32]byte

// Root identifies a snapshot and its hash tree.
type Root struct {
	Version uint64
	Hash    Hash
}

// Code implements Layout.
func (m *Root) Code(c *Codec) {
	c.Uint64(&m.Version)
	c.Array(m.Hash[:])
}

// Hello opens a connection. Its frame's ID is the dialer's Revision, and the reply has ID 0. Protocol is the first field in every protocol version.
type Hello struct {
	Protocol uint32
	// Subscribe asks for announcements. Only brokers may set it.
	Subscribe bool
	// WithPolicy asks for Policy messages. Only brokers receive them.
	WithPolicy bool
	// NamesUsers limits those to the users of GrantUsers. It has that meaning only from RevisionCapacity on.
	NamesUsers bool
	// OmittedFlagCount is the number of unset revision flags. It is zero except in a Hello of release 0.8.0 or earlier.
	OmittedFlagCount uint8
	// IsStandby declines heartbeats.
	IsStandby bool
	// Since is the subscriber's snapshot, from which announcements continue if it is of the server's store.
	Since kv.Token
	// Filter lets announcements omit the keys that this connection has not read.
	// The subscriber must start with no entries, and have no children.
	Filter bool
	// User, unless it is zero, restricts the connection to that Unix user's access. The dialer needs full access.
	User uint32
}

// Type implements Message.
func (*Hello) Type() Type { return TypeHello }

// Code implements Layout.
func (m *Hello) Code(c *Codec) {
	Uint(c, &m.Protocol)
	var flags [revisionFlagCount]bool
	for index := range flags {
		flags[index] = index+int(m.OmittedFlagCount) < revisionFlagCount
	}
	c.Flags(&m.Subscribe, &m.WithPolicy, &m.NamesUsers, &flags[0], &m.IsStandby, &flags[1], &flags[2], &flags[3])
	if c.isDecoding {
		m.OmittedFlagCount = uint8(revisionFlagCount - slices.Index(append(flags[:], false), false))
	}
	Uint(c, &m.Since.Store)
	c.Uint64(&m.Since.Version)
	c.Bool(&m.Filter)
	c.OptionalUint32(&m.User)
}

// Welcome accepts a connection. Store is zero while the server has no root; the
// connection then serves only Status, and is closed when the server gets a root.
type Welcome struct {
	Store kv.StoreID
	Head  Head
	// Revision is the highest that both the server and the dialer have.
	Revision uint32
	// Succession is sent only to a broker of RevisionCapacity.
	Succession Succession
	// MergerID is random for each process. It is sent only to a client of RevisionCapacity, which may then send Fence.
	MergerID uint64
}

// Type implements Message.
func (*Welcome) Type() Type { return TypeWelcome }

// Code implements Layout.
func (m *Welcome) Code(c *Codec) {
	Uint(c, &m.Store)
	m.Head.Code(c)
	c.OptionalUint32(&m.Revision)
	if c.isDecoding {
		m.Succession, m.MergerID = Succession{}, 0
	}
	if c.HasTrailer(m.Succession.Generation > 0 || m.MergerID != 0) && !c.SkipStoreList() {
		c.Uint64(&m.Succession.Generation)
		c.String(&m.Succession.Members)
		if c.HasTrailer(m.MergerID != 0) {
			c.Uint64(&m.MergerID)
		}
	}
}

// Succession lets a broker decide whether a store replaces its own. It is zero for a store of generation 0.
type Succession struct {
	Generation uint64
	// Members holds the names of the store's members, separated by spaces. A relay omits it.
	Members string
}

// Head is the newest state that a server knows.
type Head struct {
	Root Root
	// LogIndex is an applied Raft index, for CommitBody.RecentIndex.
	LogIndex uint64
	// QuorumAge is the time since the member at the top of this branch had contact with a majority.
	QuorumAge time.Duration
	// Leader is the name of the Raft leader, if the server is a member that knows one.
	Leader string
}

// Code implements Layout.
func (m *Head) Code(c *Codec) {
	m.Root.Code(c)
	c.Uint64(&m.LogIndex)
	c.Duration(&m.QuorumAge)
	c.String(&m.Leader)
}

// Announce tells a subscriber the server's head, with ID 0. One precedes any reply
// if the head has changed, and it repeats as a heartbeat.
type Announce struct {
	Head    Head
	Changes Changes
	// FallbackRoot, unless zero, is the root of the branch's member, which is behind Head and has no majority.
	FallbackRoot Root
}

// Type implements Message.
func (*Announce) Type() Type { return TypeAnnounce }

// Code implements Layout.
func (m *Announce) Code(c *Codec) {
	m.Head.Code(c)
	c.Uint64(&m.Changes.From)
	c.Bytes(&m.Changes.Keys)
	c.Bytes(&m.Changes.Directories)
	if c.HasTrailer(m.FallbackRoot.Version != 0) {
		m.FallbackRoot.Code(c)
	}
}

// FingerprintBytes is the size of a little-endian fingerprint in Changes.
const FingerprintBytes = 4

// Changes covers every write after version From, up to a head. Any superset is
// safe. A receiver whose version is below From must assume that everything changed.
type Changes struct {
	From uint64
	// Keys and Directories hold the fingerprints of written keys and of deleted directories.
	Keys, Directories []byte
}

// Error is the reply to a request that failed.
//
// For a Commit, CodeOutcomeUnknown means that this attempt may be in the log, and
// the same body may be sent again. Any other code means that this attempt is not.
type Error struct {
	Cause kv.Error
}

// NewError converts err. An error without a code becomes CodeUnavailable.
func NewError(err error) *Error {
	if coded, ok := errors.AsType[*kv.Error](err); ok {
		return &Error{Cause: *coded}
	}
	return &Error{Cause: kv.Error{Code: kv.CodeUnavailable, Message: err.Error()}}
}

// Type implements Message.
func (*Error) Type() Type { return TypeError }

// Code implements Layout.
func (m *Error) Code(c *Codec) {
	Uint(c, &m.Cause.Code)
	c.String(&m.Cause.Message)
}

// Status asks for a StatusReply.
type Status struct {
	Timeout time.Duration
}

// Type implements Message.
func (*Status) Type() Type { return TypeStatus }

// Code implements Layout.
func (m *Status) Code(c *Codec) { c.Duration(&m.Timeout) }

// StatusReply holds a kv.Status as JSON.
type StatusReply struct {
	JSON []byte
}

// Type implements Message.
func (*StatusReply) Type() Type { return TypeStatusReply }

// Code implements Layout.
func (m *StatusReply) Code(c *Codec) { c.Bytes(&m.JSON) }
