package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/client"
)

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func waitForKeyCount(ctx context.Context, session *client.Session, prefix string, expected int) {
	for len(requireResult(session.ListKeyPage(ctx, prefix, "", 100, client.Latest())).Keys) != expected {
		time.Sleep(time.Millisecond)
	}
}

func TestLock(t *testing.T) {
	ctx, first, second := openTestSessions(t)
	grantLease := func(session *client.Session) *client.Lease {
		return requireResult(session.GrantLease(ctx, time.Minute))
	}

	t.Run("holders exclude each other and read each other's writes", func(t *testing.T) {
		requireResult(first.Put(ctx, "counter", []byte("0")))
		var contenders sync.WaitGroup
		var mutex sync.Mutex
		var tokens []uint64
		for _, session := range []*client.Session{first, second, first, second} {
			contenders.Go(func() {
				lease := grantLease(session)
				for range 10 {
					lock := requireResult(session.Lock(ctx, "locks/counter", lease))
					count := requireResult(strconv.Atoi(string(requireResult(session.Get(ctx, "counter")).Value)))
					requireResult(session.Put(ctx, "counter", fmt.Append(nil, count+1)))
					mutex.Lock()
					tokens = append(tokens, lock.FencingToken())
					mutex.Unlock()
					requireResult(lock.Unlock(ctx))
				}
			})
		}
		contenders.Wait()
		if count := string(requireResult(first.Get(ctx, "counter", client.Latest())).Value); count != "40" || !slices.IsSorted(tokens) {
			t.Errorf("counter is %s with tokens %d, expected 40 and growing tokens", count, tokens)
		}
	})

	t.Run("a contender that leaves does not release its successor", func(t *testing.T) {
		holderLease, leavingLease := grantLease(first), grantLease(second)
		holder := requireResult(first.Lock(ctx, "locks/order", holderLease))
		leaving, leave := context.WithCancel(ctx)
		results := []chan error{make(chan error, 1), make(chan error, 1), make(chan error, 1)}
		leases := []*client.Lease{grantLease(second), leavingLease, grantLease(second)}
		for index, waiting := range []context.Context{leaving, ctx, ctx} {
			go func() {
				_, err := second.Lock(waiting, "locks/order", leases[index])
				results[index] <- err
			}()
			waitForKeyCount(ctx, first, "locks/order/", index+2)
		}
		leave()
		if err := <-results[0]; !client.IsRetryable(err) || !errors.Is(err, context.Canceled) {
			t.Errorf("error of the canceled call is %v, expected a retryable one", err)
		}
		requireResult(leavingLease.Revoke(ctx))
		if err := <-results[1]; !errors.Is(err, client.ErrClosed) {
			t.Errorf("error of the call with a revoked lease is %v, expected ErrClosed", err)
		}
		waitForKeyCount(ctx, first, "locks/order/", 2)
		select {
		case err := <-results[2]:
			t.Fatalf("the last contender returned %v while the lock was held", err)
		case <-time.After(300 * time.Millisecond):
		}
		requireResult(holderLease.Revoke(ctx))
		if err := <-results[2]; err != nil {
			t.Fatal(err)
		}
		guarded := client.Txn{Conditions: []client.Condition{holder.IfHeld()}, Operations: []client.Operation{client.PutOperation("guarded", nil)}}
		if _, err := first.Commit(ctx, guarded); !errors.Is(err, client.ErrConditionFailed) {
			t.Errorf("error of the earlier holder's write is %v, expected ErrConditionFailed", err)
		}
	})

}

func TestLockIgnoresForeignAndAbandonedKeys(t *testing.T) {
	ctx, first, second := openTestSessions(t)
	grantLease := func(session *client.Session) *client.Lease {
		return requireResult(session.GrantLease(ctx, time.Minute))
	}

	t.Run("a call that ends during its commit leaves no key", func(t *testing.T) {
		lease := grantLease(first)
		canceled, cancel := context.WithCancel(ctx)
		cancel()
		for range 20 {
			if _, err := first.Lock(canceled, "locks/canceled", lease); err == nil {
				t.Fatal("a canceled call acquired the lock")
			}
		}
		requireResult(first.Lock(ctx, "locks/canceled", lease))
	})

	t.Run("nested names are independent", func(t *testing.T) {
		lease := grantLease(first)
		for _, name := range []string{"locks/a/0", "locks/a/0/0", "locks/a/0/-", "locks/a"} {
			requireResult(first.Lock(ctx, name, lease))
		}
	})

	t.Run("a deleted contender does not acquire", func(t *testing.T) {
		requireResult(first.Lock(ctx, "locks/deleted", grantLease(first)))
		var deleter sync.WaitGroup
		defer deleter.Wait()
		deleter.Go(func() {
			waitForKeyCount(ctx, first, "locks/deleted/", 2)
			requireResult(first.DeletePrefix(ctx, "locks/deleted/"))
		})
		if _, err := second.Lock(ctx, "locks/deleted", grantLease(second)); !errors.Is(err, client.ErrLeaseExpired) {
			t.Errorf("error is %v, expected ErrLeaseExpired", err)
		}
	})
}

