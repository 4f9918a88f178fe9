package e2e

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

// TestRedisDefaults checks the results of programs that know nothing of tokens.
func TestRedisDefaults(t *testing.T) {
	shared := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 2, AnnounceDelay: "500ms"}))
	for name, test := range map[string]func(*fixture){
		"latest reads": checkRedisLatestReads, "merged writes": checkRedisMergedWrites, "merged errors": checkRedisMergedErrors,
		"cancelled command": checkRedisCancelledCommand, "failed command": checkRedisFailedCommand, "absent watch": checkRedisAbsentWatch,
		"contended append": checkRedisContendedAppend, "contended swap": checkRedisContendedSwap, "forced deletion": checkRedisForcedDeletion,
		"largest read": checkRedisLargestRead, "info and inline": checkRedisInfoAndInline, "merged large values": checkRedisMergedLargeValues,
		"contended conditions": checkRedisContendedConditions,
	} {
		t.Run(name, func(t *testing.T) { test(shared.newSubtestFixture(t)) })
	}
}

func (c *respConnection) readLatestVersion() uint64 {
	c.t.Helper()
	token, err := client.ParseToken(strings.Trim(c.runCommand("ROOTCAST.SYNC"), `"`))
	requireNoError(c.t, err)
	return token.Version
}

func checkRedisLatestReads(f *fixture) {
	writer, reader := f.dialRESP(1), f.dialRESP(2)
	reader.runScript("GET l/a => $-1")
	for _, lines := range [][2]string{
		{"SET l/a 1", `GET l/a => "1"`}, {"SET l/a 2", `MGET l/a l/b => ["2" $-1]`}, {"SET l/a 33", "STRLEN l/a => :2"},
		{"SET l/b 1", "EXISTS l/b => :1"}, {"SET l/c 1", `SCAN 0 MATCH l/c* => ["0" ["l/c"]]`}, {"SET l/a 4", `ROOTCAST.WAITKEY l/a 60000 => "4"`},
	} {
		writer.runScript(lines[0] + " => +OK")
		reader.runScript(lines[1])
	}
	reader.runScript("ROOTCAST.READMODE SESSION => +OK", "ROOTCAST.READMODE EVENTUAL => -ERR option...", "ROOTCAST.READMODE latest => +OK")
	writer.runScript("SET l/a 5 => +OK")
	reader.runScript(`GET l/a => "5"`)
	requireContains(f.T, reader.runCommand("ROOTCAST.READ SESSION l/a l/b"), `["5" "1"]`)
}

func checkRedisMergedWrites(f *fixture) {
	const roundCount, maxCommitCount = 3000, 100
	connection := f.dialRESP(1)
	for _, round := range [][]string{
		{"INCR m/count => :#"}, {"APPEND m/log x => :#"}, {"SETNX m/# v => :1"}, {"DEL m/# m/absent => :1"},
		{"MSET m/a # m/b # => +OK"}, {"INCR m/mixed => :#", `GET m/mixed => "#"`, "EXISTS m/# => :0"},
	} {
		var lines []string
		for number := 1; number <= roundCount; number++ {
			for _, line := range round {
				lines = append(lines, strings.ReplaceAll(line, "#", fmt.Sprint(number)))
			}
		}
		firstVersion := connection.readLatestVersion()
		connection.runScript(lines...)
		if count := connection.readLatestVersion() - firstVersion; count > maxCommitCount {
			f.T.Fatalf("%d rounds of %q took %d commits, expected at most %d", roundCount, round, count, maxCommitCount)
		}
	}
}

// A commit for each pair would outlast the timeout after which go-redis resends the pipeline.
func checkRedisMergedLargeValues(f *fixture) {
	const pairCount, maxCommitCount = 500, 50
	connection := f.dialRESP(1)
	for _, valueBytes := range []int{2049, 20_000} {
		value := generateText(valueBytes)
		lines := []string{"SET v/config " + value + " => +OK"}
		for number := 1; number <= pairCount; number++ {
			lines = append(lines, fmt.Sprintf("INCR v/%d => :%d", valueBytes, number), `GET v/config => "`+value+`"`)
		}
		firstVersion := connection.readLatestVersion()
		connection.runScript(lines...)
		if count := connection.readLatestVersion() - firstVersion; count > maxCommitCount {
			f.T.Fatalf("%d pairs with a value of %d bytes took %d commits, expected at most %d", pairCount, valueBytes, count, maxCommitCount)
		}
	}
}

