package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/model/kv"
)

// The phases of start-faults. The first two interrupt an exchange, and the others precede one.
const (
	phaseLeaderCrash    = "leader_crash"
	phaseRackRestart    = "rack_restart"
	phaseBrokersRestart = "brokers_restart"
	phaseClusterRestart = "cluster_restart"
)

var startFaultNames = []string{phaseLeaderCrash, phaseRackRestart, phaseBrokersRestart, phaseClusterRestart}

const listenPollInterval = 10 * time.Millisecond

// startFaultRun belongs to the controller.
type startFaultRun struct {
	*generator
	job *largeJob
	// probes has a session on each broker.
	probes   []*session
	sequence uint64
	// healthy is the latest exchange without a fault.
	healthy report.Exchange
}

// runStartFaults measures what each failure adds to the exchange of the large job, or how long it interrupts the service.
// Each round starts with an exchange without a fault, which is the only kind in the top-level figures.
func (g *generator) runStartFaults(ctx context.Context) error {
	if g.findFaultyRelay() == noEndpoint {
		return g.newNoRelayError()
	}
	if err := checkRange("members", g.config.MemberCount, 3, len(g.cluster.Members())); err != nil {
		return err
	}
	probes, err := g.connectSessions(ctx, g.listEndpoints(noEndpoint), len(g.cluster.Brokers()))
	if err != nil {
		return err
	}
	run := &startFaultRun{generator: g, probes: probes}
	return g.runLargeJob(ctx, func(job *largeJob, _ uint64) (_ report.Exchange, err error) {
		run.job = job
		if run.healthy, err = run.measureExchange(ctx, report.Phase{Name: report.PhaseExchange, IsHeadline: true}, nil); err != nil {
			return report.Exchange{}, err
		}
		for _, name := range g.config.selectPhases(startFaultNames) {
			if err := run.measureStartFault(ctx, name); err != nil {
				return report.Exchange{}, fmt.Errorf("phase %s: %w", name, err)
			}
		}
		return run.healthy, nil
	})
}

// measureExchange calls injectFault, unless it is nil, at a random time before the previous healthy exchange was released.
func (r *startFaultRun) measureExchange(ctx context.Context, description report.Phase, injectFault func() error) (report.Exchange, error) {
	start, err := r.beginExchange(ctx, exchangeGap, description)
	if err != nil {
		return report.Exchange{}, err
	}
	injected := make(chan error, 1)
	if injectFault == nil {
		injected <- nil
	} else {
		time.AfterFunc(time.Duration(r.random.Float64()*float64(r.healthy.Released)), func() { injected <- injectFault() })
	}
	attempt := newAttempt(r.sequence)
	r.sequence++
	times, err := r.job.exchangeAddresses(ctx, start, ExchangeRequest{Job: attempt})
	if err = errors.Join(err, <-injected); err == nil {
		times.Extend(r.deleteAttempt(ctx, start, attempt))
	}
	return times, err
}

func (r *startFaultRun) measureStartFault(ctx context.Context, name string) error {
	leader, err := r.waitForHealthyMember(ctx, kv.RoleLeader)
	if err != nil {
		return err
	}
	var times report.Exchange
	description := report.Phase{Name: name}
	switch name {
	case phaseLeaderCrash:
		if times, err = r.measureExchange(ctx, description, leader.Kill); err == nil {
			err = leader.Start()
		}
	case phaseRackRestart:
		times, err = r.measureExchange(ctx, description, func() error { return restartNodes(r.listRack()) })
	case phaseBrokersRestart:
		return r.measureRestart(ctx, description, nil)
	default:
		return r.measureRestart(ctx, description, r.cluster.Members())
	}
	if err == nil {
		r.logger.Info("exchanged addresses through a fault", "published", times.Published, "completed", times.Completed, "released", times.Released, "read", times.Read)
		r.recordFaultCost(times.Read-r.healthy.Read, times.HasFailed)
		_, err = r.waitForHealthyMember(ctx, kv.RoleLeader)
	}
	return err
}

func (r *startFaultRun) recordFaultCost(cost time.Duration, hasFailed bool) {
	current, seconds := r.phase.Load(), max(cost, 0).Round(time.Millisecond).Seconds()
	if hasFailed {
		seconds = report.Infinity
	}
	current.FaultCostSeconds = append(current.FaultCostSeconds, seconds)
	r.logger.Info("measured a fault", "phase", current.Name, "cost", cost, "failed", hasFailed)
}

// listRack returns a top-level relay and its children.
func (r *startFaultRun) listRack() []*devcluster.Node {
	relay := r.cluster.Brokers()[r.findFaultyRelay()]
	return slices.DeleteFunc(slices.Clone(r.cluster.Brokers()), func(broker *devcluster.Node) bool {
		return broker != relay && broker.Parents[0] != relay.Name
	})
}

// restartNodes kills all nodes, and then starts them in no order.
func restartNodes(nodes []*devcluster.Node) error {
	if err := forEachNode(nodes, (*devcluster.Node).Kill); err != nil {
		return err
	}
	return forEachNode(nodes, (*devcluster.Node).Start)
}

// measureRestart restarts all brokers, and members. Its cost runs from the kill, or from the end of a
// majority's replay, until an existing session on each broker has committed a key and read another broker's.
func (r *startFaultRun) measureRestart(ctx context.Context, description report.Phase, members []*devcluster.Node) error {
	start, err := r.beginExchange(ctx, exchangeGap, description)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := restartNodes(slices.Concat(members, r.cluster.Brokers())); err != nil {
		return err
	}
	if len(members) > 0 {
		if err := waitForListeningMajority(ctx, members); err != nil {
			return err
		}
		r.logger.Info("a majority has replayed its log", "duration", time.Since(start))
		start = time.Now()
	}
	probe, keys := r.newRequest(ctx, time.Now(), 0), listAddressKeys(r.newJob(keyspace.KindJob).Job, len(r.probes))
	defer probe.release()
	hasSucceeded := probe.runBurst(len(r.probes), func(child *request, index int) bool {
		child.keys = append(child.keys, keys[index])
		version := child.writeKeys(r.probes[index])
		return version != 0 && child.readKeys(r.probes[(index+1)%len(r.probes)], version, expectPresent)
	})
	r.recordFaultCost(time.Since(start), !hasSucceeded)
	return nil
}

// waitForListeningMajority relies on a member opening its port only after its replay.
func waitForListeningMajority(ctx context.Context, members []*devcluster.Node) error {
	for waiting := slices.Clone(members); ; {
		waiting = slices.DeleteFunc(waiting, func(member *devcluster.Node) bool {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", member.Address)
			return err == nil && connection.Close() == nil
		})
		if 2*len(waiting) < len(members) {
			return nil
		}
		if err := sleep(ctx, listenPollInterval); err != nil {
			return fmt.Errorf("wait for a majority of the members to listen: %w", err)
		}
	}
}
