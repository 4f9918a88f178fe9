package simulation

import (
	"errors"
	"time"

	"holloway.example/rootcast/internal/checker"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/retry"
	"holloway.example/rootcast/internal/wire"
)

// provisionalInterval is the number of a session's barrier calls for each provisional one.
const provisionalInterval = 3

// session is the state of a client.Session. The workload gives it one barrier name and rank.
type session struct {
	id      checker.SessionID
	version uint64
	// isEstablished is false while default reads are at Latest.
	isEstablished bool
	// call is the barrier call whose outcome is unknown, or zero.
	call       wire.Resumption
	lastTicket uint64
	// mirror is set if the session watches.
	mirror *checker.Mirror
}

func (s *session) advance(version uint64, establishes bool) kv.Token {
	s.version, s.isEstablished = max(s.version, version), s.isEstablished || establishes
	return kv.Token{Store: storeID, Version: version}
}

// execute performs one call of the current session.
func (c *client) execute(request checker.Request) checker.Response {
	var response checker.Response
	var err error
	switch request.Kind {
	case checker.KindObserve:
		c.session.advance(request.Freshness.Token.Version, true)
	case checker.KindWatch:
		response, err = c.readBatch(&request)
	case checker.KindRenew:
		err = c.renewLease(request.Lease)
	case checker.KindCommit, checker.KindLeaseCommit:
		response, err = c.commit(request.Txn)
	case checker.KindBarrier:
		response.Token, err = c.waitAtBarrier(request.Barrier)
	default:
		response, err = c.read(&request)
	}
	if err != nil {
		return checker.NewErrorResponse(err)
	}
	return response
}

func (c *client) commit(txn kv.Txn) (checker.Response, error) {
	var request wire.Commit
	var reply wire.CommitReply
	var rules retry.Commit
	sendAttempt := func(conn *connection, timeout time.Duration) error {
		if needsBody, err := rules.StartAttempt(conn.welcome.Store); err != nil {
			return err
		} else if needsBody {
			c.commitID.Sequence++
			request.Body = c.codec.Append(nil, &wire.CommitBody{ID: c.commitID, RecentIndex: conn.logIndex, Txn: txn})
		}
		request.Timeout, request.MaxIndexAge = timeout, rules.SelectMaxIndexAge(c.schedule.settings.MaxIndexAge)
		err := conn.roundTrip(&request, &reply)
		if errors.Is(err, errNoReply) || errors.Is(err, kv.ErrOutcomeUnknown) {
			rules.RecordUncertainty(err)
			return errNoReply
		} else if err != nil {
			return err
		}
		conn.logIndex = max(conn.logIndex, reply.LogIndex)
		if err = rules.CheckResult(reply.Result); err != nil {
			c.schedule.coverage["commit restarted with a newer index"]++
		}
		return err
	}
	if err := c.runAttempts(func(conn *connection, timeout time.Duration) error {
		return retry.RepeatAfterOldIndex(func() error { return sendAttempt(conn, timeout) })
	}); err != nil {
		return checker.Response{}, rules.DescribeFailure(err)
	}
	if rules.IsUncertain() {
		c.schedule.coverage["commit resolved by a retry"]++
	}
	token := c.session.advance(reply.Version, reply.Result == kv.CodeOK)
	switch reply.Result {
	case kv.CodeOK:
		return checker.Response{Token: token, Sums: reply.Sums}, nil
	case kv.CodeConditionFailed:
		response := checker.NewErrorResponse(kv.ErrConditionFailed)
		response.Token, response.FailedCondition = token, int(reply.FailedCondition)
		return response, nil
	default:
		return checker.Response{}, &kv.Error{Code: reply.Result, Message: reply.Message}
	}
}

// findRound sets the session's call to a new one, or resumes it.
func (c *client) findRound(barrier checker.Barrier) error {
	s := c.session
	var reply wire.ConfirmReply
	if err := c.runAttempts(func(conn *connection, timeout time.Duration) error {
		return conn.roundTrip(&wire.Confirm{Timeout: timeout, Barrier: barrier.Name, Resumption: s.call}, &reply)
	}); err != nil {
		return err
	}
	s.advance(reply.Version, true)
	if reply.Outcome == wire.BarrierForgotten {
		s.call = wire.Resumption{}
		return kv.Errorf(kv.CodeBarrierAborted, "the resumed round has outcome %d", reply.Outcome)
	}
	if s.call.Kind == 0 {
		s.lastTicket++
	}
	s.call = wire.Resumption{Kind: wire.ResumeRound, Round: reply.Round, Rank: uint32(barrier.Rank), Ticket: s.lastTicket}
	return nil
}

func (c *client) waitAtBarrier(barrier checker.Barrier) (kv.Token, error) {
	s := c.session
	if err := c.findRound(barrier); err != nil {
		return kv.Token{}, err
	}
	request := wire.Arrive{
		Name: barrier.Name, Round: s.call.Round, Size: uint32(barrier.Size), Ranks: []uint32{s.call.Rank},
		Ticket: s.call.Ticket, IsProvisional: s.call.Ticket%provisionalInterval == 0,
	}
	var reply wire.ArriveReply
	c.isArriving = true
	defer func() { c.isArriving = false }()
	err := c.runAttempts(func(conn *connection, _ time.Duration) error {
		request.Timeout = max(c.getRemainingTime(), time.Millisecond)
		if err := conn.roundTrip(&request, &reply); err != nil {
			return err
		}
		if s.advance(reply.Version, reply.Outcome == wire.BarrierReleased); reply.Outcome == wire.BarrierTimedOut {
			return kv.Errorf(kv.CodeNotFresh, "the round is incomplete at version %d", reply.Version)
		}
		return nil
	})
	if kv.IsRetryable(err) {
		return kv.Token{}, kv.Errorf(kv.CodeBarrierAborted, "timed out: %v", err)
	} else if err != nil {
		return kv.Token{}, err
	}
	s.call = wire.Resumption{}
	switch reply.Outcome {
	case wire.BarrierReleased:
		return kv.Token{Store: storeID, Version: reply.Version}, nil
	case wire.BarrierDeleted, wire.BarrierForgotten:
		return kv.Token{}, kv.Errorf(kv.CodeBarrierAborted, "the round has outcome %d", reply.Outcome)
	default:
		return kv.Token{}, kv.Errorf(kv.CodeInvalidArgument, "the round has outcome %d and size %d", reply.Outcome, reply.Size)
	}
}
