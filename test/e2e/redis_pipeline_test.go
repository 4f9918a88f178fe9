package e2e

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
)

// thresholdValueSizes are on both sides of each size at which the gateway changes how it holds a value:
// shared reply segments, inline values, packed arguments, the input buffer and streamed commits.
var thresholdValueSizes = []int{511, 512, 2047, 2048, 2049, 16 << 10, 16<<10 + 1, 65_000, 64<<10 + 1, 255 << 10, 257 << 10}

// checkMixedPipeline reads each key in the pipeline that writes it, and reads no reply before it has sent every command.
// With mayFail, it checks a key's replies up to the first error. It returns the number of keys without an error,
// and whether the connection may have ended.
func (c *respConnection) checkMixedPipeline(prefix string, valueBytes int, mayFail bool) (checkedCount int, hasAnyFailure bool) {
	c.t.Helper()
	var commands, expectedReplies []string
	keyCount := max(3, 100_000/valueBytes)
	for index := range keyCount {
		key := fmt.Sprintf("%s/%d/%d", prefix, valueBytes, index)
		first, second := strings.Repeat(key+"a", valueBytes/len(key)+1)[:valueBytes], strings.Repeat(key+"b", valueBytes/len(key)+1)[:valueBytes]
		commands = append(commands, "SET "+key+" "+first, "GET "+key, "SET "+key+" "+second+" GET", "MGET "+key+" "+key)
		expectedReplies = append(expectedReplies, "+OK", `"`+first+`"`, `"`+first+`"`, `["`+second+`" "`+second+`"]`)
	}
	c.sendCommands(commands...)
	commandsPerKey := len(commands) / keyCount
	for start := 0; start < len(commands); start += commandsPerKey {
		hasFailed := false
		for index := start; index < start+commandsPerKey; index++ {
			if hasAnyFailure && c.hasEndLine() {
				return checkedCount, true
			}
			reply := c.readReply()
			hasFailed = hasFailed || mayFail && (strings.HasPrefix(reply, "-TRYAGAIN") || strings.HasPrefix(reply, "-OUTCOMEUNKNOWN"))
			hasAnyFailure = hasAnyFailure || hasFailed
			if !hasFailed && reply != expectedReplies[index] {
				c.t.Fatalf("%.60q gave %.200q, expected %.200q", commands[index], reply, expectedReplies[index])
			}
		}
		if !hasFailed {
			checkedCount++
		}
	}
	return checkedCount, hasAnyFailure
}

// hasEndLine waits for the next reply, and leaves it unread.
func (c *respConnection) hasEndLine() bool {
	c.t.Helper()
	start, err := c.reader.Peek(len("+OK\r"))
	requireNoError(c.t, err)
	return start[0] == '?' || string(start) == "*1\r "
}

func TestRedisPipelineReadsItsOwnWrites(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	connection := f.dialRESP(1)
	for _, valueBytes := range thresholdValueSizes {
		connection.checkMixedPipeline("mixed", valueBytes, false)
	}
}

func TestRedisPipelineChecksQuotaForEachCommand(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1, Quota: "10KiB"}))
	connection, value := f.dialRESP(1), generateText(6000)
	connection.runScript("SET a "+value+value+" => -OOM...", "DEL a => :0")
	connection.runScript("INCR count => :1", "SET job/1/a "+value+" => +OK", "SET b "+value+" => -OOM...", "SET b small => +OK")
	// One command, like a transaction, counts by its net effect.
	connection.runScript("MSET job/1/b "+value+" job/1/a small => +OK", "ROOTCAST.DELPREFIX job/1/ => +OK", "SET b "+value+" => +OK")
	connection.runScript("MULTI => +OK", "SET a "+value+" => +QUEUED", "DEL b => +QUEUED", "EXEC => [+OK :1]")
}

func TestRedisMixedPipelinesUnderFaults(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(describeSmallTree()))
	const connectionCount = 4
	var checkedCount atomic.Int64
	// Each fault starts while the connections, which share the gateway's buffers, have pipelines in flight.
	for round, selectNode := range []func() *devcluster.Node{f.FindLeader, func() *devcluster.Node { return f.getBroker(1) }} {
		node, started, finished := selectNode(), make(chan struct{}, connectionCount), make(chan struct{})
		for index := range connectionCount {
			go func() {
				defer func() { finished <- struct{}{} }()
				t.Run(fmt.Sprint(node.Name, "/", index), func(t *testing.T) {
					started <- struct{}{}
					f, isNamed := f.newSubtestFixture(t), index == 0
					dial := f.dialRESP
					if isNamed {
						dial = f.dialAsGoRedis
					}
					connection := dial(2)
					for position := range thresholdValueSizes {
						valueBytes := thresholdValueSizes[(position+3*index)%len(thresholdValueSizes)]
						count, hasFailed := connection.checkMixedPipeline(fmt.Sprint(round, "/", index), valueBytes, true)
						checkedCount.Add(int64(count))
						if hasFailed && !isNamed {
							connection = dial(2)
						}
					}
				})
			}()
		}
		for range connectionCount {
			<-started
		}
		f.KillNodes(node)
		f.StartNodes(node)
		for range connectionCount {
			<-finished
		}
		if checkedCount.Swap(0) == 0 {
			t.Errorf("no key was checked after the restart of %s", node.Name)
		}
	}
}
