package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/harness/bench/ledger"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
)

const (
	// ranksPerProcess sets the default number of rank processes.
	ranksPerProcess = 12_500
	// automaticProcessCount is the default of --rank-processes.
	automaticProcessCount = -1
)

// largeJob controls the RankServers that run this generator's share of one large job. Each has a process of its own, so
// that the job's goroutines and garbage do not delay the requests of other jobs. It belongs to the controller.
type largeJob struct {
	generator *generator
	servers   []*rpc.Client
	// stopFunctions end the servers.
	stopFunctions               []func()
	processCount, exchangeCount int
}

// pipePair is a connection over two pipes.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// listRankEndpoints returns the indexes of the endpoints that --exchange-placement selects.
func (g *generator) listRankEndpoints() ([]int, error) {
	indexes, brokers := g.listEndpoints(noEndpoint), g.cluster.Brokers()
	if g.config.exchangePlacement == placementAll {
		return indexes, nil
	}
	if len(brokers) == 0 || !brokers[0].IsRelay {
		return nil, fmt.Errorf("--exchange-placement %s needs a relay that this run starts: set --brokers above --fanout", placementRelay)
	}
	return slices.DeleteFunc(indexes, func(index int) bool { return brokers[index].Parents[0] != brokers[0].Name }), nil
}

// planLargeJob returns this generator's callers, which are on endpointIndexes in turn.
func (g *generator) planLargeJob(endpointIndexes []int) exchangePlan {
	c := g.config
	rankShare, nodeShare := c.RankCount/c.GeneratorCount, len(endpointIndexes)
	if c.GeneratorCount > 1 {
		// All generators must derive the same plan, even if their numbers of endpoints differ.
		nodeShare = (c.BrokerCount + c.GeneratorCount - 1) / c.GeneratorCount
	}
	plan := exchangePlan{Mode: exchangeMode(c.ExchangeMode), Size: rankShare * c.GeneratorCount, ReadsAll: c.ExchangeReads == readsAll}
	callerShare := rankShare
	if plan.Mode == modeAllgather {
		callerShare = min(rankShare, nodeShare*c.allgatherCallerCount)
	}
	plan.CallerCount = callerShare * c.GeneratorCount
	for index := range callerShare {
		plan.Callers = append(plan.Callers, exchangeCaller{
			Index: c.generatorIndex*callerShare + index, EndpointIndex: endpointIndexes[index%len(endpointIndexes)],
			IsNodeLeader: index < len(endpointIndexes),
		})
	}
	for generatorIndex := range c.GeneratorCount {
		for offset := range min(nodeShare, rankShare) {
			plan.LeaderRanks = append(plan.LeaderRanks, generatorIndex*rankShare+offset)
		}
	}
	return plan
}

// listSockets returns the path of each endpoint, or nothing if other processes cannot attach to the cluster.
func (g *generator) listSockets() []string {
	sockets := slices.Clone(g.config.cluster.Endpoints)
	for _, broker := range g.cluster.Brokers() {
		sockets = append(sockets, broker.Endpoint)
	}
	return sockets
}

// connect starts the servers and opens their sessions. The caller must call stop even if it fails.
func (j *largeJob) connect(ctx context.Context) error {
	g := j.generator
	endpointIndexes, err := g.listRankEndpoints()
	if err != nil {
		return err
	}
	plan, sockets := g.planLargeJob(endpointIndexes), g.listSockets()
	processCount := g.config.rankProcessCount
	if processCount == automaticProcessCount {
		processCount = min((plan.Size/g.config.GeneratorCount+ranksPerProcess-1)/ranksPerProcess, runtime.GOMAXPROCS(0))
	}
	if processCount == 0 || len(sockets) == 0 {
		g.addNote("the large job runs in the generator's process, so it may delay the requests of other jobs")
		sockets = nil
	}
	setups := make([]RankSetup, max(1, min(processCount, len(sockets), len(endpointIndexes), len(plan.Callers))))
	for index := range setups {
		setups[index] = RankSetup{
			Plan: plan, Endpoints: sockets, Seed: g.config.Seed, InitialVersion: g.result.InitialVersion,
			GeneratorIndex: g.config.generatorIndex, ServerIndex: index,
			ConnectionsPerBroker: g.config.connectionsPerBroker, Timeout: exchangeTimeoutFactor * g.config.timeout,
		}
		setups[index].Plan.Callers = nil
		if sockets == nil {
			j.startLocalServer(ctx)
		} else if err := j.startProcess(max(2, runtime.GOMAXPROCS(0)/len(setups))); err != nil {
			return fmt.Errorf("start a rank process: %w", err)
		}
	}
	for index, caller := range plan.Callers {
		own := &setups[index%len(endpointIndexes)%len(setups)].Plan
		own.Callers = append(own.Callers, caller)
	}
	g.logger.Info("connecting the large job", "ranks", plan.Size, "callers", len(plan.Callers), "endpoints", len(endpointIndexes), "servers", len(setups))
	return j.runOnServers(func(index int) error { return j.callServer(ctx, index, "Connect", &setups[index], nil) })
}

