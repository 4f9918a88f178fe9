package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	relayPauseDuration = 5 * time.Second
	// faultLeadTime is the time from the start of a phase to its fault, so that the requests that the fault interrupts belong to it.
	faultLeadTime      = 200 * time.Millisecond
	statusPollInterval = 100 * time.Millisecond
)

// findFaultyRelay returns the index of the relay to kill or pause, or noEndpoint.
// It is never broker 0, which the controller uses. It gets no sessions, since they could only wait for its return.
func (g *generator) findFaultyRelay() int {
	for index, broker := range slices.Backward(g.cluster.Brokers()) {
		if broker.IsRelay && broker.Depth == 1 && index > 0 {
			return index
		}
	}
	return noEndpoint
}

func (g *generator) newNoRelayError() error {
	return fmt.Errorf("--workload %s needs two relays, which --target %s with --brokers %d and --fanout %d does not have",
		g.config.Workload, g.config.Target, g.config.BrokerCount, g.config.Fanout)
}

// runLag measures jobs without delay, with announcement delay, with link delay, and with link delay and a paused relay.
func (g *generator) runLag(ctx context.Context) error {
	relayIndex := g.findFaultyRelay()
	if relayIndex == noEndpoint {
		return g.newNoRelayError()
	}
	jobs, err := g.connectJobs(ctx, relayIndex)
	if err != nil {
		return err
	}
	relay, duration := g.cluster.Brokers()[relayIndex], g.config.duration/3
	err = g.runTraffic(ctx, jobs.listStreams(), func() error {
		return g.measurePhase(ctx, report.Phase{Name: "no_delay"}, duration)
	})
	if err != nil {
		return err
	}
	if err := g.restartBrokers(ctx, jobs.sessions, "--announce-delay", g.config.hopDelay.String()); err != nil {
		return err
	}
	err = g.runTraffic(ctx, jobs.listStreams(), func() error {
		return g.measurePhase(ctx, report.Phase{Name: "announce_delay", IsHeadline: true}, duration)
	})
	if err != nil {
		return err
	}
	if err := g.restartBrokers(ctx, jobs.sessions, "--announce-delay", "0s", "--link-delay", g.config.hopDelay.String()); err != nil {
		return err
	}
	return g.runTraffic(ctx, jobs.listStreams(), func() error {
		return errors.Join(
			g.measurePhase(ctx, report.Phase{Name: "link_delay", IsHeadline: true}, duration),
			g.measureFault(ctx, "relay_paused", relay.Pause, relayPauseDuration),
			g.measureFault(ctx, "relay_resumed", relay.Resume, duration/3),
		)
	})
}

// restartBrokers restarts all brokers with extra arguments, which override earlier ones, and returns when every session has reconnected.
func (g *generator) restartBrokers(ctx context.Context, sessions []*session, extraArguments ...string) error {
	g.logger.Info("restarting the brokers", "arguments", extraArguments)
	brokers := g.cluster.Brokers()
	if err := forEachNode(brokers, (*devcluster.Node).Kill); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	for _, broker := range brokers {
		broker.Argv = append(broker.Argv, extraArguments...)
	}
	// A child that started before its relay served would fall back to another parent.
	for depth := 1; depth <= brokers[len(brokers)-1].Depth; depth++ {
		if err := g.startBrokers(ctx, depth); err != nil {
			return err
		}
	}
	r := g.newRequest(ctx, time.Now(), 0)
	defer r.release()
	hasSucceeded := r.runBurst(len(sessions), func(child *request, index int) bool {
		child.setHotKeys(1)
		return child.readKeys(sessions[index], 0, expectPresent)
	})
	if !hasSucceeded {
		return g.describeFailure("reconnect the sessions")
	}
	return nil
}