func TestPipelineLock(t *testing.T) {
	ctx, session, _ := openTestSessions(t)
	lease := requireResult(session.GrantLease(ctx, time.Minute))
	pipeline := requireResult(client.NewPipeline())
	const contenderCount = 20
	var tokens []uint64
	// Each holder's commit requires the value that its predecessor wrote.
	requireResult(session.Put(ctx, "holder-count", []byte("0")))
	for range contenderCount {
		pipeline.Lock(ctx, session, "locks/pipeline", lease, func(lock *client.Lock, err error) {
			txn := client.Txn{
				Conditions: []client.Condition{requireResult(lock, err).IfHeld(), client.IfValue("holder-count", fmt.Append(nil, len(tokens)))},
				Operations: []client.Operation{client.AddOperation("holder-count", 1)},
			}
			tokens = append(tokens, lock.FencingToken())
			pipeline.Commit(ctx, session, txn, func(result client.CommitResult, err error) {
				requireResult(result, err)
				pipeline.Unlock(ctx, lock, func(token client.Token, err error) { requireResult(token, err) })
			})
		})
	}
	var invalidLeaseErr error
	pipeline.Lock(ctx, session, "locks/pipeline", nil, func(_ *client.Lock, err error) { invalidLeaseErr = err })
	pipeline.Close()
	if len(tokens) != contenderCount || !slices.IsSorted(tokens) {
		t.Errorf("fencing tokens are %d, expected %d growing ones", tokens, contenderCount)
	}
	if !errors.Is(invalidLeaseErr, client.ErrInvalidArgument) {
		t.Errorf("error for a nil lease is %v, expected ErrInvalidArgument", invalidLeaseErr)
	}
	if keyCount := requireResult(session.Count(ctx, "locks/pipeline/")); keyCount != 0 {
		t.Errorf("the lock has %d keys after the last Unlock, expected 0", keyCount)
	}
}

func TestFollowSequenceYieldsEachKeyOnceInOrder(t *testing.T) {
	ctx, writer, reader := openTestSessions(t)
	var expected []string
	appendEvents := func(count, valueBytes int) {
		events := slices.Repeat([]client.Operation{client.PutSequentialOperation("log/", make([]byte, valueBytes))}, count)
		for _, result := range requireResult(writer.Commit(ctx, client.Txn{Operations: events})).Results {
			expected = append(expected, fmt.Sprint(result.Key, " ", valueBytes))
		}
	}
	appendEvents(10_000, 1)
	afterKey, index := strings.Fields(expected[99])[0], 100
	steps := []func(){
		func() { appendEvents(3, 6<<20) },
		func() {
			requireResult(writer.Commit(ctx, client.Txn{Operations: []client.Operation{client.DeleteRangeOperation("log/", afterKey)}}))
			appendEvents(1, 0)
		},
		func() { appendEvents(20_000, 100) },
	}
	for entry, err := range reader.FollowSequence(ctx, "log/", afterKey) {
		if actual := fmt.Sprint(entry.Key, " ", len(entry.Value)); err != nil || actual != expected[index] {
			t.Fatalf("event %d is %q with error %v, expected %q", index, actual, err, expected[index])
		}
		if index++; index == len(expected) && len(steps) == 0 {
			break
		} else if index == len(expected) {
			steps[0]()
			steps = steps[1:]
		}
	}
}

func TestLargeMovesRetryUntilTheyHaveTheirShare(t *testing.T) {
	ctx, session, _ := openTestSessions(t)
	const keyCount = 20_000
	events := slices.Repeat([]client.Operation{client.PutSequentialOperation("moves/0/", nil)}, keyCount)
	requireResult(session.Commit(ctx, client.Txn{Operations: events}))
	pipeline := requireResult(client.NewPipeline())
	defer pipeline.Close()
	for index := range 4 {
		move := client.MoveOperation(fmt.Sprint("moves/", index, "/"), fmt.Sprint("moves/", index+1, "/"), client.AllKeys)
		pipeline.Commit(ctx, session, client.Txn{Operations: []client.Operation{move}}, func(result client.CommitResult, err error) {
			if err != nil || result.Results[0].Count != keyCount {
				t.Errorf("move %d has error %v, expected %d moved keys", index, err, keyCount)
			}
		})
		for pipeline.Len() > 0 {
			pipeline.Poll(time.Second)
		}
	}
}

func TestRevocationByIDEndsLeaseAndItsWait(t *testing.T) {
	ctx, first, _ := openTestSessions(t)
	holderLease, lease := requireResult(first.GrantLease(ctx, time.Minute)), requireResult(first.GrantLease(ctx, time.Hour))
	requireResult(first.Lock(ctx, "locks/revoked", holderLease))
	result := make(chan error, 1)
	go func() {
		_, err := first.Lock(ctx, "locks/revoked", lease)
		result <- err
	}()
	waitForKeyCount(ctx, first, "locks/revoked/", 2)
	requireResult(first.RevokeLease(ctx, lease.ID()))
	if !errors.Is(lease.Err(), client.ErrLeaseExpired) || holderLease.Err() != nil {
		t.Fatalf("the leases have errors %v and %v, expected ErrLeaseExpired and nil", lease.Err(), holderLease.Err())
	}
	if err := <-result; !errors.Is(err, client.ErrLeaseExpired) {
		t.Errorf("Lock returned %v, expected ErrLeaseExpired", err)
	}
}