func (j *largeJob) startLocalServer(ctx context.Context) {
	g := j.generator
	clientEnd, serverEnd := net.Pipe()
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		open := func(context.Context, target.Options) (target.Cluster, error) { return g.cluster, nil }
		if err := serveRanks(ctx, open, g.errorOutput, serverEnd); err != nil {
			g.logger.Warn("the large job did not stop cleanly", "error", err)
		}
	})
	j.servers, j.stopFunctions = append(j.servers, rpc.NewClient(clientEnd)), append(j.stopFunctions, cancel, serving.Wait)
}

func (j *largeJob) startProcess(maxProcs int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, RankCommand)
	command.Env, command.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", maxProcs), "GODEBUG=gcshrinkstackoff=1"), j.generator.errorOutput
	// If the generator dies, the process exits at the end of its standard input.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, startAtIdlePriority(command)); err != nil {
		return err
	}
	j.processCount++
	j.generator.monitor.addProcess(report.RoleRanks, func() int { return command.Process.Pid })
	j.servers = append(j.servers, rpc.NewClient(pipePair{output, input}))
	j.stopFunctions = append(j.stopFunctions, func() {
		// The process has no more results, so its exit status is irrelevant.
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return nil
}

// startAtIdlePriority keeps ranks, which have their own cores in a real cluster, from taking those of the store and the other jobs.
// A niceness would not: the kernel then wakes other threads on busy cores while ranks have cores to themselves.
func startAtIdlePriority(command *exec.Cmd) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The process inherits the policy of this thread, which ends with the goroutine.
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0); err != nil {
			result <- fmt.Errorf("set the scheduling policy SCHED_IDLE: %w", err)
		} else {
			result <- command.Start()
		}
	}()
	return <-result
}

func (j *largeJob) stop() {
	for _, server := range j.servers {
		_ = server.Close()
	}
	for _, stopServer := range j.stopFunctions {
		stopServer()
	}
}

func (j *largeJob) runOnServers(run func(index int) error) error {
	var group errgroup.Group
	for index := range j.servers {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// callServer calls a method of RankServer. After an error, reply must not be read.
func (j *largeJob) callServer(ctx context.Context, index int, method string, argument, reply any) (err error) {
	select {
	case finished := <-j.servers[index].Go("RankServer."+method, argument, reply, nil).Done:
		err = finished.Error
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("call %s of rank server %d: %w", method, index, err)
	}
	return nil
}

// exchangeAddresses returns the times, from start, at which the last caller finished each step.
func (j *largeJob) exchangeAddresses(ctx context.Context, start time.Time, arguments ExchangeRequest) (times report.Exchange, err error) {
	replies := make([]ExchangeReply, len(j.servers))
	err = j.runOnServers(func(index int) error {
		arguments := arguments
		if index == j.processCount-1 { // A server in the generator's process is in that one's profile.
			arguments.ProfilePath = j.generator.getProfilePath(report.PhaseExchange, "ranks")
		}
		if err := j.callServer(ctx, index, "Exchange", arguments, &replies[index]); err != nil {
			return err
		}
		// The delivery of the request and of the reply counts as if it had preceded the first step.
		outcome, delay := &replies[index].Outcome, time.Since(start)-replies[index].Elapsed
		outcome.Times.Delay(delay)
		for endpointIndex := range outcome.EndpointTimes {
			outcome.EndpointTimes[endpointIndex].Delay(delay)
		}
		return nil
	})
	if err != nil {
		return times, err
	}
	var written, released []uint64
	for _, reply := range replies {
		times.Extend(reply.Outcome.Times)
		j.recordEndpointTimes(start, reply.Outcome.EndpointTimes)
		written, released = append(written, reply.Outcome.Written...), append(released, reply.Outcome.Released...)
	}
	j.exchangeCount++
	j.generator.checkBarrier(arguments.Job.Prefix()+exchangeBarrierName, written, released)
	return times, nil
}

func (j *largeJob) recordEndpointTimes(start time.Time, endpointTimes []report.Exchange) {
	result := &j.generator.result
	for index, times := range endpointTimes {
		if times.Started != 0 {
			result.BrokerExchanges = append(result.BrokerExchanges, report.BrokerExchange{
				ExchangeIndex: j.exchangeCount, GeneratorIndex: result.GeneratorIndex, EndpointIndex: index,
				StartTime: start, StepSeconds: times.ListStepSeconds(),
			})
		}
	}
}

// collectResults adds the servers' findings and spans to the generator's, which checks each server's reads against the writes of all.
func (j *largeJob) collectResults(ctx context.Context) error {
	g := j.generator
	return j.runOnServers(func(index int) error {
		var result RankResult
		if err := j.callServer(ctx, index, "Finish", struct{}{}, &result); err != nil {
			return err
		}
		for _, write := range result.UnknownWrites {
			g.ledger.AddUnknownWrite(write)
		}
		var cursor ledger.Cursor
		for _, span := range result.Spans {
			if err := g.ledger.AddAt(&cursor, span); err != nil {
				g.recordViolation(err)
			}
		}
		g.findingsMutex.Lock()
		defer g.findingsMutex.Unlock()
		g.result.Ranks.Add(&result.Traffic)
		g.result.Violations.Add(result.Violations)
		g.result.Failures.Add(result.Failures)
		return nil
	})
}
