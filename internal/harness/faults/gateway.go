package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// gatewaySessionCount sessions have each gatewayReadKind.
	gatewaySessionCount = 3
	// reconnectDelay paces a session whose broker is down or has refused a command.
	reconnectDelay = 20 * time.Millisecond
)

// gatewayReadKind says which GETs a session uses besides ROOTCAST.READ.
type gatewayReadKind int

const (
	noGets gatewayReadKind = iota
	sessionGets
	latestGets // the gateway's default
	gatewayReadKindCount
)

var gatewayErrorCodes = map[string]kv.Code{
	"TRYAGAIN": kv.CodeUnavailable, "OUTCOMEUNKNOWN": kv.CodeOutcomeUnknown, "SNAPSHOTEXPIRED": kv.CodeSnapshotExpired,
}

// gatewaySession is a Redis client that holds no token. Like a stock client it reconnects silently, here
// also to other brokers, and the checker still holds it to the promises of one session.
type gatewaySession struct {
	random    *rand.Rand
	endpoints []string
	readKind  gatewayReadKind
	store     *redis.Client // nil while disconnected; has one connection
}

// runGatewaySession runs the workload's commits and point reads through Redis gateways until the load stops.
func (l *Load) runGatewaySession(id checker.SessionID, readKind gatewayReadKind) {
	session := &gatewaySession{random: rand.New(rand.NewPCG(l.config.Seed, uint64(id))), endpoints: l.config.Endpoints, readKind: readKind}
	defer session.disconnect()
	var lastKeys []string
	for {
		request, isSupported := adaptRequest(l.workload.Next(id))
		if !isSupported {
			continue
		}
		// A plain GET of a key that the session has just used is likely to find it in the broker's entry cache, and outdated.
		if readKind != noGets && len(lastKeys) > 0 && session.random.IntN(2) == 0 {
			request = checker.Request{Kind: checker.KindPlainRead, Keys: lastKeys[session.random.IntN(len(lastKeys)):]}
			if readKind == latestGets {
				request.Freshness.Mode = checker.ModeLatest
			}
		}
		lastKeys = slices.Clone(request.Keys)
		for _, operation := range request.Txn.Operations {
			lastKeys = append(lastKeys, operation.Key)
		}
		operation := l.beginCall(id, request, drawElement(session.random, callTimeouts))
		if operation == nil {
			return
		}
		ctx, cancel := context.WithDeadline(context.Background(), l.startTime.Add(operation.Deadline))
		l.recorder.Finish(operation, session.executeRequest(ctx, request))
		cancel()
		l.workload.Learn(operation)
		if session.random.IntN(moveInterval) == 0 {
			session.disconnect()
		}
		time.Sleep(drawDuration(session.random, maxThinkTime))
	}
}

// adaptRequest removes what the Redis protocol cannot express: conditions, raw prefixes and operations on ranges.
func adaptRequest(request checker.Request) (adapted checker.Request, isSupported bool) {
	request.Txn = kv.Txn{Operations: slices.DeleteFunc(slices.Clone(request.Txn.Operations), func(operation kv.Operation) bool {
		return operation.Kind == kv.OperationDeleteRawPrefix || operation.Kind > kv.OperationPutIfPresent
	})}
	return request, request.Kind == checker.KindRead || request.Kind == checker.KindCommit
}

func (s *gatewaySession) disconnect() {
	if s.store != nil {
		_ = s.store.Close()
		s.store = nil
	}
}

// connect completes the handshake, so that a later I/O error means that the command may have been sent.
func (s *gatewaySession) connect(ctx context.Context) error {
	if s.store != nil {
		return nil
	}
	socket, err := new(net.Dialer).DialContext(ctx, "unix", resp.DeriveSocketPath(drawElement(s.random, s.endpoints)))
	if err != nil {
		return err
	}
	s.store = redis.NewClient(&redis.Options{
		Dialer: func(context.Context, string, string) (net.Conn, error) { return socket, nil },
		// A command that the client resends would be a new command.
		MaxRetries: -1, PoolSize: 1, Protocol: 2, ContextTimeoutEnabled: true, ReadTimeout: -1,
	})
	if s.readKind == sessionGets {
		return s.store.Do(ctx, "ROOTCAST.READMODE", "SESSION").Err()
	}
	return s.store.Ping(ctx).Err()
}

