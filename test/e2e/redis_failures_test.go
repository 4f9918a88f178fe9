package e2e

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
)

// redisPyScript writes its key, and reads it after a line on stdin.
const redisPyScript = `
import sys, redis
store = redis.Redis(unix_socket_path=sys.argv[1])
assert store.pipeline().set("redis-py", "new").incrby("counter", 2).mget("counter", "absent").execute() == [True, 2, [b"2", None]]
print("written", flush=True)
sys.stdin.readline()
print("read", store.get("redis-py"))
`

// TestRedisClientsReadOwnWritesAcrossRestart restarts the clients' broker below a relay that has not heard of their writes.
func TestRedisClientsReadOwnWritesAcrossRestart(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{
		BrokerCount: 3, Fanout: 2, LinkDelay: "50ms",
		BeforeStart: func(cluster *devcluster.Cluster) error {
			cluster.Brokers[0].Argv = append(cluster.Brokers[0].Argv, "--announce-delay", "10m")
			return nil
		},
	}))
	broker, leaf := f.getBroker(2), f.getBroker(3)
	belowMember, belowRelay := broker.Argv, slices.Concat(leaf.Argv, []string{"--socket", broker.Endpoint})
	f.KillNodes(leaf)
	// Each writes "new" to the key of its name, and returns the function that reads it.
	for name, write := range map[string]func(*fixture) (read func()){
		"redis-cli": func(f *fixture) func() {
			requirePackage(f.T, "redis-tools", "redis-cli", "--version")
			f.startProgram(2, "redis-cli", "-s", broker.RESPSocket, "SET", "redis-cli", "new").requireExit(0, "OK")
			return func() {
				f.startProgram(2, "redis-cli", "-s", broker.RESPSocket, "GET", "redis-cli").requireExit(0, "new")
			}
		},
		"redis-py": func(f *fixture) func() {
			requireRedisPy(f.T)
			python := f.startProgram(2, debianPython, "-c", redisPyScript, broker.RESPSocket)
			python.waitForOutput("written")
			return func() { python.requireExit(0, "read b'new'") }
		},
		"go-redis": func(f *fixture) func() {
			store := f.openGoRedis(2)
			requireNoError(f.T, store.Set(f.Ctx, "go-redis", "new", 0).Err())
			return func() { requireContains(f.T, store.Get(f.Ctx, "go-redis").String(), "get go-redis: new") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := f.newSubtestFixture(t)
			restartBroker := func(argv []string) {
				f.KillNodes(broker)
				broker.Argv = argv
				f.StartNodes(broker)
				requireNoError(t, f.WaitUntilReady(f.Ctx, broker))
			}
			restartBroker(belowMember)
			f.dialRESP(1).runScript("SET "+name+" old => +OK", "GET "+name+` => "old"`)
			read := write(f)
			restartBroker(belowRelay)
			// On a slow machine the relay or the broker may have changed parents, and so have caught up.
			t.Logf("an eventual read gives %s", f.dialRESP(2).runCommand("ROOTCAST.READ EVENTUAL "+name))
			read()
		})
	}
}

func TestRedisErrorsWithoutMajorityAndAfterForcedRecovery(t *testing.T) {
	f := startFixture(t, devcluster.Options{BrokerCount: 1})
	waitForReply := func(getConnection func() *respConnection, command, expected string) {
		waitUntil(f.Ctx, t, func() error {
			if reply := getConnection().runCommand(command); !strings.HasPrefix(reply, expected) {
				return errors.New(reply)
			}
			return nil
		})
	}
	established := f.dialRESP(1)
	getEstablished, dialNew := func() *respConnection { return established }, func() *respConnection { return f.dialRESP(1) }
	token := f.putValue(f.openSession(1), "key", "value")
	waitForReply(getEstablished, "GET key", `"value"`)
	established.runScript("ROOTCAST.READMODE SESSION => +OK")
	f.waitForConvergence(token)
	f.KillNodes(f.Members[1:]...)

	// A new connection cannot know what its client has seen.
	reader := dialNew()
	reader.sendCommands("GET key")
	waitForReply(getEstablished, "SET other value", "-TRYAGAIN")
	requireContains(t, reader.readReply(), "-TRYAGAIN")
	waitForReply(getEstablished, "GET key", `"value"`) // a session read needs no majority

	requireNoError(t, os.RemoveAll(f.Members[1].DataDirectory))
	f.StartNodes(f.Members[1])
	waitUntil(f.Ctx, t, func() error { return tryRootcast(f.Ctx, t, "member", "force-recover", "--cluster", f.ClusterFile) })
	// A connection that opens after the broker has adopted the store works before any other has failed.
	waitUntil(f.Ctx, t, func() error {
		_, err := f.openSession(1).Put(f.Ctx, "adopted", nil)
		return err
	})
	dialNew().runScript(`GET key => "value"`)
	waitForReply(getEstablished, "ROOTCAST.SYNC", "-WRONGSTORE")
	established.requireClosed()
	waitForReply(dialNew, "GET key", `"value"`)
}

// A client would resend the INCR if the connection closed without its reply, and go-redis also without a later one.
func TestRedisStopAnswersWriteInProgress(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{MemberCount: 1, BrokerCount: 1}))
	writer, waiter, watcher := f.dialRESP(1), f.dialRESP(1), f.dialRESP(1)
	watcher.runScript("WATCH state => +OK")
	writer.runScript("INCR count => :1")
	waiter.runScript("PING => +PONG")
	waiter.sendCommands("ROOTCAST.WAITKEY absent 86400000")
	nodeWaiter := f.dialRESP(1)
	nodeWaiter.runScript("CLIENT SETINFO LIB-NAME node-redis => +OK")
	nodeWaiter.sendCommands("ROOTCAST.WAITKEY absent 86400000", "SET behind "+generateText(20_000))
	requireNoError(t, f.Members[0].Pause())
	writer.sendCommands("PING", "INCR count", "ROOTCAST.WAITKEY count 86400000", "INCR count")
	requireContains(t, writer.readReply(), "+PONG")
	requireNoError(t, f.getBroker(1).Signal(syscall.SIGTERM))
	waiter.requireClosed()
	// After a close, node-redis would send its unsent commands to the next broker.
	requireContains(t, nodeWaiter.readReply()+nodeWaiter.readReply(), "-TRYAGAIN unavailable", "-TRYAGAIN not run")
	nodeWaiter.requireClosed()
	requireNoError(t, f.Members[0].Resume())
	requireContains(t, writer.readReply(), ":2")
	requireContains(t, writer.readReply(), "2")
	requireContains(t, writer.readReply(), ":3")
	writer.requireClosed()
	// ioredis would send these on its next connection, without the WATCH.
	watcher.runScript("MULTI => +OK", "SET state 1 => +QUEUED", "EXEC => [+OK]")
	watcher.requireClosed()
}
