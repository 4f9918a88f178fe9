package e2e

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/cli/devcluster"
)

// TestRedisDiscardedCommands checks the commands that must have no effect after a failure or a disconnect.
func TestRedisDiscardedCommands(t *testing.T) {
	shared := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	for name, test := range map[string]func(*fixture){
		"barrier behind failure": checkRedisBarrierBehindFailure, "split pipeline": checkRedisSplitPipeline,
		"unread failure": checkRedisUnreadFailure, "half-close": checkRedisHalfClose, "hangup": checkRedisHangupBeforeStart,
		"send before read": checkRedisSendBeforeRead, "ended connection": checkRedisEndedConnection, "lone failure": checkRedisLoneFailure,
		"long failed pipelines": checkRedisLongFailedPipelines,
	} {
		t.Run(name, func(t *testing.T) { test(shared.newSubtestFixture(t)) })
	}
}

// dialAsGoRedis returns a connection that a failure does not end, because its client sends a whole pipeline before it reads.
func (f *fixture) dialAsGoRedis(brokerNumber int) *respConnection {
	connection := f.dialRESP(brokerNumber)
	connection.runScript("CLIENT SETINFO LIB-NAME go-redis => +OK")
	return connection
}

// waitUntilOnlyConnection returns once the last command of every other connection has ended.
func (c *respConnection) waitUntilOnlyConnection(f *fixture) {
	waitUntil(f.Ctx, f.T, func() error {
		if info := c.runCommand("INFO clients"); !strings.Contains(info, "connected_clients:1\r") {
			return fmt.Errorf("INFO gave %q, expected 1 connection", info)
		}
		return nil
	})
}

func checkRedisBarrierBehindFailure(f *fixture) {
	const barrier = "ROOTCAST.BARRIER b/round 0 1 60000"
	connection := f.dialAsGoRedis(1)
	connection.runScript("ROOTCAST.WAITKEY b/never 1 => -TRYAGAIN...", barrier+" => -TRYAGAIN...")
	connection.runScript(barrier + ` => "...`)
}

func checkRedisEndedConnection(f *fixture) {
	connection := f.dialRESP(1)
	connection.runScript("INCR e/count => :1", "ROOTCAST.WAITKEY e/never 1 => -TRYAGAIN...", "INCR e/count => -TRYAGAIN...",
		"GET e/count => -TRYAGAIN...", "ROOTCAST.BARRIER e/round 0 1 60000 => -TRYAGAIN...")
	endLine, err := connection.reader.ReadString('\n')
	requireNoError(f.T, err)
	requireContains(f.T, endLine, "?reconnect", "TRYAGAIN")
	connection.sendCommands(slices.Repeat([]string{"INCR e/count"}, 100_000)...)
	connection.requireClosed()
	f.dialRESP(1).runScript("INCR e/count => :2")
}

func checkRedisLoneFailure(f *fixture) {
	connection := f.dialRESP(1)
	connection.runScript("ROOTCAST.WAITKEY l/never 1 => -TRYAGAIN...")
	connection.runScript("INCR l/count => :1")
}

// failedPipelineScript prints the error of a failed pipeline, and the count that a retry gives, for each client of redis-py and length.
const failedPipelineScript = `
import asyncio, inspect, sys, redis, redis.asyncio

async def resolve(result):
    return await result if inspect.isawaitable(result) else result

async def run_pipelines():
    for module in redis, redis.asyncio:
        for write_count in 10, 50_000:
            key, store = f"p/{module.__name__}/{write_count}", module.Redis(unix_socket_path=sys.argv[1])
            pipeline = store.pipeline(transaction=False).execute_command("ROOTCAST.WAITKEY", "p/never", 20)
            for _ in range(write_count):
                pipeline.incr(key)
            try:
                await resolve(pipeline.execute())
            except redis.RedisError as error:
                print("TRYAGAIN" in str(error), await resolve(store.incr(key)), end=",")

asyncio.run(run_pipelines())
`

func checkRedisLongFailedPipelines(f *fixture) {
	for _, disablesIdentity := range []bool{false, true} {
		store := redis.NewClient(&redis.Options{Network: "unix", Addr: f.getBroker(1).RESPSocket, DisableIdentity: disablesIdentity})
		defer store.Close()
		key, pipeline := fmt.Sprint("g/", disablesIdentity), store.Pipeline()
		pipeline.Do(f.Ctx, "ROOTCAST.WAITKEY", "g/never", 20)
		for range 50_000 {
			pipeline.Incr(f.Ctx, key)
		}
		_, err := pipeline.Exec(f.Ctx)
		requireContains(f.T, fmt.Sprint(err), "TRYAGAIN")
		if count, err := store.Incr(f.Ctx, key).Result(); count != 1 {
			f.T.Errorf("DisableIdentity = %t: the retry gave %d, %v; expected 1", disablesIdentity, count, err)
		}
	}
	requireRedisPy(f.T)
	f.startProgram(1, debianPython, "-c", failedPipelineScript, f.getBroker(1).RESPSocket).requireExit(0, strings.Repeat("True 1,", 4))
}

func checkRedisSplitPipeline(f *fixture) {
	connection := f.dialAsGoRedis(1)
	// The reply to PING shows that the gateway has read the first segment.
	connection.sendCommands("PING", "ROOTCAST.WAITKEY s/start 60000", "ROOTCAST.WAITKEY s/never 1")
	connection.readReply()
	connection.sendCommands("INCR s/count")
	f.dialRESP(1).runScript("SET s/start 1 => +OK")
	for _, expected := range []string{`"1"`, "-TRYAGAIN", "-TRYAGAIN"} {
		requireContains(f.T, connection.readReply(), expected)
	}
	connection.runScript("INCR s/count => :1")
}

