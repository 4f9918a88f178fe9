package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

// respConnection sends raw commands. Its methods fail the test on an I/O error.
type respConnection struct {
	t      *testing.T
	socket net.Conn
	reader *bufio.Reader
}

func (f *fixture) dialRESP(brokerNumber int) *respConnection {
	f.T.Helper()
	return f.dialRESPSocket(f.getBroker(brokerNumber).RESPSocket)
}

func (f *fixture) dialRESPSocket(path string) *respConnection {
	f.T.Helper()
	socket, err := new(net.Dialer).DialContext(f.Ctx, "unix", path)
	requireNoError(f.T, err)
	f.T.Cleanup(func() { _ = socket.Close() })
	deadline, _ := f.Ctx.Deadline()
	requireNoError(f.T, socket.SetDeadline(deadline))
	return &respConnection{t: f.T, socket: socket, reader: bufio.NewReader(socket)}
}

// sendCommands writes commands, whose arguments are separated by single spaces, at once.
func (c *respConnection) sendCommands(commands ...string) {
	c.t.Helper()
	var stream []byte
	for _, command := range commands {
		arguments := strings.Split(command, " ")
		stream = fmt.Appendf(stream, "*%d\r\n", len(arguments))
		for _, argument := range arguments {
			stream = fmt.Appendf(stream, "$%d\r\n%s\r\n", len(argument), argument)
		}
	}
	_, err := c.socket.Write(stream)
	requireNoError(c.t, err)
}

// readReply returns a bulk string in quotes, an array in brackets, and any other reply as its line.
func (c *respConnection) readReply() string {
	c.t.Helper()
	line, err := c.reader.ReadString('\n')
	requireNoError(c.t, err)
	line = strings.TrimSuffix(line, "\r\n")
	count, _ := strconv.Atoi(line[1:])
	switch {
	case line[0] == '$' && count >= 0:
		value := make([]byte, count+2)
		_, err := io.ReadFull(c.reader, value)
		requireNoError(c.t, err)
		return `"` + string(value[:count]) + `"`
	case line[0] == '*' && count >= 0, line[0] == '%':
		elements := make([]string, count*(1+strings.Count(line, "%")))
		for index := range elements {
			elements[index] = c.readReply()
		}
		return "[" + strings.Join(elements, " ") + "]"
	}
	return line
}

func (c *respConnection) runCommand(command string) string {
	c.t.Helper()
	c.sendCommands(command)
	return c.readReply()
}

// runScript pipelines lines of the form "COMMAND => REPLY". A REPLY that ends in "..." is a prefix.
func (c *respConnection) runScript(lines ...string) {
	c.t.Helper()
	var commands, replies []string
	for _, line := range lines {
		command, reply, _ := strings.Cut(line, " => ")
		commands, replies = append(commands, command), append(replies, reply)
	}
	c.sendCommands(commands...)
	for index, expected := range replies {
		reply := c.readReply()
		if prefix, isPrefix := strings.CutSuffix(expected, "..."); reply != expected && (!isPrefix || !strings.HasPrefix(reply, prefix)) {
			c.t.Fatalf("command %d, %.100q, gave %.300q, expected %.300q", index, commands[index], reply, expected)
		}
	}
}

func (c *respConnection) requireClosed() {
	c.t.Helper()
	if line, err := c.reader.ReadString('\n'); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("read %q, %v; expected a closed connection", line, err)
	}
}

func (f *fixture) openGoRedis(brokerNumber int) *redis.Client {
	store := redis.NewClient(&redis.Options{Network: "unix", Addr: f.getBroker(brokerNumber).RESPSocket})
	f.T.Cleanup(func() { _ = store.Close() })
	return store
}

// addLongRESPTimeout keeps a slow machine from turning replies into errors.
func addLongRESPTimeout(options devcluster.Options) devcluster.Options {
	options.ExtraBrokerArguments = []string{"--resp-timeout", testTimeout.String()}
	return options
}

func TestRedisGateway(t *testing.T) {
	shared := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 2, AnnounceDelay: "500ms"}))
	for name, test := range map[string]func(*fixture){
		"commands": checkRedisCommands, "refusals": checkRedisRefusals, "transactions": checkRedisTransactions,
		"watch": checkRedisWatch, "tokens": checkRedisTokens, "waits": checkRedisWaits, "contention": checkRedisContention,
		"large pipeline": checkRedisLargePipeline, "go-redis": checkGoRedisFeatures, "connection storm": checkRedisConnectionStorm,
	} {
		t.Run(name, func(t *testing.T) { test(shared.newSubtestFixture(t)) })
	}
}

