package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/config"
	"holloway.example/rootcast/internal/kv"
)

// ForceRecover continues a voter's log as a new store, and returns the voter's name and the store once that serves.
// It calls onCreated for each store that may exist.
//
// The log may end with a promotion, which only the new store applies. The promoted member is no founder, and cannot
// recover unless the founders are a majority of the larger group too. Otherwise another request, which includes it, replaces that store.
func (c *Client) ForceRecover(ctx context.Context, onCreated func(kv.StoreID)) (string, kv.StoreID, error) {
	forced, err := c.requestForce(ctx, onCreated)
	if err != nil {
		return "", 0, err
	}
	hasEnded := c.pollMembers(ctx, func(name string, status kv.Status) bool {
		if isStoreServing(status.Members, forced.store) {
			return true
		}
		// Any other member may have no log, and report the voters of its cluster file.
		if name == forced.voter.Name && forced.hasGainedVoter(status) {
			if next, nextErr := c.requestForce(ctx, onCreated); nextErr == nil {
				forced = next
			} else if errors.Is(nextErr, kv.ErrOutcomeUnknown) {
				err = nextErr
			}
		}
		return err != nil
	})
	if !hasEnded {
		err = kv.Errorf(kv.CodeOutcomeUnknown, "member %s created store %s, which did not serve before the timeout; "+
			`unless "rootcast status" shows a leader, repeat this command`, forced.voter.Name, forced.store)
	}
	return forced.voter.Name, forced.store, err
}

// forcedStore is the result of an accepted admin.ForceFrame.
type forcedStore struct {
	store kv.StoreID
	voter memberReport // of the member that accepted, from before it did
}

func (f *forcedStore) hasGainedVoter(status kv.Status) bool {
	return status.StoreID == f.store.String() &&
		slices.ContainsFunc(status.Members, func(row kv.MemberStatus) bool { return row.IsVoter && !f.voter.findRow(row.Name).IsVoter })
}

// requestForce asks each voter in turn to continue its log as a new store.
// It stops at an unknown outcome, because two members must never create a store with the same ID.
func (c *Client) requestForce(ctx context.Context, onCreated func(kv.StoreID)) (*forcedStore, error) {
	reports := c.collectReports(ctx)
	if err := checkReports(reports); err != nil {
		return nil, err
	}
	newStore := config.NewStoreID()
	refusals := []error{errors.New("no member accepted the forced recovery, and nothing changed")}
	for _, voter := range reports {
		if voter.IsLearner {
			continue
		}
		if err := cmp.Or(voter.err, checkUnreachedLogs(&voter, reports), voter.checkRelease()); err != nil {
			refusals = append(refusals, errors.New("  member "+voter.Name+": "+err.Error()))
			continue
		}
		err := c.exchangeFrames(ctx, voter.Member, &admin.ForceFrame{Protocol: admin.ForceProtocolVersion, NewStore: newStore}, nil)
		if err == nil || errors.Is(err, kv.ErrOutcomeUnknown) {
			onCreated(newStore)
		}
		if err == nil {
			return &forcedStore{newStore, voter}, nil
		} else if errors.Is(err, kv.ErrOutcomeUnknown) {
			return nil, fmt.Errorf("member %s: %w", voter.Name, err)
		}
		if refusal, ok := errors.AsType[*kv.Error](err); ok && refusal.Code == kv.CodeUnavailable {
			err = errors.New(refusal.Message) // A refusal is final: only an operator should repeat this command.
		}
		refusals = append(refusals, fmt.Errorf("  member %s: %w", voter.Name, err))
	}
	return nil, errors.Join(refusals...)
}

// memberReport is the answer of one member of the cluster file to a status request.
type memberReport struct {
	config.Member
	rows []kv.MemberStatus // the members that it knows; nil if err is set
	err  error
	// featureLevel is that of the member's log.
	featureLevel uint32
}