func checkRedisMergedErrors(f *fixture) {
	round := []string{
		"SET e/text x => +OK", "INCR e/count => :1", "INCR e/text => -ERR invalid argument...", "INCR e/count => :2", `GET e/text => "x"`,
		"INCRBY e/count 9223372036854775807 => -ERR invalid argument...", "APPEND e/text y => :2", "DEL e/count e/count => :1", "GET e/count => $-1",
	}
	f.dialRESP(1).runScript(slices.Repeat(round, 5)...)
}

func checkRedisCancelledCommand(f *fixture) {
	observer := f.dialRESP(1)
	for _, command := range []string{"ROOTCAST.BARRIER x/round 0 2 600000", "ROOTCAST.WAITKEY x/never 600000"} {
		connection := f.dialRESP(1)
		connection.sendCommands("PING", command, "SET x/passed 1")
		connection.readReply()
		requireNoError(f.T, connection.socket.Close())
	}
	observer.waitUntilOnlyConnection(f)
	observer.runScript("GET x/passed => $-1")
}

// go-redis resends a whole pipeline whose first reply is TRYAGAIN.
func checkRedisFailedCommand(f *fixture) {
	pipeline := f.openGoRedis(1).Pipeline()
	pipeline.Do(f.Ctx, "ROOTCAST.WAITKEY", "f/never", 20)
	pipeline.Incr(f.Ctx, "f/count")
	if _, err := pipeline.Exec(f.Ctx); !redis.HasErrorPrefix(err, "TRYAGAIN") {
		f.T.Fatalf("the pipeline gave %v, expected TRYAGAIN", err)
	}
	connection := f.dialAsGoRedis(1)
	connection.runScript("ROOTCAST.BARRIER f/round 0 2 100 => -...", "INCR f/count => -TRYAGAIN...", "GET f/count => $-1")
	connection.runScript("INCR f/count => :1")
}

func checkRedisAbsentWatch(f *fixture) {
	watcher, other := f.dialRESP(1), f.dialRESP(2)
	for queued, reply := range map[string]string{"SET a/result v": "[+OK]", "GET a/none": "[$-1]", "SET a/none v XX": "[$-1]"} {
		for _, deletion := range []string{"DEL a/1/lock => :1", "ROOTCAST.DELPREFIX a/1/ => +OK"} {
			watcher.runScript("WATCH a/1/lock => +OK")
			other.runScript("SET a/1/lock 1 => +OK", deletion)
			watcher.runScript("MULTI => +OK", queued+" => +QUEUED", "EXEC => *-1")
		}
		watcher.runScript("WATCH a/1/lock => +OK")
		other.runScript("SET a/1/other 1 => +OK", "DEL a/1/other a/1/lock => :1")
		watcher.runScript("MULTI => +OK", queued+" => +QUEUED", "EXEC => "+reply)
	}
}

// requireDistinctReplies calls runCommand with each index below callCount, from 8 connections.
// callCount must exceed the 2,048 versions that a client may pin.
func requireDistinctReplies(f *fixture, callCount int, runCommand func(store *redis.Client, index int) *redis.Cmd) {
	store, replies := f.openGoRedis(1).WithTimeout(testTimeout), make([]int64, callCount)
	group, ctx := errgroup.WithContext(f.Ctx)
	group.SetLimit(8)
	for index := 0; index < callCount && ctx.Err() == nil; index++ {
		group.Go(func() (err error) {
			replies[index], err = runCommand(store, index).Int64()
			return err
		})
	}
	requireNoError(f.T, group.Wait())
	slices.Sort(replies)
	if count := len(slices.Compact(replies)); count != callCount {
		f.T.Fatalf("%d calls gave %d distinct replies", callCount, count)
	}
}

func checkRedisContendedAppend(f *fixture) {
	requireDistinctReplies(f, 4000, func(store *redis.Client, _ int) *redis.Cmd { return store.Do(f.Ctx, "APPEND", "n/log", "x") })
	f.dialRESP(2).runScript("STRLEN n/log => :4000")
}

