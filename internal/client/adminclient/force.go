package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/poll"
)

// outgoingReportLevel is the first supported feature level whose members report kv.MemberStatus.IsOutgoing. Any one voter of an earlier member may be outgoing.
const outgoingReportLevel = 8

// ForcedStore is the result of ForceRecover.
type ForcedStore struct {
	Store      kv.StoreID
	Generation uint64
	// VoterName is the member whose log the store continues.
	VoterName string
}

// ForceRecover continues a voter's log as a new store, and returns once that serves.
// selectedStore, unless 0, is the store to continue, in place of the one that the cluster file names.
// removedNames are the members of the cluster file whose removal has begun, and which have not become voters since.
//
// The log may end with a promotion, which only the new store applies. The promoted member is no founder, and cannot
// recover unless the founders are a majority of the larger group too. Otherwise another request, which includes it, replaces that store.
func (c *Client) ForceRecover(ctx context.Context, selectedStore kv.StoreID, removedNames []string) (ForcedStore, error) {
	c.removedNames = removedNames
	forced, err := c.waitForForce(ctx, selectedStore)
	if err != nil {
		return ForcedStore{}, err
	}
	var generation uint64
	hasEnded := c.pollMembers(ctx, func(name string, status kv.Status) bool {
		if isStoreServing(status.Members, forced.store) {
			index := slices.IndexFunc(status.Members, func(row kv.MemberStatus) bool { return row.LogEnd.StoreID == forced.store.String() })
			generation = status.Members[index].LogEnd.Generation
			return true
		}
		// Any other member may have no log, and report the voters of its cluster file.
		if name == forced.voter.Name && forced.hasGainedVoter(status) {
			if next, nextErr := c.requestForce(ctx, selectedStore); nextErr == nil {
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
	return ForcedStore{Store: forced.store, Generation: generation, VoterName: forced.voter.Name}, err
}

// errEarlyForce is the refusal of a member that has had a leader recently, or has just started.
var errEarlyForce = errors.New(admin.EarlyForceRefusal)

// waitForForce repeats requestForce, and so all of its checks, while a member refuses with errEarlyForce.
func (c *Client) waitForForce(ctx context.Context, selectedStore kv.StoreID) (*forceAttempt, error) {
	forced, err := c.requestForce(ctx, selectedStore)
	for errors.Is(err, errEarlyForce) {
		refusal := err
		if poll.Sleep(ctx, retryInterval) {
			forced, err = c.requestForce(ctx, selectedStore)
		}
		if err != nil && ctx.Err() != nil && !errors.Is(err, kv.ErrOutcomeUnknown) {
			return nil, kv.Errorf(kv.CodeUnavailable, "%v", refusal)
		}
	}
	return forced, err
}

// forceAttempt is an accepted admin.ForceRequest.
type forceAttempt struct {
	store kv.StoreID
	voter memberReport // of the member that accepted, from before it did
}

func (f *forceAttempt) hasGainedVoter(status kv.Status) bool {
	return status.StoreID == f.store.String() &&
		slices.ContainsFunc(status.Members, func(row kv.MemberStatus) bool { return row.IsVoter && !f.voter.findRow(row.Name).IsVoter })
}

// requestForce asks each voter in turn to continue its log as a new store.
// It stops at an unknown outcome, because two members must never create a store with the same ID.
func (c *Client) requestForce(ctx context.Context, selectedStore kv.StoreID) (*forceAttempt, error) {
	reports := c.collectReports(ctx)
	selection := rejoin.Selection{Store: selectedStore, Generation: c.cluster.StoreGeneration}
	// A broker or this client may have followed any store, so its generation selects no log.
	followedGeneration := c.roster.current.Load().GetMinGeneration()
	for _, report := range reports {
		selection.Generation = max(selection.Generation, report.findRow(report.Name).CurrentGeneration)
		followedGeneration = max(followedGeneration, report.brokerGeneration)
	}
	if err := checkReports(reports, c.cluster.StoreGeneration, selection); err != nil {
		return nil, err
	}
	request := admin.ForceRequest{
		NewStore: config.NewStoreID(), NewGeneration: kv.ComputeNextGeneration(max(selection.Generation, followedGeneration), time.Now()), Selection: selection,
	}
	refusals := []error{errors.New("no member accepted the forced recovery, and nothing changed")}
	for _, voter := range reports {
		if voter.isLearner() {
			continue
		}
		if err := cmp.Or(voter.err, checkOwnStore(selection, &voter), checkUnreachedLogs(selection, &voter, reports)); err != nil {
			refusals = append(refusals, errors.New("  member "+voter.Name+": "+err.Error()))
			continue
		}
		err := c.callMember(ctx, voter.Member, request, nil)
		if err == nil {
			return &forceAttempt{request.NewStore, voter}, nil
		} else if errors.Is(err, kv.ErrOutcomeUnknown) {
			return nil, fmt.Errorf("member %s: %w", voter.Name, err)
		}
		if refusal, ok := errors.AsType[*kv.Error](err); ok && refusal.Message == admin.EarlyForceRefusal {
			err = errEarlyForce
		} else if ok && refusal.Code == kv.CodeUnavailable {
			err = errors.New(refusal.Message) // Any other refusal is final: only an operator should repeat this command.
		}
		refusals = append(refusals, fmt.Errorf("  member %s: %w", voter.Name, err))
	}
	return nil, errors.Join(refusals...)
}

// memberReport is the answer of one member of the cluster file to a status request.
type memberReport struct {
	config.Member
	rows []kv.MemberStatus // the members that it knows; nil if err is set
	// brokerGeneration is 0 if the member has none.
	brokerGeneration uint64
	hasDenial        bool // the cluster file denies earlier certificates of its name
	// wasRemoved means that a command has begun to remove a member of its name, or one that may have had its vote, and none has made that a voter since.
	wasRemoved bool
	err        error
}

// findRow returns what the member knows about the one called name.
func (r *memberReport) findRow(name string) kv.MemberStatus {
	if index := slices.IndexFunc(r.rows, func(row kv.MemberStatus) bool { return row.Name == name }); index >= 0 {
		return r.rows[index]
	}
	return kv.MemberStatus{Name: name, Role: kv.RoleUnreachable}
}

// isLearner takes the word of a member that the cluster file lists as a voter or a spare, because the leader exchanges those roles.
func (r *memberReport) isLearner() bool {
	return r.IsLearner && !r.IsSpare || r.findRow(r.Name).IsSpare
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
			var status admin.MemberReport
			err := c.callMember(ctx, member, admin.StatusRequest{}, decodeResult(&status))
			reports[index] = memberReport{
				Member: member, rows: status.Members, brokerGeneration: status.BrokerGeneration, err: err,
				hasDenial: c.cluster.HasDenial(member.Name), wasRemoved: slices.Contains(c.removedNames, member.Name),
			}
		})
	}
	calls.Wait()
	return reports
}

// CheckNoLeader returns an error if any member of the cluster file knows a leader.
func (c *Client) CheckNoLeader(ctx context.Context) error {
	return checkNoLeader(c.collectReports(ctx), c.cluster.StoreGeneration)
}

func checkNoLeader(reports []memberReport, fileGeneration uint64) error {
	for _, report := range reports {
		if index := slices.IndexFunc(report.rows, func(row kv.MemberStatus) bool { return row.Role == kv.RoleLeader }); index >= 0 {
			return newLeaderError(report.rows[index], reports, fileGeneration)
		}
	}
	return nil
}

// checkReports requires that no member knows a leader or runs an earlier release, that enough members have answered, and that selection singles out a store.
func checkReports(reports []memberReport, fileGeneration uint64, selection rejoin.Selection) error {
	if err := checkNoLeader(reports, fileGeneration); err != nil {
		return err
	}
	for _, report := range reports {
		if err := admin.CheckGenerationSupport(report.findRow(report.Name)); err != nil {
			return fmt.Errorf("nothing changed: %w", err)
		}
	}
	newest := findNewestLog(selection, reports)
	if err := cmp.Or(checkAnswerCount(reports, newest.countSilentPairs(reports)), checkSelection(selection, reports)); err != nil {
		return err
	}
	return newest.checkSilentMembers(reports)
}

// checkAnswerCount requires the majority that the new store needs, by the roles in the cluster file. checkSilentMembers does not rely on it.
func checkAnswerCount(reports []memberReport, pairCount int) error {
	var voterCount, answerCount int
	for _, report := range reports {
		if !report.IsLearner {
			voterCount++
			if report.err == nil {
				answerCount++
			}
		}
	}
	if failures := listFailures(reports, false); voterCount-len(failures) <= (voterCount-pairCount)/2 {
		return fmt.Errorf("nothing changed: %d of %d voters answer, by the roles in the cluster file, and a majority is required, "+
			"plus one for each spare that does not answer; start the others, with empty data directories if need be\n%w", answerCount, voterCount, errors.Join(failures...))
	}
	return nil
}

// listFailures returns an error for each silent voter and spare of the cluster file, and with withLearners for each silent member.
func listFailures(reports []memberReport, withLearners bool) (failures []error) {
	for _, report := range reports {
		if report.err != nil && (withLearners || !report.IsLearner || report.IsSpare) {
			failures = append(failures, errors.New("  member "+report.Name+": "+report.err.Error())) // A refusal is not retryable.
		}
	}
	return failures
}

// checkSilentMembers requires that the silent members are no majority of any membership that can have followed the log of r, which may be of any age.
// Every silent member may be a voter, whatever its role in the log or the file, unless no change has begun since that log.
func (r *memberReport) checkSilentMembers(reports []memberReport) error {
	failures := listFailures(reports, !r.matchesClusterFile(reports))
	voterCount, pairCount := r.computeMinVoterCount(reports), r.countSilentPairs(reports)
	// A pair has one vote, except that one pair at a time has two during its exchange.
	if extraVoteCount := min(pairCount, 1); len(failures)-pairCount+extraVoteCount > (voterCount+extraVoteCount)/2 {
		return fmt.Errorf("nothing changed: by the most recent log and the cluster file, the voter count may be as low as %d, and the members that do not answer "+
			"may be a majority, whatever their roles in the file; start them, with empty data directories if need be, "+
			"or stop them for good, delete them from the file, and pass --stopped\n%w", voterCount, errors.Join(failures...))
	}
	return nil
}

// matchesClusterFile reports whether r knows exactly the members and roles of the cluster file, with no change under way.
// A command changes the file before a vote can reach a plain learner, and any difference counts, not only one in that learner's entry.
func (r *memberReport) matchesClusterFile(reports []memberReport) bool {
	return len(r.rows) == len(reports) && !slices.ContainsFunc(r.rows, func(row kv.MemberStatus) bool {
		return row.IsOutgoing || row.Predecessor != "" || !slices.ContainsFunc(reports, func(report memberReport) bool {
			return report.Name == row.Name && report.IsLearner != row.IsVoter && report.IsSpare == row.IsSpare
		})
	})
}

// findNewestLog returns the report of the member with the most recent log that selection includes, or an empty report.
func findNewestLog(selection rejoin.Selection, reports []memberReport) *memberReport {
	newest := new(memberReport)
	var last rejoin.Position
	for index := range reports {
		own := admin.DescribeLog(reports[index].findRow(reports[index].Name))
		if selection.Includes(own) && own.Last.Compare(last) > 0 {
			newest, last = &reports[index], own.Last
		}
	}
	return newest
}

// computeMinVoterCount returns a lower bound on the voters of every membership since the log of r. An outgoing voter has passed
// its vote on, and the log may precede the removal of a name that the cluster file lists still or again.
// A plain learner of the file has lost its vote too.
func (r *memberReport) computeMinVoterCount(reports []memberReport) (count int) {
	for _, report := range reports {
		if row := r.findRow(report.Name); row.IsVoter && !row.IsOutgoing && !report.wasRemoved && (!report.IsLearner || report.IsSpare) {
			count++
		}
	}
	if r.findRow(r.Name).SupportedFeatureLevel < outgoingReportLevel {
		return max(count-1, 0)
	}
	return count
}

// countSilentPairs counts the pending replacements that r knows, in which neither the voter nor its successor answers.
// The record says nothing about a later machine of either name, so a name with a denial or a removal forms no pair.
func (r *memberReport) countSilentPairs(reports []memberReport) (count int) {
	isSilent := func(name string) bool {
		return slices.ContainsFunc(reports, func(report memberReport) bool {
			return report.Name == name && report.err != nil && !report.IsLearner && !report.hasDenial && !report.wasRemoved
		})
	}
	for _, row := range r.rows {
		if !row.IsVoter && r.findRow(row.Predecessor).IsVoter && isSilent(row.Name) && isSilent(row.Predecessor) && r.isPendingOnMajority(row, reports) {
			count++
		}
	}
	return count
}

// isPendingOnMajority reports whether a majority of the voters that r knows have their own record of successor's replacement.
// A leader that refuses a replacement deletes that record on a majority, after which both members can get a vote.
func (r *memberReport) isPendingOnMajority(successor kv.MemberStatus, reports []memberReport) bool {
	var voterCount, recordCount int
	for _, row := range r.rows {
		if !row.IsVoter {
			continue
		}
		voterCount++
		if slices.ContainsFunc(reports, func(report memberReport) bool {
			own := report.findRow(report.Name)
			return report.Name == row.Name && !own.IsMembershipLearned && own.LogEnd.StoreID == r.findRow(r.Name).LogEnd.StoreID &&
				report.findRow(successor.Name).Predecessor == successor.Predecessor
		}) {
			recordCount++
		}
	}
	return recordCount > voterCount/2
}

// newLeaderError refuses a forced recovery beside leader, whose store may be the newer one even if other members hold another.
func newLeaderError(leader kv.MemberStatus, reports []memberReport, fileGeneration uint64) error {
	if generation := leader.LogEnd.Generation; generation < fileGeneration {
		return fmt.Errorf("nothing changed: member %q leads store %s of generation %d, and the cluster file names generation %d; "+
			"copy the file to the members and reload them, which stops that store, and repeat this command",
			leader.Name, leader.LogEnd.StoreID, generation, fileGeneration)
	}
	for _, report := range reports {
		if store := report.findRow(report.Name).LogEnd.StoreID; store != "" && leader.LogEnd.StoreID != "" && store != leader.LogEnd.StoreID {
			return fmt.Errorf("nothing changed: member %q leads store %s, and member %q holds store %s; if the first store is current, "+
				"it needs no recovery; otherwise stop its members, and repeat this command", leader.Name, leader.LogEnd.StoreID, report.Name, store)
		}
	}
	err := fmt.Errorf("nothing changed: the store needs no recovery: member %q is its leader", leader.Name)
	if generation := leader.LogEnd.Generation; generation > fileGeneration {
		err = fmt.Errorf("%w; to name that store, set %q at the top of the cluster file", err, config.FormatStoreGeneration(generation))
	}
	return err
}

// checkSelection requires that selection singles out the store of a running member, if any has a log.
func checkSelection(selection rejoin.Selection, reports []memberReport) error {
	var holders []string
	var learnerName string
	for _, report := range reports {
		row := report.findRow(report.Name)
		own := admin.DescribeLog(row)
		if own == (rejoin.Log{}) {
			continue
		} else if !slices.ContainsFunc(reports, func(other memberReport) bool {
			// A more recent log that selection excludes also leaves no member that accepts.
			otherLog := admin.DescribeLog(other.findRow(other.Name))
			err := selection.CheckLogs(own, otherLog, 0)
			return errors.Is(err, rejoin.ErrStoreNotSelected) || err != nil && !selection.Includes(otherLog)
		}) {
			if !report.isLearner() {
				return nil
			}
			learnerName = report.Name
		}
		holders = append(holders, fmt.Sprintf("\n  member %s holds store %s of generation %d, at version %d", row.Name, own.Origin.Store, own.Origin.Generation, row.Version))
	}
	switch {
	case learnerName != "":
		return fmt.Errorf(`nothing changed: only learner %q holds the store, and a learner's log cannot be continued; `+
			`stop it, run "rootcast backup FILE --data-dir DIR" on its machine, and restore that backup`, learnerName)
	case holders == nil:
		return errors.New(`nothing changed: no running member has a log; start one that has, or run "rootcast restore"`)
	case selection.Store != 0:
		return fmt.Errorf("nothing changed: no running member holds store %s:%s", selection.Store, strings.Join(holders, ""))
	}
	return fmt.Errorf("nothing changed: the current store has generation %d, which does not single out a running member's store:%s\n"+
		"If a member with the current store is down, start it. Otherwise repeat this command with --store STORE, which gives up the commits of all other stores",
		selection.Generation, strings.Join(holders, ""))
}

// checkOwnStore refuses a voter that holds another store than the selected one. Its Raft IDs may differ, so that it answers no poll.
func checkOwnStore(selection rejoin.Selection, voter *memberReport) error {
	if own := admin.DescribeLog(voter.findRow(voter.Name)); own != (rejoin.Log{}) && !selection.Includes(own) {
		return fmt.Errorf("it holds store %s, which is not the one to continue; if too few voters answer, "+
			"stop it, move its data directory aside, and start it with an empty one", own.Origin.Store)
	}
	return nil
}

// checkUnreachedLogs compares the log of voter with those of the running members that it does not reach. It compares the others itself.
func checkUnreachedLogs(selection rejoin.Selection, voter *memberReport, reports []memberReport) error {
	own := admin.DescribeLog(voter.findRow(voter.Name))
	for _, report := range reports {
		other := admin.DescribeLog(report.findRow(report.Name))
		isUnreached := voter.findRow(report.Name).Role == kv.RoleUnreachable
		if isUnreached && other != (rejoin.Log{}) && selection.CheckLogs(own, other, 0) != nil {
			return fmt.Errorf("it does not reach member %q, which is running and may have a more recent log (store %s, term %d, index %d); "+
				"connect the two, or stop that member to give up its commits", report.Name, other.Origin.Store, other.Last.Term, other.Last.Index)
		}
	}
	return nil
}