func checkRedisCommands(f *fixture) {
	f.dialRESP(1).runScript(
		"PING => +PONG", `echo hello => "hello"`, "SELECT 0 => +OK", "CLIENT SETNAME n => +OK", `CLIENT GETNAME => "n"`,
		"GET c/a => $-1", "SET c/a 1 => +OK", "SET c/a 2 => +OK", `get c/a => "2"`, "GET  => -ERR invalid argument: key is empty", `GET c/a => "2"`,
		"SET c/a 3 NX => $-1", "SET c/b 3 XX => $-1", "SET c/b 3 nx => +OK", `SET c/b 4 XX GET => "3"`, "SETNX c/b 5 => :0", "SETNX c/c  => :1",
		`MGET c/a c/b c/c c/d => ["2" "4" "" $-1]`, "EXISTS c/a c/a c/c c/d => :3", "MSET c/d 5 c/\r\n \r\n+OK => +OK", "GET c/\r\n => \"\r\n+OK\"",
		"INCRBY c/d 10 => :15", "DECR c/d => :14", "INCR c/new => :1", "APPEND c/d x => :3", "STRLEN c/d => :3", "INCR c/d => -ERR invalid argument...",
		`SCAN 0 MATCH c/[a-c] => ["0" ["c/a" "c/b" "c/c"]]`, "DEL c/a c/a c/b c/absent => :2", "ROOTCAST.DELPREFIX c/ FORCE => +OK",
		`SCAN 0 MATCH c/* => ["0" []]`, "SET c/kept v EX 1000 => +OK", "SET c/expiring v PX 1 => +OK", "PSETEX c/expiring2 1 v => +OK",
		`HELLO 3 => ["server" "rootcast" "version" "7.0.0" "proto" :3 ...`, "GET c/a => _", "MGET c/a => [_]",
	)
	session := f.openSession(1)
	f.WaitForAbsence(session, "c/expiring")
	f.WaitForAbsence(session, "c/expiring2")
	f.requireValue(session, "c/kept", "v")
	if info, err := os.Stat(f.getBroker(1).RESPSocket); err != nil || info.Mode().Perm() != 0o666 {
		f.T.Errorf("the socket is %v, %v; expected mode 0666", info, err)
	}
}

func checkRedisRefusals(f *fixture) {
	connection := f.dialRESP(1)
	connection.runScript(
		"FLUSHALL => -ERR unknown command...", "NO\r\n+OK => "+`-ERR unknown command "NO\r\n+OK"...`, "GET => -ERR wrong number of arguments...",
		"SET r/a 1 KEEPTTL => -ERR option...", "SET r/a 1 NX XX => -ERR option...", "SET r/a 1 EX => -ERR option...", "SET r/a 1 EX 1 PX 1 => -ERR option...",
		"SET r/a 1 EX 0 => -ERR the expiry...", "SET r/a 1 EX 9223372036854775807 => -ERR the expiry...", "MSET r/a 1 r/b => -ERR wrong number...",
		"DECRBY r/a -9223372036854775808 => -ERR the amount...", "SET "+strings.Repeat("k", 1025)+" 1 => -ERR too large: key size in bytes is 1025...",
		"SET r/a "+strings.Repeat("v", client.MaxValueBytes+1)+" => -ERR too large: value size...",
		"SELECT 1 => -ERR database...", "HELLO 4 => -NOPROTO...", "HELLO 3 AUTH a b => -ERR option...", "CLIENT TRACKING ON => -ERR unknown subcommand...",
		"SCAN 12345 => -ERR cursor 12345 is unknown...", "SCAN 0 TYPE string => -ERR option...", "ROOTCAST.DELPREFIX r => -ERR invalid argument...",
		"EXEC => -ERR EXEC without MULTI", "GET r/a => $-1",
	)
	_, err := io.WriteString(connection.socket, "*1\r\n$1000000000\r\n")
	requireNoError(f.T, err)
	requireContains(f.T, connection.readReply(), "-ERR protocol error", "limit")
	connection.requireClosed()
}