// startBrokers starts the brokers of one depth, and waits until they serve.
func (g *generator) startBrokers(ctx context.Context, depth int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(dialConcurrency)
	for index, broker := range g.cluster.Brokers() {
		if broker.Depth != depth {
			continue
		}
		group.Go(func() error {
			if err := broker.Start(); err != nil {
				return err
			}
			connection, err := g.cluster.Dial(ctx, index)
			if err != nil {
				return err
			}
			defer connection.Close()
			reader, err := connection.NewSession(g.result.InitialVersion)
			if err == nil {
				_, err = reader.Read(ctx, []string{keyspace.NewKey(keyspace.KindHot, 0).String()}, 0)
			}
			return err
		})
	}
	return group.Wait()
}

func forEachNode(nodes []*devcluster.Node, action func(*devcluster.Node) error) error {
	var group errgroup.Group
	group.SetLimit(dialConcurrency)
	for _, node := range nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}

// measureFault begins a phase, injects or repairs a fault, and returns after duration more.
func (g *generator) measureFault(ctx context.Context, name string, action func() error, duration time.Duration) error {
	g.beginPhase(ctx, report.Phase{Name: name, IsHeadline: true, IsFault: true})
	if err := sleep(ctx, faultLeadTime); err != nil {
		return err
	}
	if err := action(); err != nil {
		return fmt.Errorf("phase %s: %w", name, err)
	}
	return sleep(ctx, duration)
}

// runFailover runs jobs while the leader, a follower and a relay are killed and restarted in turn.
func (g *generator) runFailover(ctx context.Context) error {
	relayIndex := g.findFaultyRelay()
	if relayIndex == noEndpoint && len(g.cluster.Brokers()) > 0 {
		return g.newNoRelayError()
	}
	if err := checkRange("members", g.config.MemberCount, 3, len(g.cluster.Members())); err != nil {
		return err
	}
	jobs, err := g.connectJobs(ctx, relayIndex)
	if err != nil {
		return err
	}
	duration := g.config.duration / 7
	killAndRestart := func(role string, node *devcluster.Node) error {
		if err := g.measureFault(ctx, role+"_killed", node.Kill, duration); err != nil {
			return err
		}
		return g.measureFault(ctx, role+"_restarted", node.Start, duration)
	}
	return g.runTraffic(ctx, jobs.listStreams(), func() error {
		if err := g.measurePhase(ctx, report.Phase{Name: "steady", IsHeadline: true}, duration); err != nil {
			return err
		}
		for _, role := range []string{kv.RoleLeader, kv.RoleFollower} {
			member, err := g.waitForHealthyMember(ctx, role)
			if err != nil {
				return err
			}
			if err := killAndRestart(role, member); err != nil {
				return err
			}
		}
		if _, err := g.waitForHealthyMember(ctx, kv.RoleLeader); err != nil || relayIndex == noEndpoint {
			return err
		}
		return killAndRestart("relay", g.cluster.Brokers()[relayIndex])
	})
}

// waitForHealthyMember returns a member that has role, once every member votes
// and has applied what the store had at the previous poll. Killing it then leaves a majority.
func (g *generator) waitForHealthyMember(ctx context.Context, role string) (*devcluster.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var previous kv.Status
	for {
		status, err := g.cluster.FetchStatus(ctx)
		isBehind := func(member kv.MemberStatus) bool {
			return member.Role != kv.RoleLeader && member.Role != kv.RoleFollower || member.Version < previous.Version
		}
		index := slices.IndexFunc(status.Members, func(member kv.MemberStatus) bool { return member.Role == role })
		if previous.Version != 0 && index >= 0 && !slices.ContainsFunc(status.Members, isBehind) {
			for _, member := range g.cluster.Members() {
				if member.Name == status.Members[index].Name {
					return member, nil
				}
			}
		}
		previous = status
		if sleepErr := sleep(ctx, statusPollInterval); sleepErr != nil {
			return nil, fmt.Errorf("wait for all members, whose status is %+v: %w", status.Members, errors.Join(sleepErr, err))
		}
	}
}