// waitForUnreadReplies returns once the socket holds lineCount lines, and leaves them unread.
func (c *respConnection) waitForUnreadReplies(f *fixture, lineCount int) {
	rawSocket, err := c.socket.(*net.UnixConn).SyscallConn()
	requireNoError(f.T, err)
	requireNoError(f.T, rawSocket.Read(func(descriptor uintptr) bool {
		replies := make([]byte, 4096)
		_, _, _ = unix.Recvfrom(int(descriptor), replies, unix.MSG_PEEK)
		return strings.Count(string(replies), "\n") >= lineCount
	}))
}

// runWithPausedBroker calls action while broker 1 is stopped.
func (f *fixture) runWithPausedBroker(action func()) {
	broker := f.getBroker(1)
	requireNoError(f.T, broker.Pause())
	waitUntil(f.Ctx, f.T, func() error { return unix.Waitid(unix.P_PID, broker.PID(), nil, unix.WSTOPPED, nil) })
	action()
	requireNoError(f.T, broker.Resume())
}

// The resumed gateway finds the same queues in both rounds: one command, and no unread reply.
func checkRedisSendBeforeRead(f *fixture) {
	connection := f.dialAsGoRedis(1)
	send := func() { connection.sendCommands("INCR o/count") }
	read := func() { requireContains(f.T, connection.readReply(), "-TRYAGAIN") }
	for _, round := range []struct {
		first, second func()
		expected      string
	}{{send, read, "-TRYAGAIN"}, {read, send, ":1"}} {
		connection.sendCommands("ROOTCAST.WAITKEY o/never 1")
		connection.waitForUnreadReplies(f, 1)
		f.runWithPausedBroker(func() {
			round.first()
			round.second()
		})
		requireContains(f.T, connection.readReply(), round.expected)
	}
}

func checkRedisUnreadFailure(f *fixture) {
	connection := f.dialAsGoRedis(1)
	for index, command := range []string{"ROOTCAST.WAITKEY u/never 1", "INCR u/count"} {
		connection.sendCommands(command)
		connection.waitForUnreadReplies(f, index+1)
	}
	for range 2 {
		requireContains(f.T, connection.readReply(), "-TRYAGAIN")
	}
	connection.runScript("INCR u/count => :1")
}

func checkRedisHalfClose(f *fixture) {
	for _, command := range []string{"ROOTCAST.BARRIER h/round 0 2 10000", "ROOTCAST.WAITKEY h/never 10000"} {
		connection := f.dialRESP(1)
		connection.sendCommands("PING", command, "SET h/passed 1")
		connection.readReply()
		f.dialRESP(1).runScript("SET h/other 1 => +OK") // lets command start to wait
		requireNoError(f.T, connection.socket.(*net.UnixConn).CloseWrite())
		connection.requireClosed()
	}
	f.dialRESP(1).runScript("GET h/passed => $-1", "ROOTCAST.BARRIER h/round 1 2 200 => -...")
}

func checkRedisHangupBeforeStart(f *fixture) {
	connection := f.dialRESP(1)
	connection.runScript("PING => +PONG")
	f.runWithPausedBroker(func() {
		connection.sendCommands("INCR p/count")
		// Close alone is no hangup while a parallel test's child, between fork and exec, has the descriptor.
		socket := connection.socket.(*net.UnixConn)
		requireNoError(f.T, errors.Join(socket.CloseRead(), socket.CloseWrite(), socket.Close()))
	})
	second := f.dialRESP(1)
	second.waitUntilOnlyConnection(f)
	second.runScript("INCR p/count => :1")
}

// If each command had its own timeout, the pipeline would outlast the test.
func TestRedisPipelineSharesOneTimeoutWithoutMajority(t *testing.T) {
	f := startFixture(t, devcluster.Options{BrokerCount: 1})
	var connection *respConnection
	waitUntil(f.Ctx, t, func() error {
		if connection = f.dialAsGoRedis(1); connection.runCommand("SET count 0") != "+OK" {
			return errors.New("SET failed")
		}
		return nil
	})
	f.KillNodes(f.Members[1:]...)
	reads := []string{"GET state => -TRYAGAIN...", "PING => +PONG", "MGET a b => -TRYAGAIN...", "WATCH state => -TRYAGAIN...", "SCAN 0 => -TRYAGAIN..."}
	connection.runScript(slices.Concat([]string{"INCR count => -...", "ROOTCAST.WAITKEY state 86400000 => -TRYAGAIN..."}, slices.Repeat(reads, 200))...)
}

// Each pair takes a commit, so the pipeline outlasts the default timeouts of go-redis.
func TestRedisSlowPipelineIsNotAppliedAgain(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	f.dialRESP(1).runScript("SET first 0 => +OK")
	store := redis.NewClient(&redis.Options{Network: "unix", Addr: f.getBroker(1).RESPSocket, MaxRetries: 1})
	defer store.Close()
	pipeline := store.Pipeline()
	pipeline.Incr(f.Ctx, "first")
	for range 100_000 {
		pipeline.Incr(f.Ctx, "count")
		pipeline.Ping(f.Ctx)
	}
	_, err := pipeline.Exec(f.Ctx)
	if count := f.dialRESP(1).runCommand("GET first"); count != `"1"` && (err == nil || count != `"0"`) {
		t.Errorf("the first INCR was applied %s times, and the pipeline returned %v", count, err)
	}
}
