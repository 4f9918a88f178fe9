package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/config"
	"holloway.example/rootcast/internal/credentials"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/wire"
)

const (
	adminDialTimeout  = 3 * time.Second
	adminReplyTimeout = time.Minute
)

func newForceRecoverCommand() *cobra.Command {
	var clusterFile, credentialsFile string
	command := &cobra.Command{
		Use:   "force-recover",
		Short: "Resume a store whose members cannot recover automatically; may lose commits",
		Long: `Resume writes without the members that "status" lists as awaited. The running member
with the most recent log continues it under a new store ID, which is printed.

Commits that only the absent members hold are lost, and all tokens become invalid.
An absent member discards its data when it returns.

A majority of the voters must be running, with empty data directories if need be.
The command changes nothing if the store has a leader.`,
		Example: "  rootcast member force-recover --cluster /etc/rootcast/cluster.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(clusterFile)
			if err != nil {
				return err
			}
			administrator, err := credentials.Load(
				cmp.Or(credentialsFile, credentials.Path(config.CredentialsDirectory(clusterFile), credentials.AdminName)))
			if err != nil {
				return err
			}
			newStore := config.NewStoreID()
			name, err := forceRecover(command.Context(), cluster, administrator.TLSConfig(), newStore)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Member %s continues its log as store %s.\n", name, newStore)
			return err
		},
	}
	addClusterFlag(command, &clusterFile)
	command.Flags().StringVar(&credentialsFile, "credentials", "",
		"an administrator's credentials `FILE` (default credentials/admin.pem beside the cluster file)")
	return command
}

// forceRecover asks each voter in turn, and returns the name of the one that accepted.
// It stops at an unknown outcome, because two members must never found the same store.
func forceRecover(ctx context.Context, cluster *config.Cluster, tlsConfig *tls.Config, newStore kv.StoreID) (string, error) {
	refusals := []error{errors.New("no member accepted the forced recovery, and nothing changed")}
	for _, voter := range cluster.Members {
		if voter.IsLearner {
			continue
		}
		err := requestForcedRecovery(ctx, voter, tlsConfig, newStore)
		if err == nil {
			return voter.Name, nil
		} else if errors.Is(err, kv.ErrOutcomeUnknown) {
			return "", fmt.Errorf("member %s: %w", voter.Name, err)
		}
		refusals = append(refusals, fmt.Errorf("  member %s: %w", voter.Name, err))
	}
	return "", errors.Join(refusals...)
}

func requestForcedRecovery(ctx context.Context, voter config.Member, tlsConfig *tls.Config, newStore kv.StoreID) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: adminDialTimeout}, Config: tlsConfig.Clone()}
	dialer.Config.ServerName, dialer.Config.NextProtos = voter.Name, []string{string(event.ServiceAdmin)}
	conn, err := dialer.DialContext(ctx, "tcp", voter.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(adminReplyTimeout)); err != nil {
		return err
	}
	var codec wire.Codec
	var reply wire.Error
	frame := codec.Append(nil, &member.ForceRequest{Protocol: member.AdminProtocolVersion, NewStore: newStore})
	if _, err = conn.Write(append(wire.AppendLength(nil, len(frame)), frame...)); err == nil {
		frame, err = wire.NewFrameReader(conn).ReadFrame()
	}
	if err == nil {
		err = codec.Parse(frame, &reply)
	}
	switch {
	case err != nil:
		return kv.Errorf(kv.CodeOutcomeUnknown, `no reply (%v); check "rootcast status" before trying again`, err)
	case reply.Cause.Code == kv.CodeOK:
		return nil
	case reply.Cause.Code == kv.CodeUnavailable:
		return errors.New(reply.Cause.Message) // A refusal is final: only an operator should repeat this command.
	}
	return &reply.Cause
}
