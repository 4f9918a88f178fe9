package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
)

// addMemberTimeout covers the transfer of a large store.
const addMemberTimeout = 30 * time.Minute

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME[=HOST:PORT]",
		Short: "Add a voter, a spare or a learner to the commit group",
		Long: `Add a member. With an address, the command first lists it in the cluster file and issues its
credentials. Copy both to that machine, and start it with an empty data directory.

It joins as a learner, and becomes a voter once it has caught up, unless a flag or the cluster
file makes it a spare or a learner. The command waits for that, and is safe to interrupt and
to repeat. The other nodes learn of the member from the store.`,
		Example: `  rootcast member add kv4=10.0.0.4:7400
  rootcast member add kv4=10.0.0.4:7400 --spare`,
		Args: requireArguments(1, 1),
	}
	isSpare := command.Flags().Bool("spare", false, "do not vote until the leader promotes the member in place of a voter that has failed for a minute")
	isLearner := command.Flags().Bool("learner", false, "never vote")
	command.MarkFlagsMutuallyExclusive("spare", "learner")
	configureAdminCommand(command, addMemberTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		cluster, err := config.Load(getClusterFile(command))
		if err != nil {
			return err
		}
		added, _, err := resolveMember(cluster, arguments[0])
		// Only then can a voter be the spare that an earlier run has added.
		canBePromoted := added.IsSpare || arguments[0] != added.Name
		if *isSpare || *isLearner {
			added.IsLearner, added.IsSpare = true, *isSpare
		}
		if err == nil && added.IsSpare {
			if _, err = admin.ListMemberNames(ctx); err == nil {
				err = raiseLearnerRole(command, added)
			}
		}
		if err == nil && arguments[0] != added.Name {
			err = prepareMember(command, added)
		}
		var records changeRecords
		if err == nil {
			records, err = openChangeRecords(command)
		}
		if err == nil {
			err = raiseSuccessorRole(records, added)
		}
		if err != nil {
			return err
		}
		records.recordAddition(added.Name)
		result, err := admin.AddMember(ctx, added, newWaitReporter(command))
		if err != nil && arguments[0] != added.Name {
			return markPartialEffect(err)
		} else if err != nil {
			return err
		}
		records.recordVoters(result.ChangeProgress)
		var note string
		if added.IsSpare && slices.Contains(result.Voters, added.Name) {
			if !canBePromoted && !result.HasChanged {
				return fmt.Errorf("nothing changed: member %q is a voter, as a spare becomes when a voter fails; this command takes no vote away", added.Name)
			}
			note = " It is a voter, as a spare becomes when a voter fails."
		}
		recordRoles(command, result, added.Name, "")
		return printChange(command, result, "Added member "+added.Name+"."+note, added.Name+" is already a member."+note)
	})
	return command
}

func newMemberReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace OLD NEW[=HOST:PORT]",
		Short: "Replace a member, running or not, by a new machine or a spare",
		Long: `Give NEW the role of OLD, remove OLD, and deny its certificates. With an address, the command
first lists NEW in the cluster file and issues its credentials. Copy both to that machine, and
start it with an empty data directory. No node needs a restart, and no broker a file.

The command waits until NEW has caught up. It deletes OLD from the cluster file and the
credentials directory. If it is interrupted, the leader still gives NEW the role and removes
OLD: repeat the command to deny OLD, or remove NEW to withdraw the replacement before that.`,
		Example: `  rootcast member replace kv1 kv4=10.0.0.4:7400
  rootcast member replace kv1 kv4    # kv4 is a spare`,
		Args: requireArguments(2, 2),
	}
	configureAdminCommand(command, addMemberTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		oldName := arguments[0]
		successor, hasNewRole, err := prepareReplacement(ctx, command, admin, oldName, arguments[1])
		if err != nil {
			return err
		}
		records, err := openChangeRecords(command)
		if err != nil {
			return err
		}
		records.recordAddition(successor.Name)
		records.recordReplacement(oldName, successor.Name)
		result, err := admin.ReplaceMember(ctx, oldName, successor, newWaitReporter(command))
		if errors.Is(err, kv.ErrInvalidArgument) {
			revertReplacement(ctx, records, admin, oldName, successor.Name, hasNewRole)
		}
		if err != nil {
			return markPartialEffect(err)
		}
		records.recordRemoval(oldName)
		if err := denyRemovedMember(ctx, command, admin, oldName); err != nil {
			return err
		}
		records.deleteRecord(successor.Name + replacementInfix + oldName)
		records.recordVoters(result.ChangeProgress)
		// A replacement that began below feature level 8 is not recorded, so a removal of the old member ends it.
		if !successor.IsLearner && !slices.Contains(result.Voters, successor.Name) && !slices.Contains(result.Spares, successor.Name) {
			recordRoles(command, result, "", oldName)
			return fmt.Errorf(`%s is removed and denied, and %s has no vote: run "rootcast member add %[2]s", with --spare if the voters %q suffice`,
				oldName, successor.Name, result.Voters)
		}
		recordRoles(command, result, successor.Name, oldName)
		return printChange(command, result, fmt.Sprintf("Replaced member %s by %s. %s", oldName, successor.Name, describeRetirement(oldName)),
			fmt.Sprintf("%s has already replaced %s. %s", successor.Name, oldName, describeRetirement(oldName)))
	})
	return command
}

