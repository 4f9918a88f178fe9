package promises

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/platform/poll"
)

// The library would log each failed dial to a killed broker.
var disableRedisLog = sync.OnceFunc(logging.Disable)

// runRedisSession is one Redis client, which reconnects to random brokers and passes no token.
func (w *worker) runRedisSession(load context.Context) {
	for load.Err() == nil {
		connection := w.dialRedis()
		for index := 0; index < 10 && poll.Sleep(load, 10*time.Millisecond); index++ {
			if w.random.IntN(3) == 0 {
				w.sendRedisCommit(connection, write{putKind, w.pickKey(), 3000})
			} else {
				w.sendRedisRead(connection, index == 0, w.pickKey(), w.pickKey())
			}
		}
		w.reportError("close the Redis client", connection.Close())
	}
}

// dialRedis returns a client of a random broker that resends no command.
func (w *worker) dialRedis() *redis.Client { return dialRedisBroker(pickElement(w.random, w.Brokers)) }

func dialRedisBroker(broker *devcluster.Node) *redis.Client {
	disableRedisLog()
	return redis.NewClient(&redis.Options{
		Network: "unix", Addr: broker.RESPSocket, PoolSize: 1, MaxRetries: -1, ReadTimeout: 10 * time.Second,
	})
}

// convertRedisError returns the client's error for a reply, and lossErr if there was no reply.
func convertRedisError(err, lossErr error) error {
	_, isReply := errors.AsType[redis.Error](err)
	switch {
	case err == nil:
		return nil
	case !isReply:
		return errors.Join(lossErr, err)
	case strings.HasPrefix(err.Error(), "TRYAGAIN"):
		return errors.Join(client.ErrUnavailable, err)
	case strings.HasPrefix(err.Error(), "BARRIERABORTED"):
		return errors.Join(client.ErrBarrierAborted, err)
	case strings.HasPrefix(err.Error(), "OUTCOMEUNKNOWN"):
		return errors.Join(client.ErrOutcomeUnknown, err)
	}
	return err
}

// finishRedisCall sets the version of a successful call from the token in its reply.
func (w *worker) finishRedisCall(finished *call, reply any) {
	if finished.err == nil {
		var token client.Token
		token, finished.err = client.ParseToken(fmt.Sprint(reply))
		finished.version, w.minVersion = token.Version, max(w.minVersion, token.Version)
	}
}

func (w *worker) sendRedisCommit(connection *redis.Client, put write) {
	record := &commitRecord{
		call: call{label: "Redis EXEC", start: time.Now(), minVersion: w.minVersion}, id: w.lastCommitID.Add(1),
		writes: []write{put, {appendKind, eventsKey, 24}},
	}
	commands := connection.TxPipeline()
	commands.Set(w.Ctx, put.key, generateValue(record.id, put.size), 0)
	commands.Append(w.Ctx, eventsKey, string(generateValue(record.id, 24)))
	commands.Append(w.Ctx, fmt.Sprint(markerPrefix, record.id), ".")
	token := commands.Do(w.Ctx, "ROOTCAST.TOKEN")
	record.err = convertRedisError(dropResult(commands.Exec(w.Ctx)), client.ErrOutcomeUnknown)
	w.finishRedisCall(&record.call, token.Val())
	w.addCommit(record)
}

func (w *worker) sendRedisRead(connection *redis.Client, isFirstCommand bool, keys ...string) {
	record := &readRecord{call: call{label: "Redis READ", start: time.Now(), minVersion: w.minVersion}, keys: map[string]keyState{}}
	if isFirstCommand {
		record.coveredTime = record.start
	}
	reply, err := connection.Do(w.Ctx, "ROOTCAST.READ", "SESSION", keys[0], keys[1]).Slice()
	if record.err = convertRedisError(err, client.ErrUnavailable); err == nil {
		w.finishRedisCall(&record.call, reply[0])
		values, _ := reply[1].([]any)
		versions, _ := reply[2].([]any)
		for index, key := range keys {
			value, _ := values[index].(string) // nil for an absent key
			version, _ := versions[index].(int64)
			record.keys[key] = describeValue(uint64(version), []byte(value))
		}
	}
	w.addRead(record)
}

// runCachedGets repeats a GET in session mode, which the gateway can answer from its broker's cache.
func (w *worker) runCachedGets(load context.Context) {
	for poll.Sleep(load, 10*time.Millisecond) {
		brokerIndex, other := w.random.IntN(len(w.Brokers)), w.newWorker(w.random.Uint64())
		other.session = w.clients[2*brokerIndex].NewSession()
		connection, key := dialRedisBroker(w.Brokers[brokerIndex]), w.pickKey()
		err := convertRedisError(connection.Do(w.Ctx, "ROOTCAST.READMODE", "SESSION").Err(), client.ErrUnavailable)
		w.checkCallError("ROOTCAST.READMODE", err)
		for index := 0; err == nil && index < 12 && poll.Sleep(load, 10*time.Millisecond); index++ {
			switch index % 4 {
			case 3:
				other.cacheNewValue(key)
			case 1:
				w.sendRedisCommit(connection, write{putKind, key, 24})
			}
			w.sendRedisGet(connection, key)
		}
		w.reportError("close the Redis client", connection.Close())
	}
}

// cacheNewValue leaves a value of key in the broker's cache that is newer than the token of its Redis session.
func (w *worker) cacheNewValue(key string) {
	w.sendCommit(&commitRecord{id: w.lastCommitID.Add(1), writes: []write{{putKind, key, 24}}})
	_, ctx, cancel := w.startCall("Get")
	defer cancel()
	w.checkCallError("Get", dropResult(w.session.Get(ctx, key)), client.ErrNotFound)
}

// sendRedisGet sends GET and then ROOTCAST.TOKEN on one connection. A pipeline of both does not exercise the cache.
func (w *worker) sendRedisGet(connection *redis.Client, key string) {
	record := &readRecord{call: call{label: "Redis GET", start: time.Now(), minVersion: w.minVersion}, isVersionUpperBound: true}
	single := connection.Conn()
	defer single.Close()
	value, token := single.Get(w.Ctx, key), redis.NewCmd(w.Ctx, "ROOTCAST.TOKEN")
	err := value.Err()
	if err == nil || errors.Is(err, redis.Nil) {
		err = single.Process(w.Ctx, token)
	}
	record.err, record.keys = convertRedisError(err, client.ErrUnavailable), map[string]keyState{key: describeValue(0, []byte(value.Val()))}
	w.finishRedisCall(&record.call, token.Val())
	w.addRead(record)
}
