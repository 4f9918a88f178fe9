package promises

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/platform/poll"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "the first seed of the fault audit")
	seedCount     = flag.Uint64("seeds", 8, "the number of runs of the fault audit")
	faultDuration = flag.Duration("fault-duration", 25*time.Second, "how long each run of the fault audit injects faults")
)

// audit is one run: a cluster, its faults, and the history of its clients.
type audit struct {
	*fixture
	*history
	seed      uint64
	partition *partition
	// clients has two for each broker: one without and one with fallbacks.
	clients      []*client.Client
	lastCommitID atomic.Int64
	// handedToken is the token of some recent commit.
	handedToken atomic.Pointer[client.Token]
	// markers is the final listing of markerPrefix.
	markers *readRecord
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	runAudits(t, func(a *audit) { a.runLoadAndFaults(a.injectMemberFault) })
}

// runAudits calls run with a new cluster for each seed, and then checks the history.
func runAudits(t *testing.T, run func(*audit)) {
	requireAuditFlag(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			a := startAudit(t, seed)
			run(a)
			a.checkHistory()
		})
	}
}

func startAudit(t *testing.T, seed uint64) *audit {
	a := &audit{history: &history{counts: map[string]int{}}, seed: seed, partition: &partition{}}
	random := rand.New(rand.NewPCG(seed, 0))
	a.fixture = startFixture(t, devcluster.Options{
		Binary: *previousBinary, MemberCount: 3 + 2*int(seed%2), BrokerCount: 7, Fanout: 2, EnableMetrics: true,
		AnnounceDelay:        pickElement(random, []string{"", "300ms+200ms"}),
		LinkDelay:            pickElement(random, []string{"", "", "5ms+20ms"}),
		ExtraMemberArguments: pickElement(random, [][]string{nil, {"--checkpoint-bytes=262144"}}),
		ExtraBrokerArguments: pickElement(random, [][]string{nil, nil, {"--cache-bytes=262144"}}),
		BeforeStart: func(cluster *devcluster.Cluster) error {
			// With -previous-binary, the members compare the states that both releases compute.
			setCurrentBinary(t, cluster.Nodes()[len(cluster.Members)-1:])
			for _, source := range cluster.Members {
				for _, target := range slices.DeleteFunc(slices.Clone(cluster.Members), func(other *devcluster.Node) bool { return other == source }) {
					listener, err := a.partition.interposeLink(source, target)
					if err != nil {
						return err
					}
					t.Cleanup(func() { _ = listener.Close() })
				}
			}
			return nil
		},
	})
	for index, broker := range a.Brokers {
		a.clients = append(a.clients, testcluster.Dial(t, broker), testcluster.Dial(t, slices.Concat(a.Brokers[index:], a.Brokers[:index])...))
	}
	entry, err := a.clients[1].NewSession().Get(a.Ctx, anchorKey)
	if !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("a read of the empty store returned %v, expected %v", err, client.ErrNotFound)
	}
	a.emptyVersion = entry.Snapshot.Version
	return a
}

// reportError is safe from any goroutine.
func (a *audit) reportError(label string, err error) (isError bool) {
	if err != nil {
		a.T.Errorf("%s: %v", label, err)
	}
	return err != nil
}

// checkCallError accepts nil, a retryable error and finalErrors.
func (a *audit) checkCallError(label string, err error, finalErrors ...error) {
	if !client.IsRetryable(err) && !slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) }) {
		a.reportError(label, err)
	}
}

// putKey must succeed: it runs only while there is no fault.
func (a *audit) putKey(key string) {
	record := &commitRecord{call: call{label: "Commit", start: time.Now()}, id: a.lastCommitID.Add(1), writes: []write{{putKind, key, 1}}}
	token := a.CommitOperations(a.clients[0].NewSession(), buildTxn(record).Operations...)
	record.version = token.Version
	a.addCommit(record)
	a.handedToken.Store(&token)
}

func (a *audit) waitUntilMembersVote() {
	waitUntil(a.Ctx, a.T, func() error {
		status, err := a.clients[1].Status(a.Ctx)
		for _, member := range status.Members {
			if member.Role != "leader" && member.Role != "follower" {
				return fmt.Errorf("%s is %s", member.Name, member.Role)
			}
		}
		return err
	})
}

