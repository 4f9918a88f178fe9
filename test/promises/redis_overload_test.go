package promises

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
)

// startRedisClients repeats each of calls on clientCount connections.
func (o *overload) startRedisClients(clientCount int, calls ...func(*redis.Client) error) {
	disableRedisLog()
	for range clientCount {
		connection := redis.NewClient(&redis.Options{
			Network: "unix", Addr: o.broker.RESPSocket, PoolSize: 1, MaxRetries: -1, ReadTimeout: 2 * overloadDuration,
		})
		context.AfterFunc(o.ctx, func() { _ = connection.Close() })
		o.callers.Go(func() {
			for index := 0; o.ctx.Err() == nil; index++ {
				if calls[index%len(calls)](connection) == nil {
					o.successCount.Add(1)
				} else if poll.Sleep(o.ctx, pollInterval) {
					o.refusalCount.Add(1)
				}
			}
		})
	}
}

func (o *overload) newRedisCall(arguments ...any) func(*redis.Client) error {
	return func(connection *redis.Client) error { return connection.Do(o.ctx, arguments...).Err() }
}

// startRedisStreams writes stream on count connections, again and again if isRepeated is set. It discards the replies if isRead is set.
func (o *overload) startRedisStreams(count int, stream []byte, isRepeated, isRead bool) {
	o.startSocketConnections(o.broker.RESPSocket, count, func(conn net.Conn) {
		if isRead {
			o.callers.Go(func() { _, _ = io.Copy(io.Discard, conn) })
		}
		_, err := conn.Write(stream)
		for isRepeated && err == nil {
			_, err = conn.Write(stream)
		}
		if err == nil {
			<-o.ctx.Done()
		}
	})
}

func encodeRedisCommand(arguments ...string) string {
	command := fmt.Sprintf("*%d\r\n", len(arguments))
	for _, argument := range arguments {
		command += fmt.Sprintf("$%d\r\n%s\r\n", len(argument), argument)
	}
	return command
}

func (o *overload) buildRedisGets(count int) (stream []byte) {
	for _, key := range o.keys[:count] {
		stream = append(stream, encodeRedisCommand("GET", string(key))...)
	}
	return stream
}

func buildRedisPairs(count, keyBytes, valueBytes int) []any {
	arguments, value := []any{"MSET"}, make([]byte, valueBytes)
	for index := range count {
		arguments = append(arguments, fmt.Sprintf("large/%0*d", keyBytes-len("large/"), index), value)
	}
	return arguments
}

func (o *overload) newRedisTransaction(pairs []any) func(*redis.Client) error {
	return func(connection *redis.Client) error {
		commands := connection.TxPipeline()
		for index := 1; index < len(pairs); index += 2 {
			commands.Do(o.ctx, "SET", pairs[index], pairs[index+1])
		}
		return dropResult(commands.Exec(o.ctx))
	}
}

func listRedisOverloads() map[string]func(*overload) {
	const largeValueBytes = client.MaxValueBytes - 100
	return map[string]func(*overload){
		"values": func(o *overload) {
			value := make([]byte, client.MaxValueBytes)
			o.startRedisClients(8, o.newRedisCall("SET", "large", value), o.newRedisCall("GET", "large"))
		},
		"appends": func(o *overload) {
			value := make([]byte, client.MaxValueBytes/16)
			o.startRedisClients(8, o.newRedisCall("APPEND", "log", value), o.newRedisCall("SET", "log", value, "GET"))
		},
		"largest commits": func(o *overload) {
			pairs := buildRedisPairs(2, 7, largeValueBytes)
			o.startRedisClients(4, o.newRedisCall(pairs...), o.newRedisCall("MGET", pairs[1], pairs[3]), o.newRedisTransaction(pairs))
		},
		"longest commits": func(o *overload) {
			pairs := buildRedisPairs(client.MaxCommitOperations, 30, 300)
			o.startRedisClients(2, o.newRedisCall(pairs...), o.newRedisTransaction(pairs))
		},
		"wide reads": func(o *overload) {
			arguments := []any{"MGET"}
			for _, key := range o.keys {
				arguments = append(arguments, key)
			}
			o.startRedisClients(16, o.newRedisCall(arguments...))
			o.startRedisClients(64, o.newRedisCall("SCAN", 0, "COUNT", 10_000))
		},
		"pipelines": func(o *overload) { o.startRedisStreams(200, o.buildRedisGets(2000), true, true) },
		"stalled clients": func(o *overload) {
			o.startRedisStreams(300, o.buildRedisGets(2000), true, false)
			o.startRedisStreams(50, []byte(encodeRedisCommand("SET", "partial", strings.Repeat("x", client.MaxValueBytes))[:1<<20]), false, false)
			o.startRedisClients(4, o.newRedisCall("SET", "small", "value"), o.newRedisCall("GET", o.keys[0]))
		},
		"connections": func(o *overload) {
			o.startRedisStreams(1500, append(o.buildRedisGets(16), "*2\r\n$3\r\nGET"...), false, true)
			o.startRedisStreams(1000, []byte(encodeRedisCommand("ROOTCAST.WAITKEY", "absent", fmt.Sprint(time.Minute.Milliseconds()))), false, true)
			o.startRedisStreams(1500, o.buildRedisGets(16), false, true)
		},
	}
}
