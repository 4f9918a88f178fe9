package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
)

// This file keeps the administrator's cluster file and credentials in step with the store's members. Each step is safe to repeat.

// resolveMember returns the cluster file's entry for argument, which is NAME or NAME=HOST:PORT, or a new one for the second form.
func resolveMember(cluster *config.Cluster, argument string) (member config.Member, isListed bool, err error) {
	name, address, hasAddress := strings.Cut(argument, "=")
	listed, err := cluster.FindMember(name)
	switch {
	case err != nil && !hasAddress:
		return member, false, fmt.Errorf("%w: give its address, as in %s=HOST:PORT", err, name)
	case err != nil:
		return config.Member{Name: name, Address: address}, false, config.ValidateAddress(address)
	case hasAddress && address != listed.Address:
		return member, true, fmt.Errorf(`the cluster file lists member %q at %q, not %q: first run "rootcast member remove %[1]s --deny"`, name, listed.Address, address)
	}
	return *listed, true, nil
}

// prepareMember lists member in the cluster file, and issues its credentials.
func prepareMember(command *cobra.Command, member config.Member) error {
	clusterFile := getClusterFile(command)
	directory := config.CredentialsDirectory(clusterFile)
	if _, err := credentials.LoadAuthority(directory); err != nil {
		return err
	}
	err := config.EditMembers(clusterFile, func(members []config.Member) ([]config.Member, error) {
		if slices.ContainsFunc(members, func(listed config.Member) bool { return listed.Name == member.Name && listed.Address == member.Address }) {
			return members, nil
		}
		return append(members, member), nil
	})
	if err != nil {
		return err
	}
	cluster, err := config.Load(clusterFile)
	if err != nil {
		return err
	}
	if _, err = cluster.IssueCredentials(directory, config.IssueOptions{Names: []string{member.Name}}); err != nil {
		return err
	}
	command.PrintErrf("Unless %s is running, copy %s and %s to it, and start it with an empty data directory.\n",
		member.Name, clusterFile, credentials.Path(directory, member.Name))
	return syncDirectories(directory)
}

// raiseLearnerRole gives member's entry in the cluster file the role of member, if it is that of a plain learner. It precedes
// the request, because the leader may promote the member after the command has ended, and a forced recovery may ignore such entries.
func raiseLearnerRole(command *cobra.Command, member config.Member) error {
	return config.EditMembers(getClusterFile(command), func(members []config.Member) ([]config.Member, error) {
		for index, listed := range members {
			if listed.Name == member.Name && listed.IsLearner && !listed.IsSpare {
				members[index].IsLearner, members[index].IsSpare = member.IsLearner, member.IsSpare
			}
		}
		return members, nil
	})
}

// raiseSuccessorRole is raiseLearnerRole for the pending successor of member, which gets the role that member has by then.
func raiseSuccessorRole(records changeRecords, member config.Member) error {
	for _, listed := range records.cluster.Members {
		if records.findPredecessor(listed.Name) == member.Name {
			listed.IsLearner, listed.IsSpare = member.IsLearner, member.IsSpare
			if err := raiseLearnerRole(records.command, listed); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordRoles gives the entries of the cluster file their roles in result, and drops that of retiredName. A restore and a forced recovery count its voters.
// It keeps the entry of a learner that is not changedName, which may be on its way to become a voter.
func recordRoles(command *cobra.Command, result adminclient.ChangeResult, changedName, retiredName string) {
	err := config.EditMembers(getClusterFile(command), func(members []config.Member) ([]config.Member, error) {
		members = slices.DeleteFunc(members, func(member config.Member) bool { return member.Name == retiredName })
		for index, member := range members {
			isSpare := slices.Contains(result.Spares, member.Name)
			if isSpare || member.Name == changedName || member.IsSpare && slices.Contains(result.Voters, member.Name) {
				members[index].IsLearner, members[index].IsSpare = slices.Contains(result.Learners, member.Name), isSpare
			}
		}
		return members, nil
	})
	if err != nil {
		command.PrintErrf("The store has changed, but the cluster file has not: %v\nEdit its members to match those below.\n", err)
	}
}

// markPartialEffect takes the error of a step that follows a change. Its exit status must not mean that the command had no effect.
func markPartialEffect(err error) error {
	if kv.IsRetryable(err) {
		return kv.Errorf(kv.CodeOutcomeUnknown, "%v", err)
	}
	return err
}

// listUndeniedMember returns name unless the cluster file denies its newest certificate. It fails if name was never a member's.
func listUndeniedMember(command *cobra.Command, name string) ([]string, error) {
	cluster, err := config.Load(getClusterFile(command))
	if err != nil {
		return nil, err
	}
	return cluster.ListUndeniedMembers(config.CredentialsDirectory(getClusterFile(command)), []string{name})
}

// denyRemovedMember denies the certificates of name in the cluster file and in the store, and deletes its credentials.
func denyRemovedMember(ctx context.Context, command *cobra.Command, admin *adminclient.Client, name string) error {
	clusterFile := getClusterFile(command)
	directory := config.CredentialsDirectory(clusterFile)
	undenied, err := listUndeniedMember(command, name)
	if err == nil && len(undenied) > 0 {
		err = config.DenyCertificates(clusterFile, directory, undenied)
	}
	var authority *adminclient.Client
	if err == nil {
		authority, err = adminclient.LoadWithAuthority(ctx, clusterFile, admin)
	}
	if err == nil {
		err = authority.DenyInStore(ctx, []string{name})
	}
	if err != nil {
		return fmt.Errorf("%s is not a member, but the store does not deny its certificates yet: %w", name, markPartialEffect(err))
	}
	if err := os.Remove(credentials.Path(directory, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
