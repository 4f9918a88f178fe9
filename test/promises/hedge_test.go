package promises

import (
	"errors"
	"fmt"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

// With -previous-binary, all members run that release.
func TestHedgeAtLeaderObeysGrants(t *testing.T) {
	requireAuditFlag(t)
	t.Parallel()
	// Every attempt checks the answers. On a busy machine, the leaf can leave the relay before that hedges.
	const maxAttemptCount = 10
	isHedged := false
	for attempt := 0; attempt < maxAttemptCount && !isHedged && !t.Failed(); attempt++ {
		t.Run(fmt.Sprint("attempt=", attempt), func(t *testing.T) { isHedged = revokeWithoutFollowers(t) })
	}
	if !isHedged && !t.Failed() {
		t.Errorf("the relay hedged both reads in none of %d attempts", maxAttemptCount)
	}
}

// revokeWithoutFollowers revokes one of two grants while the relay receives nothing from the followers,
// and reads under both with new tokens. It reports whether one hedge won and another did not.
func revokeWithoutFollowers(t *testing.T) (isHedged bool) {
	const keptPrefix, revokedPrefix = "granted/kept/", "granted/revoked/"
	network := devcluster.NewNetwork()
	t.Cleanup(network.Close)
	a := &audit{history: &history{counts: map[string]int{}}}
	a.fixture = startFixture(t, devcluster.Options{
		Binary: *previousBinary, BrokerCount: 2, Fanout: 1, EnableMetrics: true,
		BeforeStart: func(cluster *devcluster.Cluster) error {
			setCurrentBinary(t, cluster.Brokers)
			return network.RouteLinks(cluster)
		},
	})
	relay, leaf := a.Brokers[0], a.Brokers[1]
	a.changePolicy("grant", fmt.Sprint(auditUser), keptPrefix)
	a.changePolicy("grant", fmt.Sprint(auditUser), revokedPrefix)
	connection, err := client.DialAsUser(a.Ctx, auditUser, leaf.Endpoint)
	requireNoError(t, err)
	defer connection.Close()
	writer, reader := a.openSession(), connection.NewSession()
	// The follower's replies fill the relay's budget for hedges.
	for range 200 {
		requireNoError(t, a.putAndReadKey(writer, reader, revokedPrefix+"key"))
	}

	leader, counters := a.FindLeader(), map[string]int{}
	a.countFlowEvents(counters)
	clear(a.counts)
	unblock := network.AddRule(&devcluster.Rule{IsBlocked: true, Matches: func(sender, receiver string) bool {
		return receiver == relay.Name && sender != leader.Name && sender != leaf.Name
	}})
	a.changePolicy("revoke", fmt.Sprint(auditUser), revokedPrefix)
	requireNoError(t, a.putAndReadKey(writer, reader, keptPrefix+"key"))
	if err := a.putAndReadKey(writer, reader, revokedPrefix+"key"); !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("a read under %q after its revocation returned the error %v, expected ErrPermissionDenied", revokedPrefix, err)
	}
	unblock()
	a.countFlowEvents(counters)
	hedgeCount, wonCount := a.counts["broker_hedges_total"], a.counts["broker_won_hedges_total"]
	t.Logf("%d of %d hedges won", wonCount, hedgeCount)
	return wonCount > 0 && hedgeCount > wonCount
}

// putAndReadKey returns the final error of a read with the token of a new put.
func (f *fixture) putAndReadKey(writer, reader *client.Session, key string) error {
	token := f.CommitOperations(writer, client.PutOperation(key, nil))
	for {
		entry, err := reader.Get(f.Ctx, key, client.AtLeast(token))
		if err == nil && entry.ModifiedVersion != token.Version {
			f.T.Fatalf("key %q has version %d, expected %d", key, entry.ModifiedVersion, token.Version)
		}
		if !client.IsRetryable(err) || f.Ctx.Err() != nil {
			return err
		}
	}
}