// runLoadAndFaults calls injectFault repeatedly, under the common load and one worker for each of extraLoads.
func (a *audit) runLoadAndFaults(injectFault func(*rand.Rand), extraLoads ...func(*worker, context.Context)) {
	const finalKey = dataPrefix + "1/final"
	a.putKey(anchorKey)
	load, stopLoad := context.WithTimeout(a.Ctx, *faultDuration)
	var workers, watchers sync.WaitGroup
	defer watchers.Wait()
	defer workers.Wait()
	defer stopLoad()
	random := rand.New(rand.NewPCG(a.seed, 1))
	startWorkers := func(group *sync.WaitGroup, count int, run func(*worker)) {
		for range count {
			started := a.newWorker(random.Uint64())
			group.Go(func() { run(started) })
		}
	}
	startWorkers(&workers, 32, func(w *worker) { w.runSession(load) })
	startWorkers(&workers, 1, func(w *worker) { w.runCommands(load) })
	startWorkers(&workers, 3, func(w *worker) { w.runRedisSession(load) })
	startWorkers(&workers, 2, func(w *worker) { w.runFollow(load) })
	startWorkers(&workers, 2, func(w *worker) {
		w.runBarrierRounds(load, fmt.Sprint("barrier/", w.random.Uint64()), (*worker).passBarrier)
	})
	// The versions of jobs and of concurrent expiries can only be bounded, so only the runs without them prove that there is no gap.
	startWorkers(&workers, 4*int(a.seed/2%2), func(w *worker) { w.runLeases(load) })
	startWorkers(&workers, 2*int(a.seed/2%2), func(w *worker) { w.runJobs(load) })
	startWorkers(&watchers, 3, func(w *worker) { w.runWatch(dataPrefix+"1/", finalKey, time.Millisecond) })
	startWorkers(&watchers, 2, func(w *worker) { w.runWatch(dataPrefix, finalKey, 200*time.Millisecond) })
	startWorkers(&watchers, 1, func(w *worker) { w.runWatch(dataPrefix, finalKey, 12*time.Second) })
	startWorkers(&workers, 1, func(w *worker) {
		for poll.Sleep(load, time.Duration(w.random.IntN(2000))*time.Millisecond) {
			duration := time.Duration(w.random.IntN(1500)) * time.Millisecond
			a.reportError("interrupt a broker", a.interruptNode(pickElement(w.random, a.Brokers), w.random.IntN(3) == 0, duration))
		}
	})
	// These have their own seeds, so that a.seed selects the same faults with and without them.
	workers.Go(func() { a.newWorker(a.seed).runExpiries(load) })
	workers.Go(func() { a.newWorker(a.seed).runCachedGets(load) })
	for _, run := range extraLoads {
		startWorkers(&workers, 1, func(w *worker) { run(w, load) })
	}
	for poll.Sleep(load, time.Duration(500+random.IntN(2000))*time.Millisecond) {
		injectFault(random)
	}
	workers.Wait()
	a.waitForLeaseExpiry()
	a.putKey(finalKey)
	watchers.Wait()
	a.recordFinalState()
}

func (a *audit) waitForLeaseExpiry() {
	for _, prefix := range []string{"leased/", "expiring/", "exec/"} {
		waitUntil(a.Ctx, a.T, func() error {
			entries, err := collectEntries(a.clients[0].NewSession().List(a.Ctx, prefix))
			if len(entries) > 0 {
				return fmt.Errorf("key %q has not expired", entries[0].Key)
			}
			return err
		})
	}
}

func (a *audit) listPrefix(connection *client.Client, prefix string) *readRecord {
	record := &readRecord{call: call{label: "List"}, coveredTime: time.Now(), prefix: prefix, keys: map[string]keyState{}}
	record.addEntries(a.ListEntries(connection.NewSession(), prefix)...)
	return record
}

// recordFinalState lists the data through every broker, and waits until the members agree.
func (a *audit) recordFinalState() {
	for _, connection := range a.clients {
		a.addRead(a.listPrefix(connection, dataPrefix))
	}
	a.markers = a.listPrefix(a.clients[0], markerPrefix)
	a.waitForVoters(a.markers.version)
}

func (a *audit) checkHistory() {
	violations := findViolations(a.history, a.markers.keys, a.markers.version)
	var summary []string
	for _, label := range slices.Sorted(maps.Keys(a.counts)) {
		summary = append(summary, fmt.Sprint(label, " ", a.counts[label]))
	}
	a.T.Logf("%d commits and %d reads: %s", len(a.commits), len(a.reads), strings.Join(summary, "; "))
	if len(violations) > 0 {
		a.T.Errorf("%d violations, starting with:\n%s", len(violations), strings.Join(violations[:min(len(violations), 10)], "\n"))
	}
}
