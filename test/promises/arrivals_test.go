package promises

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// withdrawalTime is how long a broker must reach the leader without interruption before its withdrawal is due.
	withdrawalTime = 2 * time.Second
	// arrivalLifetime is the documented 10 s of log time, and the time for which faults can delay a broker's last message.
	arrivalLifetime = 13 * time.Second
)

// runAbandonedArrivals requires that a call which has ended does not release the other rank of its barrier.
func (w *worker) runAbandonedArrivals(load context.Context) {
	for poll.Sleep(load, pollInterval) {
		name, brokerIndex := fmt.Sprint("abandoned/", w.lastCommitID.Add(1)), w.random.IntN(len(w.Brokers))
		pid := w.Brokers[brokerIndex].PID()
		ending := w.abandonArrival(name, brokerIndex)
		bound := w.waitForWithdrawal(name, brokerIndex, pid)
		ctx, cancel := context.WithTimeout(w.Ctx, time.Second)
		if token, err := w.session.Barrier(ctx, name, 1, 2); err == nil {
			w.T.Errorf("%s: barrier %q released rank 1 at %s, after the %s and %s of rank 0 on %s",
				time.Now().Format(time.StampMicro), name, token, ending, bound, w.Brokers[brokerIndex].Name)
		} else {
			w.checkCallError("the late rank's Barrier", err, client.ErrBarrierAborted)
		}
		cancel()
		w.countCall(fmt.Sprintf("Abandoned arrivals: %s and %s", ending, bound))
	}
}

// abandonArrival waits as rank 0 of 2, and returns how it ended that call.
func (w *worker) abandonArrival(name string, brokerIndex int) (ending string) {
	broker, session := w.Brokers[brokerIndex], w.clients[2*brokerIndex].NewSession()
	waitTime := time.Duration(w.random.IntN(1500)) * time.Millisecond
	ending = pickElement(w.random, []string{"timeout", "cancellation", "disconnection", "Redis disconnection"})
	ctx, cancel := context.WithCancel(w.Ctx)
	defer cancel()
	var err error
	switch ending {
	case "timeout":
		bounded, cancelBounded := context.WithTimeout(ctx, waitTime)
		defer cancelBounded()
		_, err = session.Barrier(bounded, name, 0, 2)
	case "cancellation":
		time.AfterFunc(waitTime, cancel)
		_, err = session.Barrier(ctx, name, 0, 2)
	case "disconnection":
		var connection *client.Client
		if connection, err = client.Dial(ctx, broker.Endpoint); err == nil {
			time.AfterFunc(waitTime, func() { _ = connection.Close() })
			_, err = connection.NewSession().Barrier(ctx, name, 0, 2)
		}
	default:
		connection := dialRedisBroker(broker)
		time.AfterFunc(waitTime, func() { _ = connection.Close() })
		err = connection.Do(ctx, "ROOTCAST.BARRIER", name, 0, 2, time.Hour.Milliseconds()).Err()
		err = convertRedisError(err, client.ErrUnavailable)
	}
	if err == nil {
		w.T.Errorf("barrier %q released rank 0 before rank 1 arrived", name)
	}
	w.checkCallError("Barrier until its "+ending, err, client.ErrBarrierAborted, client.ErrClosed, context.Canceled)
	return ending
}

// waitForWithdrawal returns once the broker's process pid has had withdrawalTime, or arrivalLifetime has passed in the log.
func (w *worker) waitForWithdrawal(name string, brokerIndex, pid int) (bound string) {
	timerKey, session := "timer/"+name, w.clients[2*brokerIndex].NewSession()
	w.reportError("put "+timerKey, poll.Until(w.Ctx, pollInterval, func() error {
		result, err := session.Commit(w.Ctx, client.Txn{Operations: []client.Operation{client.PutWithTTLOperation(timerKey, nil, arrivalLifetime)}})
		w.accountForVersions(result.Token.Version, err)
		return err
	}))
	for failureTime := time.Now(); time.Since(failureTime) < withdrawalTime && poll.Sleep(w.Ctx, pollInterval); {
		ctx, cancel := context.WithTimeout(w.Ctx, withdrawalTime/4)
		entries, err := session.GetMany(ctx, []string{timerKey}, client.Latest())
		cancel()
		if err == nil && !entries[0].Found {
			return "expiry"
		} else if err != nil || w.Brokers[brokerIndex].PID() != pid {
			failureTime = time.Now()
		}
	}
	return "withdrawal"
}

func (w *worker) runRedisBarrierRounds(load context.Context) {
	w.runBarrierRounds(load, fmt.Sprint("barrier/", w.random.Uint64()), (*worker).passRedisBarrier)
}

// passRedisBarrier resends one command to random brokers until it is released. It discards a quarter of the replies.
func (w *worker) passRedisBarrier(name string, rank, size int) uint64 {
	for callID := rand.Text(); poll.Sleep(w.Ctx, time.Millisecond); {
		connection := w.dialRedis()
		reply, err := connection.Do(w.Ctx, "ROOTCAST.BARRIER", name, rank, size, pickElement(w.random, []int{20, 1000, 4000}), "ID", callID).Text()
		w.reportError("close the Redis client", connection.Close())
		switch {
		case err == nil && w.random.IntN(4) > 0:
			token, err := client.ParseToken(reply)
			w.reportError("observe the barrier's token", errors.Join(err, w.session.Observe(token)))
			w.minVersion, w.isEstablished = max(w.minVersion, token.Version), true
			return token.Version
		case err != nil && !client.IsRetryable(convertRedisError(err, client.ErrUnavailable)) && !strings.HasPrefix(err.Error(), "BARRIERABORTED"):
			w.reportError("ROOTCAST.BARRIER", err)
			return 0
		}
		w.countCall("Redis BARRIER: resent")
	}
	return 0
}
