package operations

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

const loadInterval = 10 * time.Millisecond

// load is a light background workload under the prefix "load/". In each round it increments a counter
// through one broker, and reads it through the next with the commit's token. Any error, and any lost,
// repeated or stale increment, fails the test.
type load struct {
	deployment *deployment
	// key holds the number of completed rounds.
	key        string
	roundCount atomic.Int64
	// hasHistory makes each round also write a key of its own, and read that at Latest.
	hasHistory bool
	// stop completes the current round, and ends the load. The test's cleanup also calls it.
	stop func()
	// ctx ends with the first failure, which is its cause.
	ctx context.Context
}

// startLoad returns after the first rounds. Brokers may restart during the load, but must not stay down.
func (d *deployment) startLoad(brokers ...*devcluster.Node) *load {
	d.T.Helper()
	return d.launchLoad(new(load), brokers)
}

// startLoadWithHistory is startLoad for a test that calls requireHistory.
func (d *deployment) startLoadWithHistory(brokers ...*devcluster.Node) *load {
	d.T.Helper()
	return d.launchLoad(&load{hasHistory: true}, brokers)
}

func (d *deployment) launchLoad(l *load, brokers []*devcluster.Node) *load {
	d.T.Helper()
	clients := make([]*client.Client, len(brokers))
	for index, broker := range brokers {
		clients[index] = testcluster.Dial(d.T, broker)
	}
	// The test's context ends before its cleanup, and would fail the last round.
	timeoutContext, cancelTimeout := context.WithTimeout(context.WithoutCancel(d.Ctx), testcluster.Timeout)
	ctx, cancel := context.WithCancelCause(timeoutContext)
	l.deployment, l.key, l.ctx = d, "load/"+rand.Text(), ctx
	var isStopping atomic.Bool
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for round := 0; !isStopping.Load() && ctx.Err() == nil; round++ {
			if err := l.runRound(clients[round%len(clients)], clients[(round+1)%len(clients)]); err != nil {
				cancel(fmt.Errorf("load, round %d: %w", round, err))
			}
			time.Sleep(loadInterval)
		}
	})
	l.stop = sync.OnceFunc(func() {
		if isStopping.Store(true); d.T.Failed() {
			cancelTimeout()
		}
		goroutine.Wait()
		if err := context.Cause(ctx); err != nil {
			d.T.Error(err)
		}
		cancelTimeout()
	})
	d.T.Cleanup(l.stop)
	l.waitForProgress()
	return l
}

func (l *load) runRound(writer, reader *client.Client) error {
	operations, historyKey := []client.Operation{client.AddOperation(l.key, 1)}, l.formatHistoryKey(l.roundCount.Load())
	if l.hasHistory {
		operations = append(operations, client.PutOperation(historyKey, []byte(historyKey)))
	}
	result, err := writer.NewSession().Commit(l.ctx, client.Txn{Operations: operations})
	if err == nil && l.hasHistory {
		_, err = reader.NewSession().Get(l.ctx, historyKey, client.Latest())
	}
	if err != nil {
		return err
	}
	entry, err := reader.NewSession().Get(l.ctx, l.key, client.AtLeast(result.Token))
	if err != nil {
		return err
	}
	if expected := strconv.FormatInt(l.roundCount.Load()+1, 10); string(entry.Value) != expected {
		return fmt.Errorf("%q is %q at token %s, expected %q", l.key, entry.Value, result.Token, expected)
	}
	l.roundCount.Add(1)
	return nil
}

func (l *load) formatHistoryKey(round int64) string { return fmt.Sprintf("%s/%09d", l.key, round) }

// requireHistory reads back the writes of the first minRoundCount rounds through broker, and checks that later ones have no gap.
func (l *load) requireHistory(broker *devcluster.Node, minRoundCount int64) {
	d := l.deployment
	d.T.Helper()
	var round int64
	for entry, err := range d.openSession(broker).List(d.Ctx, l.key+"/", client.Latest()) {
		requireNoError(d.T, err)
		if expected := l.formatHistoryKey(round); entry.Key != expected || string(entry.Value) != expected {
			d.T.Fatalf("%s lists %q = %q, expected %q as both", broker.Name, entry.Key, entry.Value, expected)
		}
		round++
	}
	if round < minRoundCount {
		d.T.Fatalf("%s has the writes of %d rounds, and %d were acknowledged", broker.Name, round, minRoundCount)
	}
}

// waitForProgress waits until every broker has served rounds that began after the call.
func (l *load) waitForProgress() {
	l.deployment.T.Helper()
	expected := l.roundCount.Load() + int64(len(l.deployment.Brokers)) + 2
	waitUntil(l.ctx, l.deployment.T, func() error {
		if actual := l.roundCount.Load(); actual < expected {
			return fmt.Errorf("the load completed %d rounds, expected %d", actual, expected)
		}
		return nil
	})
}

func TestRollingRestartUnderLoad(t *testing.T) {
	d := startDeployment(t, chainLayout)
	background := d.startLoad(d.Brokers...)
	for _, node := range []*devcluster.Node{d.FindLeader(), d.Brokers[0]} {
		d.stopNodes(node)
		d.StartNodes(node)
		d.waitForVoters(d.Members...)
		background.waitForProgress()
	}
	background.stop()
	requireContains(t, d.runClientCommand(d.Brokers[1], 0, "get", background.key), strconv.FormatInt(background.roundCount.Load(), 10))
	for _, node := range d.Members {
		d.waitForLog(node, "member started", 1)
	}
}
