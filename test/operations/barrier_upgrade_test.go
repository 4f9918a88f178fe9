package operations

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// callRedisBarrier passes a barrier of size 1 on a new connection.
func (d *deployment) callRedisBarrier(broker *devcluster.Node, name string, options ...any) (token string, err error) {
	connection := redis.NewClient(&redis.Options{Network: "unix", Addr: resp.DeriveSocketPath(broker.Endpoint), MaxRetries: -1, ReadTimeout: -1})
	defer connection.Close()
	waitUntil(d.Ctx, d.T, func() error { return connection.Ping(d.Ctx).Err() })
	return connection.Do(d.Ctx, append([]any{"ROOTCAST.BARRIER", name, 0, 1, 60_000}, options...)...).Text()
}

// checkResentBarriers requires that no resend passes a second round.
func (d *deployment) checkResentBarriers(broker *devcluster.Node) {
	d.T.Helper()
	unique := rand.Text()
	_, err := d.callRedisBarrier(broker, unique)
	requireNoError(d.T, err)
	requireContains(d.T, fmt.Sprint(d.callRedisBarrier(broker, unique)), "give each call a unique ID")

	token, err := d.callRedisBarrier(broker, unique, "ID", unique)
	requireNoError(d.T, err)
	if resent, err := d.callRedisBarrier(broker, unique, "ID", unique); resent != token {
		d.T.Errorf("the resent call on %s got %q, %v; expected %q", broker.Name, resent, err, token)
	}
	if next, err := d.callRedisBarrier(broker, unique, "ID", rand.Text()); err != nil || next == token {
		d.T.Errorf("a new ID on %s got %q, %v; expected another token than %q", broker.Name, next, err, token)
	}
}

// The nodes are upgraded against the documented order, so that each new node has an old one on its path.
func TestBarrierIDIsHonoredDuringUpgrade(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary")
	}
	t.Parallel()
	d, processIDs := startDevCommand(t, *previousBinary, "--brokers", "2", "--fanout", "1")
	d.waitForVoters(d.Members...)
	nodes, leaf := d.Nodes(), d.Brokers[1]
	for index := len(nodes) - 1; index >= 0; index-- {
		node := nodes[index]
		d.terminateDevProcess(node, processIDs[index])
		node.Argv[0] = testcluster.BuildBinary(t)
		d.StartNodes(node)
		requireNoError(t, d.WaitUntilReady(d.Ctx, node))
		d.waitForVoters(d.Members...)
		d.checkResentBarriers(leaf)
	}
}
