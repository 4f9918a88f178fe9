package bench

import (
	"context"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
)

// restartInterval is the part of --duration for each pair of a restart and a resumption.
const restartInterval = 10 * time.Second

// brokerOutage is a way in which brokers lose touch with the store, and return.
type brokerOutage struct {
	phaseName  string
	begin, end func(*devcluster.Node) error
}

// runRestart takes all brokers but the controller's down behind a delayed link, and
// returns them to sessions that wait with newer tokens. A handoff runs from the return to one session's answer.
func (g *generator) runRestart(ctx context.Context) error {
	if g.findFaultyRelay() == noEndpoint {
		return g.newNoRelayError()
	}
	sessions, err := g.connectSessions(ctx, g.listEndpoints(0), g.config.SessionCount)
	if err != nil {
		return err
	}
	if err := g.restartBrokers(ctx, sessions, "--link-delay", g.config.hopDelay.String()); err != nil {
		return err
	}
	g.startTimeline(ctx)
	outages := []brokerOutage{
		{"restarted", (*devcluster.Node).Kill, (*devcluster.Node).Start},
		{"resumed", (*devcluster.Node).Pause, (*devcluster.Node).Resume},
	}
	keys := listAddressKeys(g.newJob(keyspace.KindJob).Job, len(sessions))
	for range max(1, g.config.duration/restartInterval) {
		for _, outage := range outages {
			if err := g.measureOutage(ctx, outage, sessions, keys); err != nil {
				return err
			}
		}
	}
	return nil
}

// measureOutage caches each session's key in its broker, overwrites the keys during the outage, and reads them across its end.
func (g *generator) measureOutage(ctx context.Context, outage brokerOutage, sessions []*session, keys []keyspace.Key) error {
	setupContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	setup := g.newRequest(setupContext, time.Now(), 0)
	defer setup.release()
	var version uint64
	overwriteKeys := func() bool {
		for first := 0; first < len(keys); first += loadBatchKeyCount {
			setup.keys = append(setup.keys[:0], keys[first:min(first+loadBatchKeyCount, len(keys))]...)
			version = setup.writeKeys(g.control)
			if version == 0 {
				return false
			}
		}
		return true
	}
	readKey := func(child *request, index int) bool {
		child.keys = append(child.keys, keys[index])
		return child.readKeys(sessions[index], version, expectPresent)
	}
	if !overwriteKeys() || !setup.runBurst(len(sessions), readKey) {
		return g.describeFailure("fill the brokers' caches")
	}
	brokers := g.cluster.Brokers()[1:]
	if err := forEachNode(brokers, outage.begin); err != nil {
		return err
	}
	if !overwriteKeys() {
		return g.describeFailure("overwrite the keys")
	}

	// The reads start at once, but are scheduled for, and timed from, the end of the outage.
	g.beginPhase(ctx, report.Phase{Name: outage.phaseName, IsHeadline: true, IsFault: true})
	defer g.endPhase(ctx)
	readContext, cancel := context.WithTimeout(ctx, faultLeadTime+g.config.timeout)
	defer cancel()
	r := g.newRequest(readContext, time.Now().Add(faultLeadTime), 0)
	defer r.release()
	ended := make(chan error, 1)
	time.AfterFunc(faultLeadTime, func() { ended <- forEachNode(brokers, outage.end) })
	r.runBurst(len(sessions), func(child *request, index int) bool {
		hasSucceeded := readKey(child, index)
		child.finishHandoff(hasSucceeded)
		return hasSucceeded
	})
	return <-ended
}
