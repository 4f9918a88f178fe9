package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/platform/poll"
)

var flowCounterPattern = regexp.MustCompile(`(?m)^rootcast_(\w+(?:hedges_total|withdrawn_commits_total|handovers_total|parent_changes_total\S+)) (\d+)$`)

// The audit's load and faults run beside duty cycles of SIGSTOP, staged commits, wide reads, Redis pipelines and abandoned barrier calls.
func TestPromisesHoldOnSlowMachines(t *testing.T) {
	runAudits(t, func(a *audit) {
		counters := map[string]int{}
		loads := slices.Concat(
			slices.Repeat([]func(*worker, context.Context){(*worker).runWideReads, (*worker).runAbandonedArrivals}, 8),
			slices.Repeat([]func(*worker, context.Context){(*worker).runStagedCommits, (*worker).runRedisPipelines, (*worker).runRedisBarrierRounds}, 2))
		a.runLoadAndFaults(func(random *rand.Rand) {
			a.injectDutyCycle(random)
			a.countFlowEvents(counters)
			if random.IntN(2) == 0 {
				a.injectMemberFault(random)
			}
		}, loads...)
	})
}

// injectDutyCycle lets a member or relay run for only 5 ms after each pause.
func (a *audit) injectDutyCycle(random *rand.Rand) {
	relays := slices.DeleteFunc(slices.Clone(a.Brokers), func(broker *devcluster.Node) bool { return !broker.IsRelay })
	target := pickElement(random, []*devcluster.Node{a.FindLeader(), pickElement(random, a.Members), pickElement(random, relays)})
	pause := time.Duration(20+random.IntN(100)) * time.Millisecond
	a.T.Logf("%s: pauses of %s on %s", time.Now().Format(time.StampMicro), pause, target.Name)
	for stopTime := time.Now().Add(4 * time.Second); time.Now().Before(stopTime); time.Sleep(5 * time.Millisecond) {
		// Another worker kills brokers meanwhile.
		if err := a.interruptNode(target, true, pause); !errors.Is(err, os.ErrProcessDone) {
			requireNoError(a.T, err)
		}
	}
}

// countFlowEvents adds the hedges, withdrawals, moves and handovers since its last call to the summary. previous holds each process's counters.
func (a *audit) countFlowEvents(previous map[string]int) {
	for _, node := range slices.Concat(a.Members, a.Brokers) {
		pid := node.PID()
		response, err := (&http.Client{Timeout: 200 * time.Millisecond}).Get("http://" + node.MetricsAddress + "/metrics")
		if err != nil {
			continue // The node is paused or killed.
		}
		text, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		for _, match := range flowCounterPattern.FindAllStringSubmatch(string(text), -1) {
			key := fmt.Sprint(pid, match[1])
			if value, _ := strconv.Atoi(match[2]); value > previous[key] {
				a.updateLocked(func() { a.counts[match[1]] += value - previous[key] })
				previous[key] = value
			}
		}
	}
}

func (w *worker) runStagedCommits(load context.Context) {
	for poll.Sleep(load, 200*time.Millisecond) {
		w = w.newWorker(w.random.Uint64())
		put := write{putKind, fmt.Sprint(largePrefix, w.random.IntN(2)), 32<<10 + w.random.IntN(1+w.random.IntN(3<<20))}
		w.sendCommitWith("Staged Commit", w.session.Commit, &commitRecord{id: w.lastCommitID.Add(1), writes: []write{put, {appendKind, eventsKey, 24}}})
		w.readKeys("Staged GetMany", largePrefix+"0", largePrefix+"1")
	}
}

// runWideReads reads one of two sets of keys that change rarely, so that concurrent replies are often equal and share a buffer.
func (w *worker) runWideReads(load context.Context) {
	for poll.Sleep(load, 20*time.Millisecond) {
		w = w.newWorker(w.random.Uint64())
		_, keys := buildPuts(fmt.Sprintf("wide/%d/", w.random.IntN(2)), 100, nil)
		if w.random.IntN(10) == 0 {
			record := &commitRecord{id: w.lastCommitID.Add(1)}
			for _, key := range keys[w.random.IntN(len(keys)):] {
				record.writes = append(record.writes, write{putKind, key, 2000})
			}
			w.sendCommit(record)
		}
		w.readKeys("Wide GetMany", keys...)
	}
}