func checkRedisTransactions(f *fixture) {
	f.dialRESP(1).runScript(
		"SET t/a 5 => +OK", "MULTI => +OK", "GET t/a => +QUEUED", "INCRBY t/a 5 => +QUEUED", "APPEND t/a 0 => +QUEUED", "GET t/a => +QUEUED",
		"SET t/a 1 NX => +QUEUED", "DEL t/a => +QUEUED", "SET t/a x NX => +QUEUED", "EXISTS t/a t/b => +QUEUED",
		`EXEC => ["5" :10 :3 "100" $-1 :1 +OK :1]`, `GET t/a => "x"`,
		"MULTI => +OK", "SET t/b 1 => +QUEUED", "INCR t/a => +QUEUED", "EXEC => -ERR invalid argument...", "GET t/b => $-1",
		"MULTI => +OK", "SET t/b 1 => +QUEUED", "SCAN 0 => -ERR SCAN is not supported inside MULTI", "EXEC => -EXECABORT...", "GET t/b => $-1",
		"MULTI => +OK", "SET t/b 1 => +QUEUED", "DISCARD => +OK", "GET t/b => $-1", "MULTI => +OK", "EXEC => []",
		"MULTI => +OK", "SET t/c 1 => +QUEUED", "MULTI => -ERR...", "WATCH t/c => -ERR...", "EXEC => [+OK]",
		"MULTI => +OK", "SET t/b 1 => +QUEUED", "EXEC extra => -EXECABORT...", "GET t/b => $-1",
	)
}

func checkRedisWatch(f *fixture) {
	watcher, other := f.dialRESP(1), f.dialRESP(2)
	for _, queued := range []string{"SET w/result lost", "GET w/result", "SET w/key lost NX"} {
		watcher.runScript("WATCH w/key => +OK", "MULTI => +OK", queued+" => +QUEUED")
		other.runScript("SET w/key changed => +OK")
		watcher.runScript("EXEC => *-1", "GET w/result => $-1")
	}
	// A key that the connection saw present has changed, even if it is absent again.
	watcher.runScript("WATCH w/absent => +OK", "SET w/absent 1 => +OK", `GET w/absent => "1"`)
	other.runScript("DEL w/absent => :1")
	watcher.runScript("MULTI => +OK", "SET w/result lost => +QUEUED", "EXEC => *-1",
		"WATCH w/key w/absent => +OK", "MULTI => +OK", "SET w/result won => +QUEUED", "EXEC => [+OK]")
}

func checkRedisTokens(f *fixture) {
	writer, reader, pooled := f.dialRESP(1), f.dialRESP(2), f.dialRESP(2)
	for _, connection := range []*respConnection{writer, reader, pooled} {
		connection.runScript("ROOTCAST.READMODE SESSION => +OK")
	}
	// The broker has this key cached, and hears of the write only after its reply.
	writer.runScript("GET k/own => $-1")
	writer.runScript("GET k/own => $-1", "SET k/own 1 => +OK", `GET k/own => "1"`)
	reader.runScript("GET k/a => $-1")
	pooled.runScript("GET k/a => $-1")
	writer.runScript("SET k/a 1 => +OK")
	token := strings.Trim(writer.runCommand("ROOTCAST.TOKEN"), `"`)
	store, _, _ := strings.Cut(token, ".")
	reader.runScript("ROOTCAST.OBSERVE " + token + " => +OK")
	pooled.runScript(`GET k/a => "1"`)

	writer.runScript("SET k/a 2 => +OK")
	f.dialRESP(2).runScript(`GET k/a => "2"`)
	for index, mode := range []string{"LATEST", "MAXSTALENESS 0", "ATLEAST"} {
		writer.runScript("MULTI => +OK", fmt.Sprint("SET k/a ", index, " => +QUEUED"), "ROOTCAST.TOKEN => +QUEUED")
		commitToken := strings.Split(writer.runCommand("EXEC"), `"`)[1]
		if mode == "ATLEAST" {
			mode += " " + commitToken
		}
		_, version, _ := strings.Cut(commitToken, ".")
		requireContains(f.T, reader.runCommand("ROOTCAST.READ "+mode+" k/a k/b"), fmt.Sprintf(`["%d" $-1] [:%s :0]]`, index, version))
	}
	writer.runScript("SET k/a 3 => +OK")
	reader.runScript(`ROOTCAST.SYNC => "`+store+"...", `GET k/a => "3"`, `ROOTCAST.READ EVENTUAL k/a => ["`+store+"...",
		"ROOTCAST.OBSERVE 0000000000000001.1 => -WRONGSTORE...", "ROOTCAST.OBSERVE x => -ERR invalid argument...", `GET k/a => "3"`)
}