// describeRetirement returns the steps that keep a removed member from resuming the old membership with members that have lost their denials.
func describeRetirement(name string) string {
	return fmt.Sprintf("Stop %s if it is running, and erase its data directory.\nCopy the cluster file to the members, and reload them.", name)
}

// prepareReplacement changes no file unless the store can start or continue the replacement.
// hasNewRole means that the cluster file listed successor as a plain learner before, or not at all.
func prepareReplacement(ctx context.Context, command *cobra.Command, admin *adminclient.Client, oldName, argument string) (successor config.Member, hasNewRole bool, err error) {
	cluster, err := config.Load(getClusterFile(command))
	if err != nil {
		return successor, false, err
	}
	if name, _, _ := strings.Cut(argument, "="); name == oldName {
		return successor, false, fmt.Errorf(`OLD and NEW are both %q: choose another name, or run "rootcast member remove %[1]s --deny" and then "rootcast member add"`, name)
	}
	successor, isListed, err := resolveMember(cluster, argument)
	if err != nil {
		return successor, false, err
	}
	memberNames, err := checkDenialSupport(ctx, command, admin)
	if err != nil {
		return successor, false, err
	}
	old, err := cluster.FindMember(oldName)
	if !slices.Contains(memberNames, oldName) && (!slices.Contains(memberNames, successor.Name) || err != nil && !cluster.HasDenial(oldName)) {
		return successor, false, fmt.Errorf(`%q is not a member: see "rootcast status", or use "rootcast member add"`, oldName)
	}
	if hasNewRole = err == nil && (!isListed || successor.IsLearner && !successor.IsSpare); hasNewRole {
		successor.IsLearner, successor.IsSpare = old.IsLearner, old.IsSpare
		if err := raiseLearnerRole(command, successor); err != nil {
			return successor, false, err
		}
	}
	if argument == successor.Name {
		return successor, hasNewRole, nil
	}
	return successor, hasNewRole, prepareMember(command, successor)
}

// revertReplacement follows the leader's refusal. It changes nothing unless the leader confirms that oldName is still a member,
// because only a removed voter's successor stays recorded. A forced recovery would await a learner that is listed as a voter.
func revertReplacement(ctx context.Context, records changeRecords, admin *adminclient.Client, oldName, name string, hasNewRole bool) {
	roles, err := admin.ReadRoles(ctx)
	if err != nil || !slices.Contains(slices.Concat(roles.Voters, roles.Learners), oldName) {
		return
	}
	records.deleteRecord(name + replacementInfix + oldName)
	if hasNewRole && !slices.Contains(roles.Voters, name) {
		roles.Learners = append(roles.Learners, name)
		recordRoles(records.command, adminclient.ChangeResult{ChangeProgress: roles}, name, "")
		records.command.PrintErrf("The cluster file lists %s without a vote.\n", name)
	}
}

// removeMember takes the removal of a successor for the withdrawal of its replacement, which must not cost a vote.
func removeMember(ctx context.Context, command *cobra.Command, admin *adminclient.Client, name string) (adminclient.ChangeResult, error) {
	records, err := openChangeRecords(command)
	if err != nil {
		return adminclient.ChangeResult{}, err
	}
	// A command that reaches no leader must leave no record, even if a signal ends it.
	roles, err := admin.ReadRoles(ctx)
	if err != nil {
		return adminclient.ChangeResult{}, err
	}
	remove, oldName := admin.RemoveMember, records.findPredecessor(name)
	if oldName != "" {
		remove = admin.WithdrawReplacement
	}
	recordedNames := records.recordLostVotes(name, roles)
	result, err := remove(ctx, name, newWaitReporter(command))
	if err == nil {
		records.recordLostVotes(name, roles) // A concurrent command may have deleted the records.
		records.deleteReplacements(name)
	} else if !errors.Is(err, kv.ErrOutcomeUnknown) {
		for _, recordedName := range recordedNames {
			records.deleteRecord(recordedName + removalSuffix)
		}
	}
	if errors.Is(err, adminclient.ErrLateWithdrawal) {
		err = fmt.Errorf(`nothing changed: %w; finish it with "rootcast member replace %s %s", and then remove or replace that voter`, err, oldName, name)
	}
	return result, err
}

