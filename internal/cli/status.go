package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// statusOutput is what the status command prints.
type statusOutput struct {
	client.Status
	HasMajority          bool `json:"has_majority"`
	*client.BrokerSurvey      // nil without --brokers
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the store's version and the state of its members",
		Long: `Show the store's version and the state of its members, and name the slow ones.
Without a majority or a leader, or if commits have stalled for 5 s,
it prints what it knows and exits with status 75.

--brokers also surveys every broker through the tree, and lists the worst first:
  silent   connected to its parent, and did not answer within 3 s
  missing  in the cluster file, and connected to no node that answered
  ok       ordered by the round trip from its member
It names the brokers that answer clearly later than their siblings, and counts
the brokers of each release.`,
		Example: `  rootcast status
  rootcast status --brokers
  rootcast status --json | jq -r '.members[] | select(.role == "leader") | .name'`,
		Args: requireArguments(0, 0),
	}
	flags := addClientFlags(command, defaultTimeout)
	shouldSurvey := command.Flags().Bool("brokers", false, "also find the slowest and the missing brokers")
	command.RunE = func(*cobra.Command, []string) error {
		status, err := queryInSession(flags, func(ctx context.Context, current *invocation) (status statusOutput, err error) {
			status.Status, err = readStatusAfterElection(ctx, current.client, flags.timeout)
			if err == nil && *shouldSurvey {
				status.BrokerSurvey = new(client.BrokerSurvey)
				*status.BrokerSurvey, err = current.client.SurveyBrokers(ctx)
			}
			return status, err
		})
		if err != nil {
			return err
		}
		majorityErr := checkMajority(status.Members)
		status.HasMajority = majorityErr == nil
		outageErr := cmp.Or(majorityErr, checkCommitProgress(status.Members))
		if flags.isJSON {
			return cmp.Or(printJSONLine(command.OutOrStdout(), status), outageErr)
		}
		return cmp.Or(printStatusTable(command.OutOrStdout(), status), outageErr)
	}
	return command
}

// readStatusAfterElection repeats the request while a majority has no leader, for at most kv.StallSeconds and half of timeout.
func readStatusAfterElection(ctx context.Context, storeClient *client.Client, timeout time.Duration) (client.Status, error) {
	const pollInterval = 100 * time.Millisecond
	for deadline := time.Now().Add(min(kv.StallSeconds*time.Second, timeout/2)); ; time.Sleep(pollInterval) {
		status, err := storeClient.Status(ctx)
		if err != nil || hasLeader(status.Members) || checkMajority(status.Members) != nil || time.Now().After(deadline) {
			return status, err
		}
	}
}

func hasLeader(members []kv.MemberStatus) bool {
	return slices.ContainsFunc(members, func(member kv.MemberStatus) bool { return member.Role == kv.RoleLeader })
}

// checkMajority returns a retryable error unless most voters answered as the leader or as followers.
func checkMajority(members []kv.MemberStatus) error {
	// A serving member that is listed as no voter counts for the verdict, because the list may precede its promotion.
	voterCount, servingCount, unlistedCount := 0, 0, 0
	for _, member := range members {
		switch isServing := member.Role == kv.RoleLeader || member.Role == kv.RoleFollower; {
		case member.IsVoter && isServing:
			voterCount, servingCount = voterCount+1, servingCount+1
		case member.IsVoter:
			voterCount++
		case isServing:
			unlistedCount++
		}
	}
	if servingCount+unlistedCount <= (voterCount+unlistedCount)/2 {
		return kv.Errorf(kv.CodeUnavailable, "no majority: %d of %d voters are reachable and serving", servingCount, voterCount)
	}
	return nil
}

// checkCommitProgress returns a retryable error if there is no leader, or one of its entries has been uncommitted for kv.StallSeconds.
func checkCommitProgress(members []kv.MemberStatus) error {
	if !hasLeader(members) {
		return kv.Errorf(kv.CodeUnavailable, "no reachable member is the leader; check the members' disks and links")
	}
	for _, member := range members {
		if member.Role == kv.RoleLeader && member.CommitLagSeconds >= kv.StallSeconds {
			return kv.Errorf(kv.CodeUnavailable, "commits have stalled: leader %q has waited %s for a majority to sync an entry; check the members' disks and links",
				member.Name, formatSeconds(member.CommitLagSeconds))
		}
	}
	return nil
}

// formatSlowMembers returns a tab-separated line for each slow member.
func formatSlowMembers(members []kv.MemberStatus) string {
	followers := map[string]kv.FollowerStatus{}
	for _, member := range members {
		for _, follower := range member.Followers {
			followers[follower.Name] = follower
		}
	}
	var lines strings.Builder
	for _, member := range members {
		description := member.SlowReason
		switch follower := followers[member.Name]; member.SlowReason {
		case "":
			continue
		case kv.SlowEchoes:
			description = "it answers the followers' echoes later than another member"
		case kv.SlowLag:
			description = fmt.Sprintf("its log is %s and %d entries behind", formatSeconds(follower.LagSeconds), follower.LagEntryCount)
		case kv.SlowAcknowledgments:
			description = "it acknowledges entries after a median of " + formatSeconds(follower.AcknowledgmentSeconds)
		}
		fmt.Fprintf(&lines, "slow member\t%s: %s\n", member.Name, description)
	}
	return lines.String()
}

