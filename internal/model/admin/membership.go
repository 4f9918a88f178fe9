package admin

// ChangeProgress is the leader's answer to an AddRequest, ReplaceRequest, RemoveRequest or TransferRequest that it did not refuse.
//
// Each of those states a goal, and the leader takes at most one step towards it. The administrator repeats
// the request until it is complete, so an interrupted command can run again.
// A refusal has kv.CodeConditionFailed if a brief delay of one member can cause it.
type ChangeProgress struct {
	// Waiting says what must happen next. It is empty once the request is complete.
	Waiting  string   `json:"waiting"`
	Leader   string   `json:"leader"`
	Voters   []string `json:"voters"`
	Learners []string `json:"learners"`
	// Spares is a subset of Learners.
	Spares []string `json:"spares,omitempty"`
	// Outgoing, unless empty, is one of Voters whose successor has been promoted.
	Outgoing string `json:"outgoing,omitempty"`
	// AddedID, unless zero, is the Raft ID that the new member has or is about to get. Each later attempt passes it back, so none undoes a removal.
	AddedID uint64 `json:"added_id,omitempty"`
}

// AddRequest adds a learner and, unless IsLearner, promotes it once it has caught up.
type AddRequest struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	IsLearner bool   `json:"is_learner"`
	// IsSpare implies IsLearner. The leader promotes a spare in place of a failed voter, so a voter also completes the request.
	IsSpare bool `json:"is_spare,omitempty"`
	// AddedID is that of the last ChangeProgress.
	AddedID uint64 `json:"added_id,omitempty"`
}

// Kind implements Request.
func (AddRequest) Kind() string { return "add-member" }

// ReplaceRequest adds a learner unless Name is a member, gives it the role of OldName once it has caught up, and removes OldName.
// From feature level 8, the leader records that in the membership, and completes it without further requests.
type ReplaceRequest struct {
	OldName string `json:"old_name"`
	Name    string `json:"name"`
	Address string `json:"address"`
	// AddedID is that of the last ChangeProgress.
	AddedID uint64 `json:"added_id,omitempty"`
}

// Kind implements Request.
func (ReplaceRequest) Kind() string { return "replace-member" }

// RemoveRequest removes a voter or a learner.
type RemoveRequest struct {
	Name string `json:"name"`
	// IsWithdrawal refuses the removal of a voter. It needs feature level 8, below which no leader promotes a successor by itself.
	IsWithdrawal bool `json:"withdrawal,omitempty"`
}

// Kind implements Request.
func (RemoveRequest) Kind() string { return "remove-member" }

// LateWithdrawalRefusal is the message with which the leader refuses RemoveRequest.IsWithdrawal.
const LateWithdrawalRefusal = "the successor has become a voter, so its replacement cannot be withdrawn"

// TransferRequest makes To the leader or, if To is empty, any voter but From. The zero value changes nothing.
type TransferRequest struct {
	To   string `json:"to"`
	From string `json:"from"`
}

// Kind implements Request.
func (TransferRequest) Kind() string { return "transfer-leader" }
