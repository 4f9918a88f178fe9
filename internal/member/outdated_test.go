package member

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/wire"
)

// peerStatus is the body of peernet.FrameStatus and of its reply.
type peerStatus struct {
	id   uint64
	json string
}

func (m *peerStatus) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	c.String(&m.json)
}

func TestEmptyMemberOfEarlierReleaseIsReportedWithBothLevels(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	leader := c.waitForLeader()
	outdated := c.listOthers(leader)[0]
	outdated.kill(false)
	outdated.disk = vfs.NewCrashableMem()
	requireOutdatedReport(leader, outdated)
}

func TestAbsentMemberOfEarlierReleaseIsReportedAfterForcedUpgrade(t *testing.T) {
	founders, _ := rebootInitialLevelMajority(t, 1, 3)
	c := founders[0].cluster
	c.requireNoError(founders[0].requestForce(event.RoleAdmin))
	requireOutdatedReport(c.waitForLeader(), c.members[2])
}

// requireOutdatedReport starts outdated as a release of feature level 2 that parses no answer to its polls.
func requireOutdatedReport(leader, outdated *testMember) {
	var log strings.Builder
	leader.replica.env.Logger = slog.New(slog.NewTextHandler(&log, nil))
	outdated.start()
	handlers := &outdated.replica.network.Handlers
	handlers[peernet.FrameRecovery] = func(*peernet.Inbound, []byte) error { return errors.New("malformed encoding") }
	handlers[peernet.FrameStatus] = peernet.NewHandler(func(inbound *peernet.Inbound, request *peerStatus) {
		request.json = fmt.Sprintf(`{"name":%q,"supported_feature_level":2}`, outdated.name)
		inbound.Peer.Control.SendMessage(peernet.FrameStatusReply, request)
	})
	leader.cluster.waitUntil("the leader logs both levels", func() bool {
		return strings.Contains(log.String(), fmt.Sprintf("feature level %d, and a member supports only level 2", leader.snapshot.Level))
	})
}