func checkRedisContendedSwap(f *fixture) {
	f.dialRESP(2).runScript("SET n/owner -1 => +OK")
	requireDistinctReplies(f, 2500, func(store *redis.Client, index int) *redis.Cmd {
		return store.Do(f.Ctx, "SET", "n/owner", index, "GET")
	})
}

// Every transaction conflicts with others, so its read and its commit see different states unless the gateway reads again.
func checkRedisContendedConditions(f *fixture) {
	var clients errgroup.Group
	for index := range 8 {
		store := f.openGoRedis(1 + index%2).WithTimeout(testTimeout)
		clients.Go(func() error {
			for round := range 150 {
				value, commands := fmt.Sprint(index, "/", round), store.TxPipeline()
				before := commands.Get(f.Ctx, "y/key")
				isReplaced, isCreated := commands.SetXX(f.Ctx, "y/key", "replaced "+value, 0), commands.SetNX(f.Ctx, "y/key", "created "+value, 0)
				after := commands.Get(f.Ctx, "y/key")
				if round%2 == 0 {
					commands.Del(f.Ctx, "y/key")
				}
				_, _ = commands.Exec(f.Ctx)
				existed, expected := before.Err() == nil, "created "+value
				if existed {
					expected = "replaced " + value
				}
				if isReplaced.Val() != existed || isCreated.Val() == existed || after.Val() != expected {
					return fmt.Errorf("the replies of one transaction disagree: %v; %v; %v; %v", before, isReplaced, isCreated, after)
				}
			}
			return nil
		})
	}
	requireNoError(f.T, clients.Wait())
}

func checkRedisForcedDeletion(f *fixture) {
	f.dialRESP(1).runScript(
		"MSET job/1/a 1 job/2/a 2 => +OK", `ROOTCAST.DELPREFIX job/ => -ERR invalid argument: prefix "job/" has only one component: add FORCE...`,
		"ROOTCAST.DELPREFIX job/ 1/ => -ERR option...", "ROOTCAST.DELPREFIX job// FORCE => -ERR invalid argument...",
		"MULTI => +OK", "ROOTCAST.DELPREFIX job/ => -ERR invalid argument...", "EXEC => -EXECABORT...",
		"ROOTCAST.DELPREFIX job/1/ => +OK", `MGET job/1/a job/2/a => [$-1 "2"]`, "ROOTCAST.DELPREFIX job/ force => +OK", "GET job/2/a => $-1",
	)
}

func checkRedisLargestRead(f *fixture) {
	keys := make([]string, client.MaxReadKeys)
	for index := range keys {
		keys[index] = fmt.Sprintf("%0*d", client.MaxKeyBytes, index)
	}
	f.dialRESP(1).runScript("MSET " + keys[0] + " first " + keys[len(keys)-1] + " last => +OK")
	f.dialRESP(2).runScript("MGET " + strings.Join(keys, " ") + ` => ["first" ` + strings.Repeat("$-1 ", len(keys)-2) + `"last"]`)
}

func checkRedisInfoAndInline(f *fixture) {
	connection := f.dialRESP(1)
	requireContains(f.T, connection.runCommand("INFO"), "redis_version:7.0.0\r\n", "loading:0\r\n")
	connection.runScript("INFO replication => \"# Replication\r\nrole:master\r\n\"", `INFO unknown => ""`)
	connection.runScript("HELLO x => -ERR...", "HELLO 4 => -NOPROTO...")
	modern := f.dialRESP(1)
	modern.runScript("HELLO 3 => [...", "INFO cluster => =34")
	modern = f.dialRESP(1)
	modern.runScript("HELLO 3 => [...", "CLIENT INFO => =...")
	requireContains(f.T, modern.readReply(), "txt:id=")
	_, err := io.WriteString(connection.socket, "PING\r\nSET i/a \"b c\"\nGET i/a\r\n")
	requireNoError(f.T, err)
	requireContains(f.T, connection.readReply()+connection.readReply()+connection.readReply(), `+PONG+OK"b c"`)
}
