package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

const largePrefix = "large/"

// The audit's load and faults run beside membership changes, grants, a quota, backups and entries above 4 MiB.
func TestPromisesHoldDuringOperations(t *testing.T) {
	runAudits(t, func(a *audit) {
		a.changePolicy("grant", fmt.Sprint(auditUser), markerPrefix, "--force")
		a.changePolicy("quota", "set", quotaPrefix, fmt.Sprint(quotaBytes))
		backups := &backupSeries{directory: a.T.TempDir()}
		a.runLoadAndFaults(a.injectFaultOrReplaceMember, (*worker).runGrants, (*worker).runQuotaWrites, (*worker).runQuotaWrites,
			(*worker).runLargeValues, (*worker).runLargeRedisValues, func(_ *worker, load context.Context) { backups.runBackups(load, a) })
		if backups.path == "" {
			backups.takeBackup(a)
		}
		backups.restoreBackup(a)
	})
}

// repeatAdminCommand runs rootcast until it succeeds, and returns its standard output and the number of unknown outcomes.
// After an unknown outcome, "not found" is a success without output. A membership change may be refused for lack of a majority.
func (a *audit) repeatAdminCommand(arguments ...string) (output string, unknownCount int) {
	err := poll.Until(a.Ctx, pollInterval, func() error {
		command := exec.CommandContext(a.Ctx, a.Brokers[0].Argv[0], slices.Concat(arguments, []string{"--cluster", a.ClusterFile, "--timeout=5s"})...)
		var stderr strings.Builder
		command.Stderr = &stderr
		stdout, err := command.Output()
		output = strings.TrimSpace(string(stdout))
		status := command.ProcessState.ExitCode()
		a.countCall(fmt.Sprintf("rootcast %s: exit status %d", arguments[0], status))
		switch {
		case status == 3:
			unknownCount++
		case status == 1 && unknownCount > 0:
			return nil
		case status != 0 && status != 75 && !strings.Contains(stderr.String(), "would lose the majority"):
			a.T.Errorf("%q: exit status %d: %s", arguments, status, &stderr)
			return nil
		}
		return err
	})
	a.reportError(fmt.Sprint(arguments), err)
	return output, unknownCount
}

func (a *audit) injectFaultOrReplaceMember(random *rand.Rand) {
	if random.IntN(2) == 0 {
		a.injectMemberFault(random)
		return
	}
	target := pickElement(random, []*devcluster.Node{a.FindLeader(), pickElement(random, a.Members)})
	a.changeMembersUnderFault(random, "remove", target)
	// The removed member keeps running, with its brokers.
	time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
	a.KillNodes(target)
	requireNoError(a.T, os.RemoveAll(target.DataDirectory))
	a.StartNodes(target)
	a.changeMembersUnderFault(random, "add", target)
	a.waitUntilMembersVote()
	a.countCall("Member replacements")
}

// changeMembersUnderFault interrupts the leader, target or all members while `rootcast member` runs.
func (a *audit) changeMembersUnderFault(random *rand.Rand, change string, target *devcluster.Node) {
	victim := pickElement(random, []*devcluster.Node{a.FindLeader(), target})
	kind := pickElement(random, []string{"kill", "pause", "isolate", "reboot-all"})
	duration := time.Duration(100+random.IntN(1500)) * time.Millisecond
	a.T.Logf("%s: %s %s, and %s %s for %s", time.Now().Format(time.StampMicro), change, target.Name, kind, victim.Name, duration)
	var command sync.WaitGroup
	defer command.Wait()
	command.Go(func() { a.repeatAdminCommand("member", change, target.Name) })
	time.Sleep(time.Duration(random.IntN(1+random.IntN(600))) * time.Millisecond)
	switch kind {
	case "isolate":
		a.partition.isolated.Store(victim)
		time.Sleep(duration)
		a.partition.isolated.Store(nil)
	case "reboot-all":
		a.KillNodes(a.Members...)
		for _, member := range a.Members {
			requireNoError(a.T, os.RemoveAll(member.WitnessDirectory))
		}
		a.StartNodes(a.Members...)
	default:
		requireNoError(a.T, a.interruptNode(victim, kind == "pause", duration))
	}
}

