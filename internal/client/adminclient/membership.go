package adminclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// maxLagRefusals is the number of consecutive answers, over about 3 s, after which a lagging member fails a change.
	maxLagRefusals = 15
	// changeReplyTimeout abandons a member that stalls after the handshake. A working one answers within a second.
	changeReplyTimeout = 5 * time.Second
)

// ChangeResult is the membership after a complete change.
type ChangeResult struct {
	admin.ChangeProgress
	// HasChanged is false if the first attempt found the request complete.
	HasChanged bool
}

// WaitReporter receives each new condition that a change waits for.
type WaitReporter func(condition string)

// AddMember adds a member, and waits until it has caught up.
func (c *Client) AddMember(ctx context.Context, added config.Member, reportWait WaitReporter) (ChangeResult, error) {
	return c.completeChange(ctx, admin.AddRequest{Name: added.Name, Address: added.Address, IsLearner: added.IsLearner, IsSpare: added.IsSpare}, reportWait)
}

// ReplaceMember gives successor the role of the member called oldName, and removes that.
func (c *Client) ReplaceMember(ctx context.Context, oldName string, successor config.Member, reportWait WaitReporter) (ChangeResult, error) {
	return c.completeChange(ctx, admin.ReplaceRequest{OldName: oldName, Name: successor.Name, Address: successor.Address}, reportWait)
}

// RemoveMember removes a voter or a learner.
func (c *Client) RemoveMember(ctx context.Context, name string, reportWait WaitReporter) (ChangeResult, error) {
	return c.completeChange(ctx, admin.RemoveRequest{Name: name}, reportWait)
}

// ErrLateWithdrawal is the refusal of WithdrawReplacement.
var ErrLateWithdrawal = errors.New(admin.LateWithdrawalRefusal)

// WithdrawReplacement is RemoveMember for a successor, unless that has become a voter.
func (c *Client) WithdrawReplacement(ctx context.Context, name string, reportWait WaitReporter) (ChangeResult, error) {
	roles, err := c.ReadRoles(ctx)
	if err != nil {
		return ChangeResult{}, err
	} else if slices.Contains(roles.Voters, name) {
		return ChangeResult{}, ErrLateWithdrawal
	}
	stamp := c.roster.lastStamp.Load()
	result, err := c.completeChange(ctx, admin.RemoveRequest{Name: name, IsWithdrawal: stamp != nil && stamp.AcceptsCondition}, reportWait)
	if refusal, isRefusal := errors.AsType[*kv.Error](err); isRefusal && refusal.Message == admin.LateWithdrawalRefusal {
		err = ErrLateWithdrawal
	}
	return result, err
}

// ReadRoles returns the leader's membership. An empty TransferRequest is complete under any leader.
func (c *Client) ReadRoles(ctx context.Context) (progress admin.ChangeProgress, err error) {
	err = c.callLeader(ctx, admin.TransferRequest{}, decodeResult(&progress))
	return progress, err
}

// TransferLeader makes name the leader or, if name is empty, any voter but the current leader.
func (c *Client) TransferLeader(ctx context.Context, name string, reportWait WaitReporter) (ChangeResult, error) {
	request := admin.TransferRequest{To: name}
	if name == "" {
		progress, err := c.ReadRoles(ctx)
		if err != nil {
			return ChangeResult{}, err
		}
		request.From = progress.Leader
	}
	return c.completeChange(ctx, request, reportWait)
}

// continueRequest returns the next attempt of request, which progress has answered.
func continueRequest(request admin.Request, progress admin.ChangeProgress) admin.Request {
	switch next := request.(type) {
	case admin.AddRequest:
		next.AddedID = progress.AddedID
		return next
	case admin.ReplaceRequest:
		next.AddedID = progress.AddedID
		return next
	}
	return request
}

// bindStore confines all later requests to the store that has answered first. A restore may replace that while a command waits.
func (c *Client) bindStore() {
	if stamp := c.roster.lastStamp.Load(); c.boundStore == 0 && stamp != nil && stamp.AcceptsCondition {
		c.boundStore = stamp.Store
	}
}

// completeChange repeats request until it is complete.
func (c *Client) completeChange(ctx context.Context, request admin.Request, reportWait WaitReporter) (ChangeResult, error) {
	c.replyTimeout = changeReplyTimeout
	defer func() { c.replyTimeout = 0 }()
	lastWaiting, refusalCount, timeoutCode := "", 0, kv.CodeUnavailable
	for hasChanged := false; ; hasChanged = true {
		var progress admin.ChangeProgress
		err := c.callLeader(ctx, request, decodeResult(&progress))
		if err == nil {
			c.bindStore()
			request = continueRequest(request, progress)
		}
		if err == nil || errors.Is(err, kv.ErrOutcomeUnknown) {
			timeoutCode = kv.CodeOutcomeUnknown // The leader may have taken a step, and a retryable code promises no effect.
		}
		refusalCount++
		if !errors.Is(err, kv.ErrConditionFailed) {
			refusalCount = 0
		}
		switch refusal, _ := errors.AsType[*kv.Error](err); {
		case refusalCount >= maxLagRefusals:
			return ChangeResult{}, errors.New(refusal.Message)
		case err == nil && progress.Waiting == "":
			return ChangeResult{ChangeProgress: progress, HasChanged: hasChanged}, nil
		case err == nil && progress.Waiting != lastWaiting:
			lastWaiting = progress.Waiting
			reportWait(lastWaiting)
		case err != nil && ctx.Err() != nil:
			return ChangeResult{}, kv.Errorf(timeoutCode, "timed out waiting for %s; repeat the command to continue. Last attempt: %v",
				cmp.Or(lastWaiting, "the leader"), err)
		case err != nil && refusalCount == 0 && !errors.Is(err, kv.ErrOutcomeUnknown):
			return ChangeResult{}, err
		}
		if !poll.Sleep(ctx, retryInterval) {
			return ChangeResult{}, kv.Errorf(timeoutCode, "timed out waiting for %s; repeat the command to continue", cmp.Or(lastWaiting, "the leader"))
		}
	}
}
