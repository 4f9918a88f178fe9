package admin

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

const (
	// StallTimeout ends a backup or a restore that makes no progress, because either retains up to a copy of the store.
	StallTimeout = time.Minute
	// RestoreWindow bounds the unacknowledged steps of a restore.
	RestoreWindow = 8

	// RestoreSparesLevel is the kv.MemberStatus.SupportedFeatureLevel from which a member accepts RestoreRequest.Spares.
	RestoreSparesLevel = 8

	maxStepRecordCount = 1 << 16
)

// BackupRequest asks a member for a backup of every commit that was acknowledged before the request.
// The data frames of the answer, concatenated, are a backup file.
type BackupRequest struct {
	// AllowLeader lets the leader serve it. Every commit waits for the leader, but not for a slow follower.
	AllowLeader bool `json:"allow_leader"`
}

// Kind implements Request.
func (BackupRequest) Kind() string { return "backup" }

// RestoreRequest reserves a member whose data directory is empty, until the call ends. RestoreSteps follow it.
// An empty data frame acknowledges the request and each step but RestoreCommit, which ends the call.
type RestoreRequest struct {
	// Store is the new store's ID. It must be random, and never be sent in a second restore:
	// the member takes part in that store at once, as one that has never voted there.
	Store kv.StoreID `json:"store"`
	// Members tells, for the name of each member that receives this restore, whether it votes.
	Members map[string]bool `json:"members"`
	// Spares tells the same of spares. It is nil if the command or any member is of release 0.9.0.
	Spares map[string]bool `json:"spares,omitempty"`
	// Generation is the new store's. It must exceed every kv.MemberStatus.CurrentGeneration.
	Generation uint64 `json:"generation"`
	// FirstVersion is a lower bound on the new store's version.
	FirstVersion uint64 `json:"first_version"`
}

// Kind implements Request.
func (RestoreRequest) Kind() string { return "restore" }

// RestoreAction is what a RestoreStep asks for.
type RestoreAction uint8

// The actions, in the order of a restore. Only RestoreCommit writes to the disk.
const (
	RestoreImport RestoreAction = iota + 1 // adds records to a state machine in memory; repeats
	RestoreVerify                          // checks the root hash and the digest
	RestoreCommit                          // creates the data directory
)

// RestoreStep is a frame that follows a RestoreRequest.
type RestoreStep struct {
	Action  RestoreAction
	Records [][]byte
}

// Code implements wire.Layout.
func (m *RestoreStep) Code(c *wire.Codec) {
	wire.Uint(c, &m.Action)
	wire.Slice(c, &m.Records, maxStepRecordCount, (*wire.Codec).Bytes)
}
