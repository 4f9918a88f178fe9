package e2e

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// Redis is one executable that selects its function by argv[0], so Debian's redis-tools has the server too.
var referenceServer = flag.String("redis-server", "redis-check-rdb", "the Redis or Valkey `executable` whose replies the gateway must match")

// errorMessagePattern matches what follows the prefix of an error. Only the prefix has to agree.
var errorMessagePattern = regexp.MustCompile(`^(-[A-Z]+) .*`)

// serverPair sends each command to the gateway and to a reference server.
type serverPair struct {
	gateway, reference *respConnection
	random             *rand.Rand
	history            []string
}

func TestGatewayAgreesWithRedis(t *testing.T) {
	requirePackage(t, "redis-tools", "sh", "-c", `command -v "$0"`, *referenceServer)
	shared := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	socketPath := filepath.Join(testcluster.CreateDirectory(t), "redis.sock")
	server := exec.CommandContext(t.Context(), *referenceServer, "--port", "0", "--unixsocket", socketPath, "--save", "")
	server.Args[0], server.Dir = "redis-server", t.TempDir()
	requireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	waitUntil(shared.Ctx, t, func() error {
		socket, err := new(net.Dialer).DialContext(shared.Ctx, "unix", socketPath)
		if err != nil {
			return err
		}
		return socket.Close()
	})
	for seed, protocol := range []string{"2", "3"} {
		t.Run("RESP"+protocol, func(t *testing.T) {
			f := shared.newSubtestFixture(t)
			pair := &serverPair{gateway: f.dialRESP(1), reference: f.dialRESPSocket(socketPath), random: rand.New(rand.NewPCG(uint64(seed), 0))}
			pair.gateway.runCommand("HELLO " + protocol)
			pair.reference.runCommand("HELLO " + protocol)
			pair.compareArguments()
			pair.compareRandomCommands()
			pair.comparePatterns()
			pair.compareLongPipelines()
		})
	}
}

// compareCommands pipelines commands.
func (p *serverPair) compareCommands(commands ...string) {
	p.gateway.t.Helper()
	p.gateway.sendCommands(commands...)
	p.reference.sendCommands(commands...)
	for _, command := range commands {
		p.history = append(p.history[max(len(p.history)-20, 0):], command)
		actual, expected := p.gateway.readReply(), p.reference.readReply()
		if errorMessagePattern.ReplaceAllString(actual, "$1") != errorMessagePattern.ReplaceAllString(expected, "$1") {
			p.gateway.t.Errorf("%q gave %.200q, expected %.200q; the last commands were %.60q", command, actual, expected, p.history)
		}
	}
}

func (p *serverPair) compareArguments() {
	for _, number := range []string{"1", "0", "-1", "1.0", "1e1", "0x1", "1_0", "", "9223372036854775807", "-9223372036854775808", "9223372036854775808"} {
		p.compareCommands("DEL n", "INCRBY n "+number, "INCRBY n "+number, "DEL n", "DECRBY n "+number, "DECR n", "GET n", "DEL n")
		if !strings.HasPrefix(number, "1") {
			p.compareCommands("SETEX n "+number+" v", "SET n v PX "+number, "GET n")
		}
	}
	p.compareCommands(
		"SET n v EX 1000 EX 2000", "SET n v EX 1000 PX 2000", "SET n v NX NX", "SET n v GET GET", "SET n v XX NX", "SET n v EX", "DEL n",
		"GET", "GET a b", "MGET", "MSET a", "MSET a b c", "SETNX a", "DEL", "EXISTS", "STRLEN", "INCR", "APPEND a", "WATCH", "NOSUCHCOMMAND",
		"PING", "PING a", "PING a b", "ECHO", "ECHO ", "SELECT 0", "SELECT a", "HELLO 1", "HELLO 4", "HELLO 2 SETNAME",
		"CLIENT", "CLIENT GETNAME", "CLIENT SETNAME a", "CLIENT GETNAME", "CLIENT SETNAME \n", "CLIENT SETNAME ", "CLIENT GETNAME",
		"SCAN", "SCAN a", "SCAN 0 COUNT 0", "SCAN 0 MATCH", "SCAN 0 MATCH none COUNT 1000000000",
		"EXEC", "DISCARD", "UNWATCH", "MULTI", "EXEC", "MULTI", "GET", "SET n v", "EXEC", "MULTI", "NOSUCHCOMMAND", "DISCARD", "GET n",
		"MULTI", "PING", "ECHO a", "SET n v", "PING b", "UNWATCH", "EXEC", "DEL n", "MULTI", "PING", "EXEC",
		"WATCH n", "SET n v", "MULTI", "UNWATCH", "EXEC",
	)
}

