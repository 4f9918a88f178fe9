package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/ledger"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

// RankCommand is the first argument of the rank processes that a generator starts from its own executable.
const RankCommand = "serve-ranks"

const (
	// readsPerRank sizes the heap of a rank process, as an equivalent read rate.
	readsPerRank = 8
	// serverSequenceShift gives each RankServer of a generator its own range of write IDs.
	serverSequenceShift = 40
)

// RankSetup is the argument of RankServer.Connect.
type RankSetup struct {
	Plan exchangePlan
	// Endpoints is empty for a server in the generator's process.
	Endpoints                   []string
	Seed, InitialVersion        uint64
	GeneratorIndex, ServerIndex int
	ConnectionsPerBroker        int
	Timeout                     time.Duration
}

// RankResult is the reply of RankServer.Finish.
type RankResult struct {
	Traffic       report.Traffic
	Violations    report.Findings
	Failures      report.Failures
	Spans         []ledger.Span
	UnknownWrites []keyspace.WriteID
}

// RankServer runs the callers that a large job has on some endpoints. Its exported
// methods are those of package rpc, and the generator calls one at a time.
type RankServer struct {
	ctx         context.Context
	open        target.Opener
	errorOutput io.Writer

	// generator has the server's own connections, ledger and findings.
	generator   *generator
	plan        exchangePlan
	listedRanks []int
	// sessions is parallel to plan.Callers.
	sessions []*session
	// The callers run on pipeline, or on pool if that is nil.
	pipeline      *rankPipeline
	pool          *rankPool
	exchangeCount int
	// stepWaiters has the calls of StartStep, which cancelStep ends. Their errors are expected while isKilling is set.
	stepWaiters sync.WaitGroup
	cancelStep  context.CancelFunc
	isKilling   atomic.Bool
}

func (p *Program) newRankCommand() *cobra.Command {
	return &cobra.Command{Use: RankCommand, Hidden: true, RunE: func(command *cobra.Command, _ []string) error {
		quit := make(chan os.Signal, 1)
		signal.Notify(quit, syscall.SIGQUIT)
		go func() {
			<-quit
			writeStacks(p.ErrorOutput)
			os.Exit(ExitError)
		}()
		return serveRanks(command.Context(), p.Open, p.ErrorOutput, pipePair{os.Stdin, os.Stdout})
	}}
}

// serveRanks returns when the generator closes connection.
func serveRanks(ctx context.Context, open target.Opener, errorOutput io.Writer, connection io.ReadWriteCloser) error {
	ranks, server := &RankServer{ctx: ctx, open: open, errorOutput: errorOutput, cancelStep: func() {}}, rpc.NewServer()
	if err := server.Register(ranks); err != nil {
		return err
	}
	server.ServeConn(connection)
	if ranks.generator == nil {
		return nil
	}
	if ranks.pipeline != nil {
		defer ranks.pipeline.pipeline.Close()
	} else if ranks.pool != nil {
		defer ranks.pool.close()
	}
	return ranks.killRanks()
}

// Connect opens the sessions.
func (s *RankServer) Connect(setup *RankSetup, _ *struct{}) error {
	cluster, err := s.open(s.ctx, target.Options{Endpoints: setup.Endpoints})
	if err != nil {
		return err
	}
	settings := &config{timeout: setup.Timeout, connectionsPerBroker: setup.ConnectionsPerBroker, generatorIndex: setup.GeneratorIndex}
	settings.Seed = setup.Seed
	g := newGenerator(settings, s.errorOutput)
	g.cluster, g.result.InitialVersion, g.ledger = cluster, setup.InitialVersion, ledger.New(setup.InitialVersion)
	g.writeSequence.Store(uint64(setup.ServerIndex+1) << serverSequenceShift)
	s.generator, s.plan = g, setup.Plan
	if s.plan.ReadsAll {
		s.listedRanks = sortRanksByKey(s.plan.Size)
	}
	if g.usesPipelines() && s.plan.Mode != modeAllgather {
		drivers, err := g.openDrivers(s.ctx, 1)
		if err != nil {
			return err
		}
		s.pipeline = newRankPipeline(drivers[0], len(s.plan.Callers))
	} else {
		s.pool = newRankPool(g, len(s.plan.Callers))
	}
	if len(setup.Endpoints) > 0 {
		context.AfterFunc(s.ctx, prepareHeap(float64(readsPerRank*len(s.plan.Callers))))
	}
	return s.connectCallers()
}