// executeRequest repeats request while it is certain that it had no effect.
func (s *gatewaySession) executeRequest(ctx context.Context, request checker.Request) checker.Response {
	for {
		var response checker.Response
		code, err := kv.CodeUnavailable, s.connect(ctx)
		switch {
		case err != nil:
		case request.Kind == checker.KindCommit:
			code = kv.CodeOutcomeUnknown
			response, err = s.commit(ctx, request.Txn)
		case request.Kind == checker.KindPlainRead:
			response, err = s.pipelineGets(ctx, request.Keys)
		default:
			response, err = s.readKeys(ctx, request)
		}
		if err == nil {
			return response
		}
		if refusal, ok := errors.AsType[redis.Error](err); ok {
			prefix, _, _ := strings.Cut(refusal.Error(), " ")
			code = cmp.Or(gatewayErrorCodes[prefix], kv.CodeInvalidArgument)
		}
		s.disconnect()
		if poll.Sleep(ctx, reconnectDelay); code != kv.CodeUnavailable || ctx.Err() != nil {
			return checker.NewErrorResponse(kv.Errorf(code, "Redis gateway: %v", err))
		}
	}
}

func (s *gatewaySession) commit(ctx context.Context, txn kv.Txn) (response checker.Response, err error) {
	pipeline := s.store.TxPipeline()
	var sums []*redis.IntCmd
	var conditionalPuts []*redis.BoolCmd
	for _, operation := range txn.Operations {
		switch operation.Kind {
		case kv.OperationPut:
			pipeline.Set(ctx, operation.Key, operation.Value, 0)
		case kv.OperationPutIfAbsent:
			conditionalPuts = append(conditionalPuts, pipeline.SetNX(ctx, operation.Key, operation.Value, 0))
		case kv.OperationPutIfPresent:
			conditionalPuts = append(conditionalPuts, pipeline.SetXX(ctx, operation.Key, operation.Value, 0))
		case kv.OperationAdd:
			sums = append(sums, pipeline.IncrBy(ctx, operation.Key, operation.Delta))
		case kv.OperationAppend:
			pipeline.Append(ctx, operation.Key, string(operation.Value))
		case kv.OperationDelete:
			pipeline.Del(ctx, operation.Key)
		default:
			pipeline.Do(ctx, "ROOTCAST.DELPREFIX", operation.Key, "FORCE")
		}
	}
	token := pipeline.Do(ctx, "ROOTCAST.TOKEN")
	if _, err := pipeline.Exec(ctx); err != nil {
		return response, err
	}
	for _, sum := range sums {
		response.Sums = append(response.Sums, sum.Val())
	}
	for _, put := range conditionalPuts {
		response.Applied = append(response.Applied, put.Val())
	}
	response.Token, err = client.ParseToken(fmt.Sprint(token.Val()))
	return response, err
}

func (s *gatewaySession) pipelineGets(ctx context.Context, keys []string) (response checker.Response, err error) {
	pipeline := s.store.Pipeline()
	replies := make([]*redis.StringCmd, len(keys))
	for index, key := range keys {
		replies[index] = pipeline.Get(ctx, key)
	}
	// Exec returns only the first error, which may be that of an absent key.
	if _, err := pipeline.Exec(ctx); err != nil && !errors.Is(err, redis.Nil) {
		return response, err
	}
	for index, reply := range replies {
		value, err := reply.Bytes()
		if err != nil && !errors.Is(err, redis.Nil) {
			return response, err
		}
		response.Entries = append(response.Entries, kv.Entry{Key: keys[index], Value: value, Found: err == nil})
	}
	return response, nil
}

func (s *gatewaySession) readKeys(ctx context.Context, request checker.Request) (checker.Response, error) {
	freshness := request.Freshness
	arguments := append([]any{"ROOTCAST.READ"}, map[checker.Mode][]any{
		checker.ModeSession: {"SESSION"}, checker.ModeLatest: {"LATEST"}, checker.ModeEventual: {"EVENTUAL"},
		checker.ModeAtLeast: {"ATLEAST", freshness.Token.String()}, checker.ModeExact: {"AT", freshness.Token.String()},
		checker.ModeMaxStaleness: {"MAXSTALENESS", freshness.Staleness.Milliseconds()},
	}[freshness.Mode]...)
	for _, key := range request.Keys {
		arguments = append(arguments, key)
	}
	reply, err := s.store.Do(ctx, arguments...).Slice()
	if err != nil {
		return checker.Response{}, err
	}
	// A reply of another shape panics, which fails the run.
	token, err := client.ParseToken(reply[0].(string))
	entries := make([]client.Entry, len(request.Keys))
	for index, key := range request.Keys {
		value, isFound := reply[1].([]any)[index].(string)
		version := uint64(reply[2].([]any)[index].(int64))
		entries[index] = client.Entry{Key: key, Value: []byte(value), Found: isFound, ModifiedVersion: version, Snapshot: token}
	}
	return checker.NewReadResponse(entries), err
}