func checkRedisWaits(f *fixture) {
	first, second := f.dialAsGoRedis(1), f.dialRESP(2)
	// The reply to PING must not wait for the command behind it.
	first.sendCommands("PING", "ROOTCAST.WAITKEY b/ready 120000", "ROOTCAST.BARRIER b/round 0 2 120000", "GET b/address")
	requireContains(f.T, first.readReply(), "+PONG")
	second.runScript("SET b/ready yes => +OK")
	requireContains(f.T, first.readReply(), `"yes"`)
	second.runScript("SET b/address node1 => +OK")
	token := second.runCommand("ROOTCAST.BARRIER b/round 1 2 120000")
	requireContains(f.T, first.readReply()+first.readReply(), token+`"node1"`)
	first.runScript("ROOTCAST.WAITKEY b/never 50 => -TRYAGAIN...", "ROOTCAST.BARRIER b/round 2 2 50 => -ERR invalid argument...")
	// A timeout before the arrival is sent gives TRYAGAIN.
	waitUntil(f.Ctx, f.T, func() error {
		if reply := first.runCommand("ROOTCAST.BARRIER b/alone 0 2 500"); !strings.HasPrefix(reply, "-BARRIERABORTED") {
			return errors.New(reply)
		}
		return nil
	})
}

// checkRedisContention requires each APPEND to report the length after its own commit.
func checkRedisContention(f *fixture) {
	const writerCount, appendCount = 6, 5
	var connections []*respConnection
	for index := range writerCount {
		connections = append(connections, f.dialRESP(1+index%2))
		connections[index].sendCommands(slices.Repeat([]string{fmt.Sprint("APPEND log/events ", index)}, appendCount)...)
	}
	expected := make([]byte, writerCount*appendCount)
	for index, connection := range connections {
		for range appendCount {
			length, err := strconv.Atoi(connection.readReply()[1:])
			requireNoError(f.T, err)
			expected[length-1] = byte('0' + index)
		}
	}
	f.requireValue(f.openSession(1), "log/events", string(expected))
}

// checkRedisLargePipeline writes far more than the socket holds in either direction before it reads.
func checkRedisLargePipeline(f *fixture) {
	small, large := strings.Repeat("s", 300), strings.Repeat("l", 600<<10)
	key := "p/" + strings.Repeat("k", 200)
	connection := f.dialRESP(1)
	connection.runScript("SET "+key+" "+small+" => +OK", "SET p/large "+large+" => +OK")
	gets := slices.Repeat([]string{"GET " + key + ` => "` + small + `"`}, 2500)
	connection.runScript(slices.Concat(gets, []string{`GET p/large => "` + large + `"`}, gets, []string{
		"MGET" + strings.Repeat(" p/large", 60) + " => -ERR too large: size in bytes of the reply's values...", "STRLEN p/large => :614400",
	})...)
}

// pytorch 76913: start-up failed with connection resets past about 1,500 ranks.
func checkRedisConnectionStorm(f *fixture) {
	connections := make([]*respConnection, 1600)
	for index := range connections {
		connections[index] = f.dialRESP(1)
		connections[index].sendCommands("ROOTCAST.WAITKEY storm/start 120000")
	}
	f.dialRESP(2).runScript("SET storm/start go => +OK")
	for _, connection := range connections {
		requireContains(f.T, connection.readReply(), `"go"`)
	}
}

func checkGoRedisFeatures(f *fixture) {
	store := f.openGoRedis(2)
	var expectedKeys, keys []string
	_, err := store.Pipelined(f.Ctx, func(pipeline redis.Pipeliner) error {
		for index := range 600 {
			expectedKeys = append(expectedKeys, fmt.Sprintf("g/%03d", index))
			pipeline.Set(f.Ctx, expectedKeys[index], index, 0)
		}
		return nil
	})
	requireNoError(f.T, err)
	scan := store.Scan(f.Ctx, 0, "g/*", 100).Iterator()
	for key := range scan.Vals(f.Ctx) {
		keys = append(keys, key)
	}
	if scan.Err() != nil || !slices.Equal(keys, expectedKeys) {
		f.T.Fatalf("SCAN gave %d of %d keys, %v", len(keys), len(expectedKeys), scan.Err())
	}
	increment := func(transaction *redis.Tx) error {
		count, err := transaction.Get(f.Ctx, "g/000").Int()
		if err == nil {
			_, err = transaction.TxPipelined(f.Ctx, func(pipeline redis.Pipeliner) error { return pipeline.Set(f.Ctx, "g/000", count+1, 0).Err() })
		}
		return err
	}
	var group errgroup.Group
	for range 4 {
		group.Go(func() (err error) {
			for err = redis.TxFailedErr; errors.Is(err, redis.TxFailedErr); {
				err = store.Watch(f.Ctx, increment, "g/000")
			}
			return err
		})
	}
	requireNoError(f.T, group.Wait())
	f.requireValue(f.openSession(1), "g/000", "4")
}