func holdsReplacedStore(member kv.MemberStatus, currentGeneration uint64) bool {
	return member.Role == kv.RoleRecovering && member.LogEnd.StoreID != "" && member.LogEnd.Generation < currentGeneration
}

// formatRecovery returns tab-separated lines on the members that a recovery awaits, and on those that hold other stores.
func formatRecovery(status kv.Status) string {
	var text, storeLines string
	awaited, replacedCount, generation := slices.Clone(status.AwaitedMembers), 0, status.FindCurrentGeneration()
	for _, member := range status.Members {
		if holdsReplacedStore(member, generation) {
			replacedCount++
			storeLines += fmt.Sprintf("replaced store\t%s holds store %s of generation %d, below %d\n", member.Name, member.LogEnd.StoreID, member.LogEnd.Generation, generation)
			// The member that answered names itself if its store was replaced, although no recovery needs it.
			if member.LogEnd.StoreID == status.StoreID && slices.Equal(awaited, []string{member.Name}) {
				awaited = nil
			}
		} else if member.OtherStoreID != "" {
			storeLines += fmt.Sprintf("other store\t%s holds store %s\n", member.Name, member.OtherStoreID)
		}
	}
	if len(awaited) > 0 {
		text = "recovery awaits\t" + strings.Join(awaited, ", ") + "\n"
	}
	voters := slices.DeleteFunc(slices.Clone(status.Members), func(member kv.MemberStatus) bool { return !member.IsVoter })
	hasLeader := slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool { return member.Role == kv.RoleLeader })
	switch {
	case !hasLeader && slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool { return member.HasLostCommit }):
		text = "lost commit\tthe voters lack a confirmed commit; the members' logs have the evidence\n" +
			"next step\trestore a backup of a disk that holds it, or run \"rootcast member force-recover\" to give it up\n"
	case replacedCount > 0 && replacedCount == len(status.Members):
		text += "next step\tstart the members of the current store, or run \"rootcast member force-recover\" to give it up\n"
	case !hasLeader && slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool { return member.LacksDisks }):
		text += "next step\ttheir disks are lost, old or damaged, or end in a torn write; run \"rootcast member force-recover\"\n"
	case len(voters) == 1 && slices.Equal(awaited, []string{voters[0].Name}) && !holdsReplacedStore(voters[0], generation):
		text += "next step\trun \"rootcast member force-recover\"\n"
	}
	return text + storeLines
}

func printStatusTable(output io.Writer, status statusOutput) error {
	text := fmt.Sprintf("store\t%s\nversion\t%d\nroot hash\t%s\nkeys\t%d\n", status.StoreID, status.Version, status.RootHash, status.KeyCount)
	text += fmt.Sprintf("feature level\t%d\n", max(status.FeatureLevel, 1))
	text += formatMemory(status.Memory)
	text += formatRecovery(status.Status)
	text += formatSlowMembers(status.Members)
	for _, member := range status.Members {
		if member.Predecessor != "" {
			text += fmt.Sprintf("replacement\t%s is to replace %s\n", member.Name, member.Predecessor)
		}
	}
	text += "\nMEMBER\tROLE\tVERSION\tROOT HASH\tVOTER\tADDRESS\n"
	for _, member := range status.Members {
		if member.RootHash == "" {
			text += fmt.Sprintf("%s\t%s\t-\t-", member.Name, member.Role)
		} else {
			text += fmt.Sprintf("%s\t%s\t%d\t%.16s", member.Name, member.Role, member.Version, member.RootHash)
		}
		text += formatMembership(member) + "\n"
	}
	text += formatExpiries(status.Status)
	if status.BrokerSurvey != nil {
		text += formatBrokerSurvey(*status.BrokerSurvey)
	}
	return printColumns(output, text)
}

// formatMemory returns tab-separated lines, or none for a store without a memory limit.
func formatMemory(usage kv.MemoryUsage) string {
	if !usage.Limit.IsSet() {
		return ""
	}
	return fmt.Sprintf("memory\t%d of %d MiB for keys and values, %d of %d MiB for leases and TTLs\nmemory limit\t%s\n",
		usage.UsedBytes>>20, usage.Limit.QuotaBytes>>20, usage.LeaseBytes>>20, usage.Limit.LeaseQuotaBytes>>20, usage.Limit)
}

// formatMembership returns the last columns of a member's row in the status table.
func formatMembership(status kv.MemberStatus) string {
	address := cmp.Or(status.Address, "-")
	if status.IsVoter {
		return "\tyes\t" + address
	} else if status.IsSpare {
		return "\tspare\t" + address
	}
	return "\tno\t" + address
}

// formatExpiries returns tab-separated rows for the credentials of the members and of the broker that answered.
func formatExpiries(status kv.Status) string {
	var rows strings.Builder
	addRow := func(expiry *kv.Expiry) {
		if expiry != nil {
			fmt.Fprintf(&rows, "%s\t%s\t%s\t%d\t%s\n", expiry.Name, expiry.Certificate.Format(time.DateOnly),
				expiry.Authority.Format(time.DateOnly), expiry.TrustedAuthorityCount, expiry.AuthorityName)
		}
	}
	for _, member := range status.Members {
		addRow(member.Credentials)
	}
	addRow(status.Broker)
	if rows.Len() == 0 {
		return ""
	}
	return "\nCERTIFICATE\tEXPIRES\tCA EXPIRES\tTRUSTED CAS\tCA\n" + rows.String()
}
