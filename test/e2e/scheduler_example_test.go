package e2e

import (
	"fmt"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

type schedulerExample struct {
	*fixture
	binary  string
	session *client.Session
}

func startSchedulerExample(t *testing.T) *schedulerExample {
	f := startFixture(t, devcluster.Options{BrokerCount: 2, AnnounceDelay: "200ms"})
	e := &schedulerExample{f, filepath.Join(t.TempDir(), "scheduler"), f.openSession(1)}
	runCommand(t, 0, "go", "build", "-buildvcs=false", "-o", e.binary, "../../examples/scheduler")
	return e
}

func (e *schedulerExample) startRole(brokerNumber int, role, ttl, readyOutput string) *program {
	started := e.startProgram(brokerNumber, e.binary, "-ttl", ttl, role)
	started.waitForOutput(readyOutput)
	return started
}

// submitJob returns the job's name.
func (e *schedulerExample) submitJob(command string) string {
	result, err := e.session.Commit(e.Ctx, client.Txn{Operations: []client.Operation{client.PutSequentialOperation("queue/pending/", []byte(command))}})
	requireNoError(e.T, err)
	return path.Base(result.Results[0].Key)
}

// checkEvents follows the log until all jobs have succeeded, and returns the number of requeues. It calls onSuccess with the count so far.
func (e *schedulerExample) checkEvents(jobs []string, onSuccess func(successCount int)) (requeueCount int) {
	holders, hasSucceeded := map[string]string{}, map[string]bool{}
	for event, err := range e.session.FollowSequence(e.Ctx, "queue/events/", "") {
		requireNoError(e.T, err)
		fields := strings.Fields(string(event.Value))
		transition, job, worker := fields[0], fields[1], fields[2]
		// A worker can die between its claim and its first event.
		isValid := holders[job] == worker && transition != "started" || holders[job] == "" && transition != "succeeded"
		if !isValid || hasSucceeded[job] || transition == "failed" {
			e.T.Fatalf("event %q follows holder %q and success %t", event.Value, holders[job], hasSucceeded[job])
		}
		switch holders[job] = ""; transition {
		case "started":
			holders[job] = worker
		case "requeued":
			requeueCount++
		default:
			hasSucceeded[job] = true
			onSuccess(len(hasSucceeded))
		}
		if len(hasSucceeded) == len(jobs) {
			break
		}
	}
	for _, job := range jobs {
		_, err := e.session.Get(e.Ctx, "queue/finished/"+job)
		requireNoError(e.T, err)
	}
	e.requireNoKeys("queue/pending/")
	return requeueCount
}

func TestExamplesSchedulerSurvivesKills(t *testing.T) {
	const jobCount, workerCount, successesPerKill = 200, 4, 20
	e := startSchedulerExample(t)
	jobs, workers := make([]string, jobCount), make([]*program, workerCount)
	for index := range jobs {
		jobs[index] = e.submitJob("sleep 0.1")
	}
	active := e.startRole(1, "schedule", "3s", "active")
	for index := range workers {
		workers[index] = e.startRole(1+index%2, "work", "3s", "ready")
	}
	requeueCount := e.checkEvents(jobs, func(successCount int) {
		killCount := successCount / successesPerKill
		if successCount%successesPerKill != 0 || successCount == jobCount {
			return
		}
		workers[killCount%workerCount].sendSignal(syscall.SIGKILL)
		workers[killCount%workerCount] = e.startRole(1+killCount%2, "work", "3s", "ready")
		if killCount%4 == 1 {
			standby := e.startRole(2, "schedule", "3s", "standing by")
			active.sendSignal(syscall.SIGKILL)
			active = standby
		}
	})
	if requeueCount == 0 {
		t.Error("no job was requeued, expected the kills to interrupt some")
	}
}

func TestExamplesSchedulerEndsChildrenOfKilledWorker(t *testing.T) {
	e := startSchedulerExample(t)
	lockPath := filepath.Join(t.TempDir(), "lock")
	e.submitJob(fmt.Sprintf("flock %s sh -c 'echo running; sleep 600' & wait", lockPath))
	requireNoError(t, e.startRole(1, "work", "1m", "running").command.Process.Kill()) // sendSignal would kill its whole group.
	runCommand(t, 0, "flock", "--wait", "60", lockPath, "true")
}

func TestExamplesSchedulerFencesPausedProcesses(t *testing.T) {
	e := startSchedulerExample(t)
	deposed := e.startRole(1, "schedule", "1m", "active")
	// The first scheduler is replaced without knowing it, and is the only one that sees the worker's lease end.
	_, err := e.session.DeletePrefix(e.Ctx, "queue/scheduler/")
	requireNoError(t, err)
	successor := e.startRole(2, "schedule", "1m", "active")
	successor.sendSignal(syscall.SIGSTOP)
	releasePath := filepath.Join(t.TempDir(), "release")
	job := e.submitJob(fmt.Sprintf("echo running; until [ -e %s ]; do sleep 0.05; done", releasePath))
	paused := e.startRole(2, "work", "3s", "running")
	paused.sendSignal(syscall.SIGSTOP)
	deposed.requireExit(1, "deposed")
	e.requireNoKeys("queue/pending/")

	successor.sendSignal(syscall.SIGCONT)
	successor.waitForOutput(fmt.Sprintf("requeued job %q", job))
	e.startRole(1, "work", "1m", "running")
	runCommand(t, 0, "touch", releasePath)
	paused.sendSignal(syscall.SIGCONT)
	paused.requireExit(1, "lease")
	if requeueCount := e.checkEvents([]string{job}, func(int) {}); requeueCount != 1 {
		t.Errorf("the job was requeued %d times, expected once", requeueCount)
	}
}
