package cli

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

const (
	demoRankCount     = 6 // one for each broker
	demoFanout        = 2
	demoAnnounceDelay = "200ms"
	demoTimeout       = 2 * time.Minute
	demoPrefix        = "job/42/1/"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run a job's address exchange on a temporary cluster",
		Long: `Start a temporary cluster whose announcements are delayed, and run a job on it:
ranks on different brokers hand off a token, publish their addresses, meet at a
barrier, read each other's addresses and delete the job. Every answer is checked.`,
		Example: "  rootcast demo",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := notifyOnStopSignal(command.Context())
			defer stop()
			ctx, cancel := context.WithTimeout(ctx, demoTimeout)
			defer cancel()
			err := runDemo(ctx, log.New(command.OutOrStdout(), "", 0))
			if err != nil && errors.Is(ctx.Err(), context.Canceled) {
				return errors.New("interrupted before the demo ended")
			}
			return err
		},
	}
}

// demoRank is one process of the job, with its own broker.
type demoRank struct {
	index   int
	broker  string
	session *client.Session
}

func (r demoRank) String() string { return fmt.Sprintf("rank %d on %s", r.index, r.broker) }

func (r demoRank) formatKey() string { return fmt.Sprintf("%saddress/%d", demoPrefix, r.index) }

func (r demoRank) formatAddress() string { return fmt.Sprintf("10.0.0.%d:5000", r.index+1) }

type demoJob struct {
	output *log.Logger // serializes the lines of concurrent ranks
	ranks  []demoRank
}

func runDemo(ctx context.Context, output *log.Logger) (err error) {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "rootcast-demo-")
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, os.RemoveAll(directory))
		devcluster.RemoveOrphanedWitnesses()
	}()
	output.Printf("Starting %d members and %d brokers, one process each. Each hop delays announcements by %s.",
		devcluster.DefaultMemberCount, demoRankCount, demoAnnounceDelay)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary: binary, Directory: directory, BrokerCount: demoRankCount, Fanout: demoFanout, AnnounceDelay: demoAnnounceDelay,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()

	job := demoJob{output: output}
	for index, broker := range cluster.Brokers {
		connection, err := client.Dial(ctx, broker.Endpoint)
		if err != nil {
			return err
		}
		defer connection.Close()
		job.ranks = append(job.ranks, demoRank{index: index, broker: broker.Name, session: connection.NewSession()})
	}
	for _, step := range []func(context.Context) error{job.handOffToken, job.exchangeAddresses, job.deleteKeys} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	output.Print("\nEvery answer was correct. To keep a cluster running: rootcast dev --dir DIR")
	return nil
}

func formatElapsed(startTime time.Time) string {
	return fmt.Sprintf("%.1f ms", time.Since(startTime).Seconds()*1000)
}

func (j demoJob) handOffToken(ctx context.Context) error {
	j.output.Print("\n1. Hand off a token")
	const key, value = demoPrefix + "state", "running"
	writer, reader := j.ranks[0], j.ranks[len(j.ranks)-1]
	// This read makes the reader's broker cache the key's absence.
	if _, err := reader.session.GetMany(ctx, []string{key}); err != nil {
		return err
	}
	startTime := time.Now()
	token, err := writer.session.Put(ctx, key, []byte(value))
	if err != nil {
		return err
	}
	j.output.Printf("   %s  put %s = %q: token %s (%s)", writer, key, value, token, formatElapsed(startTime))

	entry, err := reader.session.Get(ctx, key, client.Eventual())
	switch {
	case errors.Is(err, client.ErrNotFound):
		j.output.Printf("   %s  eventual read: not found, the broker is still at version %d", reader, entry.Snapshot.Version)
	case err == nil:
		j.output.Printf("   %s  eventual read: %q, the broker already has version %d", reader, entry.Value, entry.Snapshot.Version)
	default:
		return err
	}

	startTime = time.Now()
	if entry, err = reader.session.Get(ctx, key, client.AtLeast(token)); err != nil {
		return err
	}
	if string(entry.Value) != value || entry.Snapshot.Version < token.Version {
		return fmt.Errorf("%s read %q at %s with token %s, expected %q", reader, entry.Value, entry.Snapshot, token, value)
	}
	j.output.Printf("   %s  read with the token: %q at version %d (%s)", reader, entry.Value, entry.Snapshot.Version, formatElapsed(startTime))
	return nil
}

func (j demoJob) exchangeAddresses(ctx context.Context) error {
	j.output.Print("\n2. Publish addresses with a fence, and read every peer's address")
	group, ctx := errgroup.WithContext(ctx)
	for _, rank := range j.ranks {
		group.Go(func() error { return j.runRank(ctx, rank) })
	}
	return group.Wait()
}

func (j demoJob) runRank(ctx context.Context, rank demoRank) error {
	startTime := time.Now()
	address := client.PutOperation(rank.formatKey(), []byte(rank.formatAddress()))
	token, err := rank.session.Fence(ctx, demoPrefix+"published", rank.index, len(j.ranks), address)
	if err != nil {
		return err
	}
	var keys []string
	for _, peer := range j.ranks {
		keys = append(keys, peer.formatKey())
	}
	entries, err := rank.session.GetMany(ctx, keys)
	if err != nil {
		return err
	}
	for index, peer := range j.ranks {
		if entry := entries[index]; string(entry.Value) != peer.formatAddress() {
			return fmt.Errorf("%s read %q = %q at %s, expected %q", rank, entry.Key, entry.Value, entry.Snapshot, peer.formatAddress())
		}
	}
	j.output.Printf("   %s  published %s, released at version %d, read all %d addresses (%s)",
		rank, rank.formatAddress(), token.Version, len(entries), formatElapsed(startTime))
	return nil
}

func (j demoJob) deleteKeys(ctx context.Context) error {
	j.output.Print("\n3. Delete the job")
	writer, reader := j.ranks[0], j.ranks[len(j.ranks)-1]
	token, err := writer.session.DeletePrefix(ctx, demoPrefix)
	if err != nil {
		return err
	}
	j.output.Printf("   %s  deleted %s at version %d", writer, demoPrefix, token.Version)
	for entry, err := range reader.session.List(ctx, demoPrefix, client.AtLeast(token)) {
		if err == nil {
			err = fmt.Errorf("%s listed the deleted key %q at %s", reader, entry.Key, entry.Snapshot)
		}
		return err
	}
	j.output.Printf("   %s  listing with the token: no keys", reader)
	return nil
}