// checkDenialSupport precedes a removal that denyRemovedMember is to follow.
func checkDenialSupport(ctx context.Context, command *cobra.Command, admin *adminclient.Client) (memberNames []string, err error) {
	if _, err := credentials.LoadAuthority(config.CredentialsDirectory(getClusterFile(command))); err != nil {
		return nil, fmt.Errorf("denying a certificate needs the authority's key: %w", err)
	}
	return admin.ListMemberNames(ctx)
}

func newMemberRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a member from the commit group",
		Long: `Remove a voter, a spare or a learner, running or not. A leader first hands over leadership.
The change is refused unless a majority of the remaining voters is reachable and caught up.

Stop the member afterwards. Its data directory can never be used again.
The command is safe to interrupt and to repeat.`,
		Example: "  rootcast member remove kv3 --deny",
		Args:    requireArguments(1, 1),
	}
	shouldDeny := command.Flags().Bool("deny", false, "also deny its certificates, and delete it from the cluster file and the credentials directory")
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		name := arguments[0]
		if name == "" {
			return errors.New("NAME is empty: expected a member's name")
		}
		if *shouldDeny {
			_, err := listUndeniedMember(command, name)
			if err == nil {
				_, err = checkDenialSupport(ctx, command, admin)
			}
			if err != nil {
				return err
			}
		}
		result, err := removeMember(ctx, command, admin, name)
		if err != nil {
			return err
		}
		changedMessage := "Removed member " + name + "."
		unchangedMessage := fmt.Sprintf("%q is not a member, so nothing changed.", name)
		if *shouldDeny {
			if err := denyRemovedMember(ctx, command, admin, name); err != nil {
				return err
			}
			recordRoles(command, result, "", name)
			changedMessage += " " + describeRetirement(name)
			unchangedMessage = fmt.Sprintf("%q is not a member, and its certificates are denied.", name)
		} else {
			changedMessage += " Without --deny, the cluster file is unchanged, and its certificates stay valid."
		}
		return printChange(command, result, changedMessage, unchangedMessage)
	})
	return command
}

func newTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "transfer-leader [NAME]",
		Short:   "Make another voter the leader",
		Long:    "Make NAME the leader, or by default the other voter with the longest log. It must be reachable and caught up.",
		Example: "  rootcast member transfer-leader kv2",
		Args:    requireArguments(0, 1),
	}
	configureAdminCommand(command, defaultAdminTimeout, func(ctx context.Context, admin *adminclient.Client, arguments []string) error {
		name := append(arguments, "")[0]
		if len(arguments) > 0 && name == "" {
			return errors.New("NAME is empty: expected a voter's name")
		}
		result, err := admin.TransferLeader(ctx, name, newWaitReporter(command))
		if err != nil {
			return err
		}
		return printChange(command, result, "Transferred leadership.", cmp.Or(name, "Another voter")+" is already the leader.")
	})
	return command
}

func newWaitReporter(command *cobra.Command) adminclient.WaitReporter {
	return func(condition string) { command.PrintErrf("Waiting for %s.\n", condition) }
}

func printChange(command *cobra.Command, result adminclient.ChangeResult, changedMessage, unchangedMessage string) error {
	message := unchangedMessage
	if result.HasChanged {
		message = changedMessage
	}
	learners := slices.DeleteFunc(slices.Clone(result.Learners), func(name string) bool { return slices.Contains(result.Spares, name) })
	message += fmt.Sprintf("\nLeader: %s. Voters: %s. Learners: %s.", result.Leader, strings.Join(result.Voters, ", "), cmp.Or(strings.Join(learners, ", "), "none"))
	if len(result.Spares) > 0 {
		message += " Spares: " + strings.Join(result.Spares, ", ") + "."
	}
	return printSuccessMessage(command, "%s", message)
}