// PrepareExchange keeps the ledger's growth and the collections out of the next exchange. The process of a real rank allocates too little to start one.
func (s *RankServer) PrepareExchange(_ struct{}, _ *struct{}) error {
	s.exchangeCount++
	s.generator.ledger.Reserve(s.exchangeCount * min(s.plan.Size, (1+exchangePeerCount)*len(s.plan.Callers)))
	runtime.GC()
	return nil
}

// connectCallers relies on the callers being on their endpoints in turn, as the sessions are.
func (s *RankServer) connectCallers() (err error) {
	var endpointIndexes []int
	for _, caller := range s.plan.Callers {
		if caller.IsNodeLeader {
			endpointIndexes = append(endpointIndexes, caller.EndpointIndex)
		}
	}
	s.sessions, err = s.generator.connectSessions(s.ctx, endpointIndexes, len(s.plan.Callers))
	if err == nil && s.pipeline != nil {
		err = s.pipeline.openLinks(s.sessions[:len(s.generator.connections)])
	}
	return err
}

// killRanks closes the connections under the ranks' calls, as the death of their processes would.
func (s *RankServer) killRanks() error {
	s.isKilling.Store(true)
	defer s.isKilling.Store(false)
	err := s.generator.closeConnections()
	s.cancelStep()
	s.stepWaiters.Wait()
	return err
}

// ExchangeRequest is the argument of RankServer.Exchange.
type ExchangeRequest struct {
	Job keyspace.Job
	// IsRestart first replaces all connections and sessions.
	IsRestart bool
	// ProfilePath, unless it is empty, receives a CPU profile of the exchange.
	ProfilePath string
}

// ExchangeReply is the reply of RankServer.Exchange. Its times run from the arrival of the request.
type ExchangeReply struct {
	Outcome exchangeOutcome
	Elapsed time.Duration
}

// Exchange returns when all callers have finished their reads.
func (s *RankServer) Exchange(arguments ExchangeRequest, reply *ExchangeReply) error {
	g, start := s.generator, time.Now()
	if arguments.ProfilePath != "" {
		ctx, stopProfile := context.WithCancel(s.ctx)
		defer stopProfile()
		go g.saveProfile(arguments.ProfilePath, func(output io.Writer) error { return writeOwnProfile(ctx, g.config.timeout, output) })
	}
	if arguments.IsRestart {
		if err := errors.Join(s.killRanks(), s.connectCallers()); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithDeadline(s.ctx, start.Add(g.config.timeout))
	defer cancel()
	r := g.newRequest(ctx, start, g.random.Uint64()+g.writeSequence.Load())
	defer r.release()
	attempt := exchange{exchangePlan: &s.plan, job: arguments.Job, listedRanks: s.listedRanks, endpointCount: g.cluster.EndpointCount(), pool: s.pool}
	if s.pipeline != nil {
		reply.Outcome = s.pipeline.runCallers(attempt, r, s.sessions, len(g.connections))
	} else {
		reply.Outcome = attempt.runCallers(r, s.sessions)
	}
	reply.Elapsed = time.Since(start)
	return nil
}

// StartStep leaves the callers waiting at a barrier that the job's first caller never reaches.
func (s *RankServer) StartStep(job keyspace.Job, _ *struct{}) error {
	var ctx context.Context
	ctx, s.cancelStep = context.WithCancel(s.ctx)
	g, name := s.generator, job.Prefix()+"step"
	for index, caller := range s.plan.Callers {
		if participant := s.sessions[index]; caller.Index != 0 {
			s.stepWaiters.Go(func() {
				_, err := participant.Barrier(ctx, name, caller.Index, s.plan.CallerCount)
				switch {
				case err == nil:
					g.recordViolation(fmt.Errorf("barrier %q released rank %d, but rank 0 never arrived", name, caller.Index))
				case !s.isKilling.Load() && !errors.Is(err, kv.ErrBarrierAborted):
					g.recordFailure(g.phase.Load(), time.Now(), report.MetricBarrier, err)
				}
			})
		}
	}
	return nil
}

// Finish ends the ranks, and returns what they recorded.
func (s *RankServer) Finish(_ struct{}, reply *RankResult) error {
	g, err := s.generator, s.killRanks()
	*reply = RankResult{
		Traffic: g.phase.Load().collectTraffic(), Violations: g.result.Violations, Failures: g.result.Failures,
		Spans: slices.Collect(g.ledger.Spans()), UnknownWrites: g.ledger.UnknownWrites(),
	}
	return err
}
