package costs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

const (
	operationTimeout = 2 * time.Minute
	// grantedPrefix has a grant and a quota, and holds the keys of the driver "user".
	grantedPrefix = "granted/"
)

var driverNames = []string{"go", "cli", "redis", "user"}

// BenchmarkCost runs CASE/COUNT/DRIVER. Each case has a new cluster, and each iteration new keys.
func BenchmarkCost(b *testing.B) {
	for _, selected := range costCases {
		b.Run(selected.name, func(b *testing.B) {
			f := startFixture(b)
			for _, count := range selected.counts {
				for _, driverName := range driverNames {
					b.Run(fmt.Sprintf("%d/%s", count, driverName), func(b *testing.B) {
						var total measurement
						for range b.N {
							if err := f.runTrial(b, selected, count, driverName, &total); errors.Is(err, errors.ErrUnsupported) {
								b.SkipNow()
							} else if err != nil {
								b.Fatal(err)
							}
						}
						total.reportMetrics(b)
					})
				}
			}
		})
	}
}

// TestEveryCaseReturnsItsExpectedResult runs the cases that have a small size.
func TestEveryCaseReturnsItsExpectedResult(t *testing.T) {
	const maxCount = 64
	f := startFixture(t)
	for _, selected := range costCases {
		for index := 0; index < len(driverNames) && selected.counts[0] <= maxCount; index++ {
			err := f.runTrial(t, selected, selected.counts[0], driverNames[index], new(measurement))
			if err != nil && !errors.Is(err, errors.ErrUnsupported) {
				t.Errorf("%s through %s: %v", selected.name, driverNames[index], err)
			}
		}
	}
}

// fixture is a cluster of 3 members, 2 relays and 2 leaves. The drivers use the last leaf.
type fixture struct {
	cluster *devcluster.Cluster
	drivers map[string]driver
	// setupClient writes the keys of a case, and handoffClients, one on each leaf, belong to another job.
	setupClient    *client.Client
	handoffClients [2]*client.Client
	trialCount     int
}

func startFixture(tb testing.TB) *fixture {
	tb.Helper()
	cluster := testcluster.Start(tb, devcluster.Options{BrokerCount: 4, Fanout: 2})
	leaves := cluster.Brokers[len(cluster.Brokers)-2:]
	leaf, binary, user := leaves[1], testcluster.BuildBinary(tb), os.Getuid()+1
	grant := exec.CommandContext(tb.Context(), binary, "grant", strconv.Itoa(user), grantedPrefix, "--force", "--quota", "8GiB", "--cluster", cluster.ClusterFile)
	if output, err := grant.CombinedOutput(); err != nil {
		tb.Fatalf("rootcast grant: %v: %s", err, output)
	}
	userClient, err := client.DialAsUser(tb.Context(), uint32(user), leaf.Endpoint)
	if err != nil {
		tb.Fatal(err)
	}
	redisClient := redis.NewClient(&redis.Options{
		Network: "unix", Addr: leaf.RESPSocket, MaxRetries: -1, ReadTimeout: operationTimeout, PoolSize: 2 * maxProcessCount,
	})
	tb.Cleanup(func() { _ = errors.Join(userClient.Close(), redisClient.Close()) })
	return &fixture{
		cluster: cluster, setupClient: testcluster.Dial(tb, cluster.Brokers[0]),
		handoffClients: [2]*client.Client{testcluster.Dial(tb, leaves[0]), testcluster.Dial(tb, leaves[1])},
		drivers: map[string]driver{
			"go": goDriver{testcluster.Dial(tb, leaf)}, "user": goDriver{userClient},
			"cli": commandDriver{binary, leaf.Endpoint}, "redis": redisDriver{redisClient},
		},
	}
}

// trial is one run of a case, whose keys are under prefix.
type trial struct {
	tb     testing.TB
	ctx    context.Context
	driver driver
	prefix string
	count  int
	// client and its session write the keys of the case with full access.
	client  *client.Client
	session *client.Session
}

func (f *fixture) runTrial(tb testing.TB, selected costCase, count int, driverName string, total *measurement) error {
	ctx, cancel := context.WithTimeout(tb.Context(), operationTimeout)
	defer cancel()
	f.trialCount++
	t := &trial{tb: tb, ctx: ctx, driver: f.drivers[driverName], count: count, client: f.setupClient, session: f.setupClient.NewSession()}
	if t.prefix = fmt.Sprintf("job/%d/", f.trialCount); driverName == "user" {
		t.prefix = grantedPrefix + t.prefix
	}
	operation := selected.prepare(t)
	err := f.measureOperation(ctx, operation, total)
	t.commitOperations(client.DeletePrefixOperation(t.prefix))
	return err
}

func (t *trial) buildOperations(start, end int, build operationBuilder) []client.Operation {
	operations := make([]client.Operation, 0, end-start)
	for index := start; index < end; index++ {
		operations = append(operations, build(t.prefix, index))
	}
	return operations
}

func (t *trial) commitOperations(operations ...client.Operation) client.Token {
	result, err := t.session.Commit(t.ctx, client.Txn{Operations: operations})
	if err != nil {
		t.tb.Fatalf("commit of %d operations: %v", len(operations), err)
	}
	return result.Token
}

// writeKeys commits count operations of about equal size, in as few commits as fit.
func (t *trial) writeKeys(count int, build operationBuilder) {
	sample := build(t.prefix, 0)
	commitCount := min(client.MaxCommitOperations, client.MaxCommitBytes/2/(len(sample.Key)+len(sample.Value)))
	for start := 0; start < count; start += commitCount {
		t.commitOperations(t.buildOperations(start, min(start+commitCount, count), build)...)
	}
}

func (t *trial) timeCommit(txn client.Txn) func() error {
	return func() error { return t.driver.commit(t.ctx, txn) }
}

// grantLease returns a lease that is not renewed, and that any driver may revoke.
func (t *trial) grantLease() client.Token {
	owner := t.session
	if user, isGo := t.driver.(goDriver); isGo {
		owner = user.client.NewSession()
	}
	lease, err := owner.GrantLease(t.ctx, time.Hour)
	if err != nil {
		t.tb.Fatalf("grant a lease: %v", err)
	}
	lease.Close()
	if err := t.session.Observe(owner.Token()); err != nil {
		t.tb.Fatalf("observe the lease's token: %v", err)
	}
	return owner.Token()
}

// runConcurrently returns an operation that starts count calls, and then calls release unless that is nil.
func (t *trial) runConcurrently(call func(index int) error, release func() error) func() error {
	return func() error {
		if _, isGo := t.driver.(goDriver); !isGo && t.count > maxProcessCount {
			return errors.ErrUnsupported
		}
		var group errgroup.Group
		for index := range t.count {
			group.Go(func() error { return call(index) })
		}
		if release != nil {
			group.Go(release)
		}
		return group.Wait()
	}
}