// checkRelease keeps the request from a member of an earlier release, which would accept it. Any other checks its peers itself.
func (r *memberReport) checkRelease() error {
	own := r.findRow(r.Name)
	if own.LogEnd.StoreID == "" {
		return nil // The member refuses.
	}
	return admin.CheckForcedUpgrade(r.featureLevel, own)
}

// findRow returns what the member knows about the one called name.
func (r *memberReport) findRow(name string) kv.MemberStatus {
	if index := slices.IndexFunc(r.rows, func(row kv.MemberStatus) bool { return row.Name == name }); index >= 0 {
		return r.rows[index]
	}
	return kv.MemberStatus{Name: name, Role: kv.RoleUnreachable}
}

// collectReports asks all members at once. One member knows only the peers that it reaches, and only those of
// its own disk, which may be so old that a majority of them can run beside a majority of the current ones.
func (c *Client) collectReports(ctx context.Context) []memberReport {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+statusTimeout)
	defer cancel()
	reports := make([]memberReport, len(c.cluster.Members))
	var calls sync.WaitGroup
	for index, member := range c.cluster.Members {
		calls.Go(func() {
			var status kv.Status
			err := c.callMember(ctx, member, admin.StatusRequest{}, decodeResult(&status))
			reports[index] = memberReport{Member: member, rows: status.Members, err: err, featureLevel: status.FeatureLevel}
		})
	}
	calls.Wait()
	return reports
}

// checkReports requires that no member knows a leader, and that a majority of the voters has answered.
func checkReports(reports []memberReport) error {
	var failures []error
	voterCount := 0
	for _, report := range reports {
		if index := slices.IndexFunc(report.rows, func(row kv.MemberStatus) bool { return row.Role == kv.RoleLeader }); index >= 0 {
			return newLeaderError(report.rows[index], reports)
		} else if report.IsLearner {
			continue
		}
		voterCount++
		if report.err != nil {
			failures = append(failures, errors.New("  member "+report.Name+": "+report.err.Error())) // A refusal is not retryable.
		}
	}
	if runningCount := voterCount - len(failures); runningCount <= voterCount/2 {
		return fmt.Errorf("nothing changed: %d of %d voters answer, and a majority of those in the cluster file is required; "+
			"start the others, with empty data directories if need be\n%w", runningCount, voterCount, errors.Join(failures...))
	}
	return nil
}

// newLeaderError refuses a forced recovery beside leader, whose store may be the newer one even if other members hold another.
func newLeaderError(leader kv.MemberStatus, reports []memberReport) error {
	for _, report := range reports {
		if store := report.findRow(report.Name).LogEnd.StoreID; store != "" && leader.LogEnd.StoreID != "" && store != leader.LogEnd.StoreID {
			return fmt.Errorf("nothing changed: member %q leads store %s, and member %q holds store %s; if the first store is current, "+
				"it needs no recovery; otherwise stop its members, and repeat this command", leader.Name, leader.LogEnd.StoreID, report.Name, store)
		}
	}
	return fmt.Errorf("nothing changed: the store needs no recovery: member %q is its leader", leader.Name)
}

// checkUnreachedLogs compares the log of voter with those of the running members that it does not reach. It compares the others itself.
func checkUnreachedLogs(voter *memberReport, reports []memberReport) error {
	own := voter.findRow(voter.Name).LogEnd
	for _, report := range reports {
		other := report.findRow(report.Name).LogEnd
		isCovered := other.StoreID == own.StoreID && cmp.Or(cmp.Compare(own.Term, other.Term), cmp.Compare(own.Index, other.Index)) >= 0
		if other.StoreID != "" && !isCovered && voter.findRow(report.Name).Role == kv.RoleUnreachable {
			return fmt.Errorf("it does not reach member %q, which is running and may have a more recent log (store %s, term %d, index %d); "+
				"connect the two, or stop that member to give up its commits", report.Name, other.StoreID, other.Term, other.Index)
		}
	}
	return nil
}
