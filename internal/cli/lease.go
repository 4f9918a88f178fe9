package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

const (
	defaultLeaseTTL = 10 * time.Second
	ttlFlagUsage    = "how long the lease lasts without a renewal"
)

func newLeaseCommand() *cobra.Command {
	command := newParentCommand("lease", "Manage leases, whose keys are deleted when their owner stops renewing them",
		newLeaseGrantCommand(), newLeaseRunCommand(), newSuperviseCommand(),
		newLeaseActionCommand("renew", "Restart a lease's TTL once", renewLease),
		newLeaseActionCommand("keep-alive", "Renew a lease until interrupted; fail when it may be lost", keepLeaseAlive),
		newLeaseActionCommand("revoke", "End a lease, delete its keys in one commit and print its token", revokeLease),
	)
	command.Example = `  lease=$(rootcast lease grant --ttl 10s)
  rootcast put job/42/1/alive/0 node7 --lease "$lease"
  rootcast lease keep-alive "$lease" &
  rootcast lease run --ttl 10s -- ./rank.sh`
	return command
}

// formatLease returns the token of the grant, which names the lease on the command line.
func formatLease(session *client.Session, lease *client.Lease) client.Token {
	return client.Token{Store: session.Token().Store, Version: uint64(lease.ID())}
}

// parseLease also makes the command's session require the lease's store.
func (f *clientFlags) parseLease(name, text string) (client.LeaseID, error) {
	version, err := f.parseNamedToken(name, text)
	if err == nil && version == 0 {
		err = fmt.Errorf("%s %q names no lease", name, text)
	}
	return client.LeaseID(version), err
}

// parseNamedToken returns the version of a token, which the command's session will observe.
func (f *clientFlags) parseNamedToken(name, text string) (version uint64, err error) {
	token, err := parseTokenSetting(name, text)
	if err == nil {
		f.namedToken, err = f.namedToken.Merge(token)
	}
	return token.Version, err
}

func newLeaseGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "grant", Short: "Create a lease and print the token of that commit, which names the lease", Args: requireArguments(0, 0),
	}
	flags := addClientFlags(command, defaultTimeout)
	ttl := command.Flags().Duration("ttl", defaultLeaseTTL, ttlFlagUsage)
	command.RunE = func(*cobra.Command, []string) error {
		token, err := queryInSession(flags, func(ctx context.Context, current *invocation) (client.Token, error) {
			lease, err := current.session.GrantLease(ctx, *ttl)
			if err != nil {
				return client.Token{}, err
			}
			lease.Close()
			return formatLease(current.session, lease), nil
		})
		if err != nil {
			return err
		}
		return flags.printResult(resultJSON{Token: token})
	}
	return command
}

// leaseAction acts on an existing lease. It returns a token to print, or zero.
type leaseAction func(ctx context.Context, flags *clientFlags, session *client.Session, id client.LeaseID) (client.Token, error)

func newLeaseActionCommand(name, summary string, action leaseAction) *cobra.Command {
	command := &cobra.Command{Use: name + " LEASE", Short: summary, Args: requireArguments(1, 1)}
	flags := addClientFlags(command, defaultTimeout)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		id, err := flags.parseLease("LEASE", arguments[0])
		if err != nil {
			return err
		}
		token, err := queryInSession(flags, func(ctx context.Context, current *invocation) (client.Token, error) {
			return action(ctx, flags, current.session, id)
		})
		if err != nil || token.IsZero() {
			return err
		}
		return flags.printResult(resultJSON{Token: token})
	}
	return command
}

func renewLease(ctx context.Context, _ *clientFlags, session *client.Session, id client.LeaseID) (client.Token, error) {
	lease, err := session.ResumeLease(ctx, id)
	if err == nil {
		lease.Close()
	}
	return client.Token{}, err
}

func revokeLease(ctx context.Context, _ *clientFlags, session *client.Session, id client.LeaseID) (client.Token, error) {
	return session.RevokeLease(ctx, id)
}

func keepLeaseAlive(ctx context.Context, flags *clientFlags, session *client.Session, id client.LeaseID) (client.Token, error) {
	lease, err := session.ResumeLease(ctx, id)
	if err != nil {
		return client.Token{}, err
	}
	defer lease.Close()
	select {
	case <-lease.Done():
		return client.Token{}, lease.Err()
	case <-flags.command.Context().Done():
		return client.Token{}, nil
	}
}