func (p *serverPair) drawText(choices ...string) string { return choices[p.random.IntN(len(choices))] }

// drawCommand returns a command that cannot fail: counters hold only integers.
func (p *serverPair) drawCommand() string {
	command := p.drawText("GET KEY", "GET COUNTER", "MGET KEY COUNTER KEY", "EXISTS KEY KEY COUNTER", "STRLEN KEY", "STRLEN COUNTER",
		"SET KEY VALUE", "SET KEY VALUE NX", "SET KEY VALUE XX", "SET KEY VALUE GET", "SET KEY VALUE NX GET", "SET KEY VALUE GET XX EX 9000",
		"SETNX KEY VALUE", "SETEX KEY 9000 VALUE", "PSETEX KEY 9000000 VALUE", "MSET KEY VALUE KEY VALUE", "APPEND KEY VALUE",
		"DEL KEY KEY", "UNLINK KEY COUNTER", "SET COUNTER 98", "INCR COUNTER", "DECR COUNTER", "INCRBY COUNTER 7", "DECRBY COUNTER 11")
	arguments := strings.Split(command, " ")
	for index, argument := range arguments {
		arguments[index] = cmp.Or(map[string]string{"KEY": p.drawText("a", "b", "\x00\xff"), "COUNTER": p.drawText("c", "d")}[argument], argument)
		if argument == "VALUE" {
			arguments[index] = p.drawText("", "x", "yz", "\r\n", strings.Repeat("v", 3000))
		}
	}
	return strings.Join(arguments, " ")
}

func (p *serverPair) compareRandomCommands() {
	for round := 0; round < 150 && !p.gateway.t.Failed(); round++ {
		commands := make([]string, 1+p.random.IntN(6))
		for index := range commands {
			commands[index] = p.drawCommand()
		}
		if p.random.IntN(2) == 0 {
			commands = slices.Concat([]string{"MULTI"}, commands, []string{p.drawText("EXEC", "EXEC", "EXEC", "DISCARD")})
			if p.random.IntN(2) == 0 {
				commands = slices.Insert(commands, 0, "WATCH a c", p.drawCommand())
			}
		}
		p.compareCommands(commands...)
	}
}

// compareLongPipelines has enough commands for reads and writes to share a commit.
func (p *serverPair) compareLongPipelines() {
	for round := 0; round < 30 && !p.gateway.t.Failed(); round++ {
		commands := make([]string, 100)
		for index := range commands {
			commands[index] = p.drawCommand()
		}
		p.compareCommands(commands...)
	}
}

func (p *serverPair) comparePatterns() {
	symbols := strings.Split(`ab-^[]\*?`, "")
	command := "MSET p/ v"
	for _, first := range symbols {
		for _, second := range append(symbols, "") {
			command += " p/" + first + second + " v"
		}
	}
	p.compareCommands(command)
	for round := 0; round < 1500 && !p.gateway.t.Failed(); round++ {
		pattern := "p/" + p.drawText("", "[")
		for range p.random.IntN(6) {
			pattern += p.drawText(symbols...)
		}
		// One page holds every key, but Redis does not sort it.
		listKeys := func(connection *respConnection) []string {
			return slices.Sorted(strings.SplitSeq(connection.runCommand("SCAN 0 COUNT 1000 MATCH "+pattern), `"`))
		}
		if actual, expected := listKeys(p.gateway), listKeys(p.reference); !slices.Equal(actual, expected) {
			p.gateway.t.Errorf("pattern %q gave %q, expected %q", pattern, actual, expected)
		}
	}
}

func TestLibrariesParseClientInfo(t *testing.T) {
	requireRedisPy(t)
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	info, err := f.openGoRedis(1).ClientInfo(f.Ctx).Result()
	if err != nil || info.Multi != -1 {
		t.Errorf("go-redis parsed %+v, %v; expected a connection without a transaction", info, err)
	}
	const script = `import redis, sys; print(redis.Redis(unix_socket_path=sys.argv[1], client_name="probe").client_info())`
	f.startProgram(1, debianPython, "-c", script, f.getBroker(1).RESPSocket).requireExit(0, "'name': 'probe'", "'db': 0")
}
