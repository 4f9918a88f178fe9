package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

// generateText returns size bytes without a space. Its period is odd, so a misplaced block changes it.
func generateText(size int) string {
	period := rand.Text() + "."
	return strings.Repeat(period, size/len(period)+1)[:size]
}

func TestRedisLargestCommandsPassStalledClients(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	first, second := generateText(client.MaxValueBytes), generateText(client.MaxValueBytes-100)
	connection := f.dialRESP(1)
	connection.runScript("MSET a "+first+" b "+second+" => +OK", "STRLEN b => :16777116")

	// Each of these holds the memory for one large command until another connection needs it.
	stalledReader, stalledWriter := f.dialRESP(1), f.dialRESP(1)
	stalledReader.sendCommands("GET a")
	_, err := stalledReader.reader.Peek(1)
	requireNoError(t, err)
	connection.runScript("SET small 1 => +OK", `GET small => "1"`)
	_, err = fmt.Fprintf(stalledWriter.socket, "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$%d\r\n%s", len(first), first[:1<<20])
	requireNoError(t, err)

	connection.runScript(`MGET a b => ["` + first + `" "` + second + `"]`)
	_, err = io.WriteString(stalledWriter.socket, first[1<<20:]+"\r\n")
	requireNoError(t, err)
	requireContains(t, stalledWriter.readReply(), "-TRYAGAIN")
	// The whole pipeline is written before a reply is read.
	connection.runScript(`GET b => "`+second+`"`, "MULTI => +OK", "SET a "+second+" => +QUEUED", "SET b "+second+" => +QUEUED",
		"APPEND b tail => +QUEUED", "EXEC => [+OK +OK :16777120]", `GET b => "`+second+`tail"`)
}

// Like redis-py, each client sends its whole pipeline before it reads. The replies of one exceed the gateway's pool.
func TestRedisConcurrentLargePipelinesAreAnswered(t *testing.T) {
	const clientCount, getCount = 3, 20_000
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	key, value := generateText(60), generateText(1000)
	f.dialRESP(1).runScript("SET " + key + " " + value + " => +OK")
	expected := strings.Repeat("$1000\r\n"+value+"\r\n", getCount) + "+OK\r\n"
	var clients errgroup.Group
	for range clientCount {
		connection := f.dialRESP(1)
		clients.Go(func() error {
			replies := make([]byte, len(expected))
			_, err := io.WriteString(connection.socket, strings.Repeat("GET "+key+"\r\n", getCount)+"SET done 1\r\n")
			if err == nil {
				_, err = io.ReadFull(connection.socket, replies)
			}
			if err == nil && string(replies) != expected {
				err = fmt.Errorf("the replies are not %d values and OK", getCount)
			}
			return err
		})
	}
	requireNoError(t, clients.Wait())
}

func TestRedisPipelinesSurviveAnySplit(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	var lines []string
	for index, size := range []int{1, 600, 3000, 17_000, 65_500, 70_000, 300_000, 1_100_000, 5, 66_000, 7} {
		value := generateText(size)
		lines = append(lines, fmt.Sprintf("SET k%d %s => +OK", index, value), `ECHO `+value+` => "`+value+`"`, "MULTI => +OK",
			"SET queued "+value+" => +QUEUED", "GET queued => +QUEUED", `EXEC => [+OK "`+value+`"]`, fmt.Sprintf(`GET k%d => "%s"`, index, value))
	}
	// Incomplete commands hold every standard workspace in the second round.
	for range 2 {
		f.dialRESP(1).runScript(lines...)
		for range 70 {
			holder := f.dialRESP(1)
			_, err := fmt.Fprintf(holder.socket, "*1\r\n$4\r\nPING\r\n*2\r\n$4\r\nECHO\r\n$2000\r\n%s", generateText(1000))
			requireNoError(t, err)
			holder.readReply()
		}
	}
}

func TestRedisRepliesFollowTheEndOfInput(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	connection := f.dialRESP(1)
	connection.sendCommands("SET k v", "ROOTCAST.WAITKEY k 60000")
	requireNoError(t, connection.socket.(*net.UnixConn).CloseWrite())
	if replies := connection.readReply() + connection.readReply(); replies != `+OK"v"` {
		t.Errorf("the replies are %q, expected those to both commands", replies)
	}
	connection.requireClosed()
}

func TestRedisLargestTransactionCommits(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	first, second := generateText(client.MaxValueBytes-100), generateText(client.MaxValueBytes-100)
	f.dialRESP(1).runScript("MSET a "+first+" b "+second+" => +OK",
		"MULTI => +OK", "MGET a b => +QUEUED", "MSET a "+second+" b "+first+" => +QUEUED", `EXEC => [["`+first+`" "`+second+`"] +OK]`)
	f.dialRESP(1).runScript(`GET a => "` + second + `"`)
}

func TestRedisUnreadRepliesAreChargedTheirSize(t *testing.T) {
	const getCount = 1500
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	value, lateReader, other := generateText(3000), f.dialRESP(1), f.dialRESP(1)
	other.runScript("SET value " + value + " => +OK")
	_, err := io.WriteString(lateReader.socket, strings.Repeat("GET value\r\n", getCount)+"SET queued 1\r\n")
	requireNoError(t, err)
	wideRead := []string{"MGET queued"}
	for rank := range 1024 {
		wideRead = append(wideRead, fmt.Sprint("address/", rank))
	}
	other.runScript(`ROOTCAST.WAITKEY queued 120000 => "1"`, strings.Join(wideRead, " ")+` => ["1" $-1...`)
	for range getCount {
		requireContains(t, lateReader.readReply(), value)
	}
}

func TestRedisBarrierOfNearlyAllConnections(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 1}))
	connections := make([]*respConnection, 4000)
	for rank := range connections {
		connections[rank] = f.dialRESP(1)
		connections[rank].sendCommands(fmt.Sprintf("ROOTCAST.BARRIER job/1/ready %d %d 150000 ID %032d", rank, len(connections), rank))
	}
	for _, connection := range connections {
		requireContains(t, connection.readReply()[:1], `"`)
	}
}

func TestRedisKeyWaitSurvivesSlowFetch(t *testing.T) {
	f := startFixture(t, addLongRESPTimeout(devcluster.Options{MemberCount: 1, BrokerCount: 2}))
	value, waiters := generateText(12<<20), []*respConnection{f.dialRESP(1), f.dialRESP(1)}
	f.dialRESP(2).runScript("SET model " + value + " => +OK")
	for _, waiter := range waiters {
		// The broker caches the key's size, so only the fetch of its value needs the member.
		waiter.runScript("ROOTCAST.READMODE SESSION => +OK", fmt.Sprint("STRLEN model => :", len(value)))
	}
	requireNoError(t, f.Members[0].Pause())
	for _, waiter := range waiters {
		waiter.sendCommands("ROOTCAST.WAITKEY model 120000")
	}
	time.Sleep(3 * time.Second) // a stalled client is evicted after 2 s
	requireNoError(t, f.Members[0].Resume())
	var readers errgroup.Group
	for _, waiter := range waiters {
		readers.Go(func() error {
			expected := fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
			reply := make([]byte, len(expected))
			if _, err := io.ReadFull(waiter.reader, reply); err != nil || string(reply) != expected {
				return errors.Join(fmt.Errorf("the reply starts with %.100q, expected the value", reply), err)
			}
			return nil
		})
	}
	requireNoError(t, readers.Wait())
}
