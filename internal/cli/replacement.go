package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
)

// This file holds the steps that "restore" and "member force-recover" share. Both replace the store.

func getClusterFile(command *cobra.Command) string { return command.Flag("cluster").Value.String() }

func findCredentialsDirectory(command *cobra.Command) string {
	return filepath.Dir(cmp.Or(command.Flag("credentials").Value.String(), findDefaultCredentials(getClusterFile(command))))
}

func addStoppedFlag(command *cobra.Command, stoppedNames *[]string) {
	command.Flags().StringSliceVar(stoppedNames, "stopped", nil, "`NAMES` of former members whose machines are stopped; their certificates are denied")
}

// excludeOmittedMembers requires that stoppedNames has every machine that could continue the replaced store, and denies their certificates.
// To such machines the new store looks like a partition, so no protocol can stop them. Even one may have been a sole voter.
func excludeOmittedMembers(ctx context.Context, command *cobra.Command, admin *adminclient.Client, stoppedNames []string) error {
	clusterFile := getClusterFile(command)
	cluster, err := config.Load(clusterFile)
	if err != nil {
		return err
	}
	directory := findCredentialsDirectory(command)
	omitted := cluster.ListOmittedMembers(directory)
	if slices.ContainsFunc(omitted, func(machine config.Member) bool { return !slices.Contains(stoppedNames, machine.Name) }) {
		return newOmissionError(omitted)
	}
	deniedNames, err := cluster.ListUndeniedMembers(directory, stoppedNames)
	if err != nil {
		return fmt.Errorf("nothing changed: --stopped: %w", err)
	} else if len(deniedNames) == 0 {
		return nil
	}
	if err := admin.CheckNoLeader(ctx); err != nil {
		return err
	}
	if err := config.DenyCertificates(clusterFile, directory, deniedNames); err != nil {
		return err
	}
	command.PrintErrf("Denied the certificates of %s in %s. Copy that file to every node, brokers included, and reload them.\n",
		strings.Join(deniedNames, ", "), clusterFile)
	return reissueMemberCredentials(clusterFile, directory, deniedNames)
}

func newOmissionError(omitted []config.Member) error {
	var names, machines []string
	for _, machine := range omitted {
		names, machines = append(names, machine.Name), append(machines, strings.TrimSuffix(machine.Name+" at "+machine.Address, " at "))
	}
	return fmt.Errorf("nothing changed: the cluster file omits machines whose certificates let them continue the old store: %s\n"+
		"Make sure that they are stopped and cannot start, and repeat this command with --stopped %s, which denies their certificates.\n"+
		`If they are still members, use a cluster file that lists them. For a trial, create a separate cluster with "rootcast init"`,
		strings.Join(machines, ", "), strings.Join(names, ","))
}

// reissueMemberCredentials returns an error if a new machine has taken one of deniedNames, because that machine first needs its new certificate.
func reissueMemberCredentials(clusterFile, directory string, deniedNames []string) error {
	cluster, err := config.Load(clusterFile)
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(deniedNames, func(name string) bool {
		_, err := cluster.FindMember(name)
		return err != nil
	})
	if len(names) == 0 {
		return nil
	}
	nameList := strings.Join(names, " ")
	if _, err = cluster.IssueCredentials(directory, config.IssueOptions{Names: names}); err == nil {
		err = syncDirectories(directory)
	}
	if err != nil {
		return fmt.Errorf(`the store is unchanged: %w; run "rootcast cert issue %s", copy the credentials to the new machines, and repeat this command without --stopped`, err, nameList)
	}
	return fmt.Errorf("the store is unchanged: issued new credentials for %s; "+
		"copy them to the new machines with the cluster file, reload those, and repeat this command without --stopped", nameList)
}

// completeReplacement names store, which serves, in the cluster file, and waits for the brokers to adopt it.
// It only reports failures, because a repetition of the command would replace the store again.
func completeReplacement(ctx context.Context, command *cobra.Command, admin *adminclient.Client, store kv.StoreID, generation uint64) {
	clusterFile, line := getClusterFile(command), config.FormatStoreGeneration(generation)
	if err := config.SetStoreGeneration(clusterFile, generation); err != nil {
		command.PrintErrf("Updating the cluster file failed: %v\nSet %q at its top, copy it to every member, and reload them.\n", err, line)
	} else {
		command.PrintErrf("Wrote %q to %s. Copy that file to every member, and reload them.\n", line, clusterFile)
	}
	missing, denied := admin.WaitForBrokers(ctx, store, findCredentialsDirectory(command))
	if len(missing) > 0 {
		command.PrintErrf("%d brokers have not reported store %s: %s. Any of them that is running may still answer from the old store. "+
			"Copy the cluster file to them too, reload them, and see \"rootcast status --brokers\"\n", len(missing), store, abbreviateHostList(missing))
	}
	if len(denied) > 0 {
		command.PrintErrf("%d brokers have denied certificates: %s. Any of them that is running may still answer from the old store. "+
			"Stop them, or give them new credentials with \"rootcast cert issue NAME\"\n", len(denied), abbreviateHostList(denied))
	}
}