func (w *worker) generateLargePut() write {
	return write{putKind, fmt.Sprint(largePrefix, w.random.IntN(2)), 4<<20 + w.random.IntN(1+w.random.IntN(12<<20))}
}

func (w *worker) runLargeValues(load context.Context) {
	for poll.Sleep(load, 500*time.Millisecond) {
		w = w.newWorker(w.random.Uint64())
		record := &commitRecord{id: w.lastCommitID.Add(1), writes: []write{w.generateLargePut(), {appendKind, eventsKey, 24}}}
		if w.random.IntN(2) == 0 {
			w.sendCommitWith("Large Commit", w.session.Commit, record)
		} else {
			w.sendCommitWith("Large StreamCommit", w.session.StreamCommit, record)
		}
		w = w.newWorker(w.random.Uint64())
		w.readKeys("Large GetMany", largePrefix+"0", largePrefix+"1")
	}
}

func (w *worker) runLargeRedisValues(load context.Context) {
	for poll.Sleep(load, time.Second) {
		connection := w.dialRedis()
		w.sendRedisRead(connection, true, largePrefix+"0", largePrefix+"1")
		w.sendRedisCommit(connection, w.generateLargePut())
		w.reportError("close the Redis client", connection.Close())
	}
}

// backupSeries keeps the most recent backup.
type backupSeries struct {
	directory, path string
	token           client.Token
}

func (b *backupSeries) runBackups(load context.Context, a *audit) {
	for poll.Sleep(load, 3*time.Second) {
		b.takeBackup(a)
	}
}

// takeBackup records the backup's token as that of a read at Latest.
func (b *backupSeries) takeBackup(a *audit) {
	a.reportError("remove the previous backup", os.RemoveAll(b.path))
	b.path = filepath.Join(b.directory, "backup")
	record := &readRecord{call: call{label: "Backup"}, coveredTime: time.Now()}
	output, _ := a.repeatAdminCommand("backup", b.path)
	b.token, record.err = client.ParseToken(output)
	record.version = b.token.Version
	a.addRead(record)
}

// waitForSurvey returns once every broker has answered a probe from a member, and so has that member's store.
func (a *audit) waitForSurvey() {
	waitUntil(a.Ctx, a.T, func() error {
		survey, err := a.clients[0].SurveyBrokers(a.Ctx)
		for _, broker := range survey.Brokers {
			if broker.State != kv.BrokerOK {
				return fmt.Errorf("%s is %s", broker.Name, broker.State)
			}
		}
		return err
	})
}

// restoreBackup replaces the store, and records the listings of the new one as reads at the backup's version.
func (b *backupSeries) restoreBackup(a *audit) {
	a.KillNodes(a.Members...)
	for _, member := range a.Members {
		requireNoError(a.T, os.RemoveAll(member.DataDirectory))
	}
	a.StartNodes(a.Members...)
	output := testcluster.RunRootcast(a.T, 0, "restore", b.path, "--cluster", a.ClusterFile)
	a.T.Logf("restored %s: %s", b.token, output)
	a.waitForSurvey()
	connection := testcluster.Dial(a.T, a.Brokers[len(a.Brokers)-1])
	for _, prefix := range []string{dataPrefix, largePrefix, quotaPrefix} {
		record := a.listPrefix(connection, prefix)
		record.label, record.version, record.coveredTime = "List after restore", b.token.Version, time.Time{}
		a.addRead(record)
	}
	if _, err := connection.NewSession().Get(a.Ctx, anchorKey, client.AtLeast(b.token)); !errors.Is(err, client.ErrWrongStore) {
		a.T.Errorf("a read with the backup's token returned %v, expected ErrWrongStore", err)
	}
}
