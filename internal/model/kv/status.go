package kv

// Roles that a member can have in a Status.
const (
	RoleLeader      = "leader"
	RoleFollower    = "follower"
	RoleLearner     = "learner"
	RoleRecovering  = "recovering"
	RoleUnreachable = "unreachable"
)

// Values of MemberStatus.SlowReason.
const (
	// SlowEchoes means that most other followers list the member in SlowPeers.
	SlowEchoes = "echoes"
	// SlowLag and SlowAcknowledgments mean that this field of its FollowerStatus is clearly above the best follower's.
	// SlowLag also applies to a lag of StallSeconds behind the leader's durable log.
	SlowLag             = "lag"
	SlowAcknowledgments = "acknowledgments"
)

// StallSeconds is the wait of a log entry that counts as an outage. It exceeds the time that the replacement of a stalled leader takes.
const StallSeconds = 5

// Status describes the store, as seen by the member that answered.
type Status struct {
	StoreID  string         `json:"store_id"`
	Version  uint64         `json:"version"`
	RootHash string         `json:"root_hash"`
	KeyCount uint64         `json:"key_count"`
	Members  []MemberStatus `json:"members"`
	// FeatureLevel is the level at which the log is applied.
	FeatureLevel uint32      `json:"feature_level"`
	Memory       MemoryUsage `json:"memory,omitzero"`
	// Broker describes the credentials of the last broker that forwarded the status.
	Broker *Expiry `json:"broker_credentials,omitempty"`
	// AwaitedMembers names the members that recovery needs before writes resume.
	AwaitedMembers []string `json:"awaited_members,omitempty"`
}

// FindCurrentGeneration returns the highest MemberStatus.CurrentGeneration.
func (s *Status) FindCurrentGeneration() (generation uint64) {
	for index := range s.Members {
		generation = max(generation, s.Members[index].CurrentGeneration)
	}
	return generation
}

// MemberStatus describes one member of the commit group.
type MemberStatus struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	Version  uint64 `json:"version"`
	RootHash string `json:"root_hash"`
	// Address, IsVoter and IsSpare come from the replicated membership.
	Address string `json:"address,omitempty"`
	IsVoter bool   `json:"voter"`
	// IsSpare is set for a learner that the leader promotes in place of a failed voter.
	IsSpare bool `json:"spare,omitempty"`
	// IsOutgoing is set for a voter whose successor has been promoted. Release 0.9.0 never sets it.
	IsOutgoing bool `json:"outgoing,omitempty"`
	// Predecessor names the member that this one is to replace.
	Predecessor string `json:"predecessor,omitempty"`
	// IsMembershipLearned means that the member's log ends before the newest membership that it knows, which is from a peer.
	IsMembershipLearned bool `json:"membership_learned,omitempty"`
	// SupportedFeatureLevel is the highest level of the member's release.
	SupportedFeatureLevel uint32 `json:"supported_feature_level,omitempty"`
	// LogEnd is zero for a member that is unreachable or has no log.
	LogEnd LogEnd `json:"log_end,omitzero"`
	// CurrentGeneration is the highest generation of a store that the member knows to have been in use.
	CurrentGeneration uint64 `json:"current_generation,omitempty"`
	// OtherStoreID is set if the member's log is not of the store that the other rows describe. Its role is then RoleRecovering.
	OtherStoreID string `json:"other_store_id,omitempty"`
	// HasLostCommit means that the member has proof that the voters lack a confirmed commit. Its role is then RoleRecovering, or it has no leader.
	HasLostCommit bool `json:"lost_commit,omitempty"`
	// LacksDisks means that all voters answer the member, and too few of them have a disk that a recovery can trust.
	LacksDisks bool `json:"lacks_disks,omitempty"`
	// MemoryLimit is the member's own. It is zero for an unreachable member.
	MemoryLimit MemoryLimit `json:"memory_limit,omitzero"`
	// Credentials is nil for an unreachable member.
	Credentials *Expiry `json:"credentials,omitempty"`
	// UnixTime is the member's wall clock, in seconds. Release 0.9.0 omits it.
	UnixTime int64 `json:"unix_time,omitempty"`
	// Counters holds totals since the process started, such as "fetched_nodes".
	Counters map[string]uint64 `json:"counters,omitempty"`
	// SlowReason is empty unless the member is clearly slower than the others.
	SlowReason string `json:"slow_reason,omitempty"`
	// SlowPeers names the members that answer this follower's echoes decisively later than another does.
	SlowPeers []string `json:"slow_peers,omitempty"`
	// Followers is set for the leader.
	Followers []FollowerStatus `json:"followers,omitempty"`
	// CommitLagSeconds is, for the leader, the age of its oldest entry that a majority has not synced.
	CommitLagSeconds float64 `json:"commit_lag_seconds,omitempty"`
}

// FollowerStatus describes the leader's replication to one other member.
type FollowerStatus struct {
	Name string `json:"name"`
	// LagEntryCount is the number of committed entries that the member has not acknowledged.
	LagEntryCount uint64 `json:"lag_entries"`
	// LagSeconds is the age of this leader's oldest entry that the member has not acknowledged.
	LagSeconds float64 `json:"lag_seconds"`
	// AcknowledgmentSeconds is the median time from a proposal to its acknowledgment, or zero with too few recent ones.
	AcknowledgmentSeconds float64 `json:"acknowledgment_seconds"`
}

// LogEnd identifies the last entry on a member's disk.
type LogEnd struct {
	StoreID string `json:"store_id"`
	Term    uint64 `json:"term"`
	Index   uint64 `json:"index"`
	// Generation is that of StoreID.
	Generation uint64 `json:"generation,omitempty"`
	// OriginStoreID and OriginGeneration describe the store that wrote the entry. It differs until StoreID has elected a leader.
	OriginStoreID    string `json:"origin_store_id,omitempty"`
	OriginGeneration uint64 `json:"origin_generation,omitempty"`
	// ParentGeneration is that of the log which a forced recovery continued as StoreID.
	ParentGeneration uint64 `json:"parent_generation,omitempty"`
	// CommitTerm and CommitIndex identify the last entry that the member knows to be committed. Release 0.9.0 omits them.
	CommitTerm  uint64 `json:"commit_term,omitempty"`
	CommitIndex uint64 `json:"commit_index,omitempty"`
	// AppliedIndex is the log index of MemberStatus.Version, and TimelineID identifies the leader that assigned it. Release 0.9.0 omits them.
	AppliedIndex uint64 `json:"applied_index,omitempty"`
	TimelineID   uint64 `json:"timeline_id,omitempty,string"`
}
