package resp

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/budget"
)

const largeReservationBytes = 16 << 20

// stubBroker is a budget.Loop and a budget.Broker without buffers or caches. It records the highest demand.
type stubBroker struct{ requestBytes, peakBytes int }

func (*stubBroker) PostAndWait(callback func())  { callback() }
func (*stubBroker) ShrinkBuffers(int)            {}
func (*stubBroker) ShrinkSpareEntries(int)       {}
func (b *stubBroker) ShrinkCaches(byteCount int) { b.peakBytes = max(b.peakBytes, byteCount) }
func (b *stubBroker) CountRequestBytes() int     { return b.requestBytes }

func (b *stubBroker) newPool() *memoryPool {
	memoryBudget := budget.New(b)
	memoryBudget.AttachBroker(b)
	return newMemoryPool(memoryBudget)
}

func newTestPool() *memoryPool { return new(stubBroker).newPool() }

func openTestAccount(pool *memoryPool, uid uint32) *account {
	return pool.openAccount(uid, func() {}, func() {})
}

// reserveBytes returns a reservation of a new account, which is released if the account is evicted.
func reserveBytes(t *testing.T, pool *memoryPool, byteCount int) (held *reservation, isEvicted *atomic.Bool) {
	held, isEvicted = new(reservation), new(atomic.Bool)
	evict := func() {
		if !isEvicted.Swap(true) {
			go held.account.release(byteCount)
		}
	}
	held.account = pool.openAccount(0, evict, evict)
	if err := held.growTo(t.Context(), byteCount); err != nil {
		t.Fatal(err)
	}
	return held, isEvicted
}

func TestGrowingAccountsDoNotDeadlockAndStayBounded(t *testing.T) {
	broker := new(stubBroker)
	pool := broker.newPool()
	var accounts errgroup.Group
	for index := range 32 {
		accounts.Go(func() error {
			held := reservation{account: openTestAccount(pool, uint32(index%3))}
			defer held.account.close()
			defer held.release()
			for totalBytes := 0; totalBytes <= largeReservationBytes; totalBytes += standardBufferBytes {
				if err := held.growTo(t.Context(), totalBytes); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := accounts.Wait(); err != nil || broker.peakBytes < largeReservationBytes-1<<20 || broker.peakBytes > largeReservationBytes+poolBytes {
		t.Errorf("the reported peak is %d bytes, error %v; expected one account's %d and at most the pool", broker.peakBytes, err, largeReservationBytes)
	}
	if totalBytes := pool.memoryBudget.GetGatewayBytes(); totalBytes != 0 || pool.overLimitAccount != nil {
		t.Errorf("%d bytes remain after every account closed", totalBytes)
	}
}

func TestOnlyStalledAccountOverLimitIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool()
		idle, isIdleEvicted := reserveBytes(t, pool, 100)
		idle.account.clientWaitCount.Add(1)
		large, isLargeEvicted := reserveBytes(t, pool, largeReservationBytes)
		waiter := reservation{account: openTestAccount(pool, 0)}
		// The overLimitAccount waits for the broker, and not for its client.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := waiter.growTo(ctx, largeReservationBytes); !errors.Is(err, client.ErrOverloaded) || isLargeEvicted.Load() {
			t.Errorf("error = %v, evicted = %t; expected ErrOverloaded and no eviction", err, isLargeEvicted.Load())
		}
		large.account.clientWaitCount.Add(1)
		startTime := time.Now()
		err := waiter.growTo(t.Context(), largeReservationBytes)
		if err != nil || !isLargeEvicted.Load() || isIdleEvicted.Load() || time.Since(startTime) > maxStalledChecks*stallCheckInterval {
			t.Errorf("error = %v after %s; expected the eviction of only the overLimitAccount", err, time.Since(startTime))
		}
	})
}

func TestStalledAccountsLeaveThePoolForSmallCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool()
		reserveBytes(t, pool, largeReservationBytes)
		for range selectPoolLimit(0, false) / maxSmallAccountBytes {
			held, _ := reserveBytes(t, pool, maxSmallAccountBytes)
			held.account.clientWaitCount.Add(1)
		}
		read := reservation{account: openTestAccount(pool, 0), isTransient: true}
		input, startTime := reservation{account: openTestAccount(pool, 0)}, time.Now()
		if err := read.growTo(t.Context(), callBytes); err != nil || time.Since(startTime) > 0 {
			t.Errorf("a small read waited %s: %v", time.Since(startTime), err)
		}
		if err := input.growTo(t.Context(), maxSmallAccountBytes); err != nil || time.Since(startTime) > maxStalledChecks*stallCheckInterval {
			t.Errorf("a small command waited %s: %v", time.Since(startTime), err)
		}
	})
}

func TestStalledAccountsOfTheLargestUserAreEvictedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const smallBytes = maxSmallAccountBytes / 8
		pool := newTestPool()
		reserveBytes(t, pool, largeReservationBytes)
		other, isOtherEvicted := reserveBytes(t, pool, maxSmallAccountBytes)
		other.account.uid = 1
		other.account.clientWaitCount.Add(1)
		for range (selectPoolLimit(0, false) - maxSmallAccountBytes) / smallBytes {
			held, _ := reserveBytes(t, pool, smallBytes)
			held.account.clientWaitCount.Add(1)
		}
		waiter := reservation{account: openTestAccount(pool, 0)}
		if err := waiter.growTo(t.Context(), smallBytes); err != nil || isOtherEvicted.Load() {
			t.Errorf("error = %v, other user's transaction evicted = %t; expected neither", err, isOtherEvicted.Load())
		}
	})
}

func TestEvictionTakesAnotherUsersLargeAccountBeforeSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const smallBytes = 1 << 10
		pool := newTestPool()
		reserveBytes(t, pool, largeReservationBytes)
		halfBytes := selectPoolLimit(budget.MaxSmallCommandBytes, false)/2 - smallBytes
		small, isSmallEvicted := reserveBytes(t, pool, smallBytes)
		small.account.clientWaitCount.Add(1)
		for uid := range uint32(2) {
			large, _ := reserveBytes(t, pool, halfBytes)
			large.account.uid = uid
			large.account.clientWaitCount.Add(1)
		}
		waiter := reservation{account: openTestAccount(pool, 0)}
		if err := waiter.growTo(t.Context(), halfBytes); err != nil || isSmallEvicted.Load() {
			t.Errorf("error = %v, small transaction evicted = %t; expected neither", err, isSmallEvicted.Load())
		}
	})
}

func TestIdleTransactionSurvivesBusyPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool()
		idle, isIdleEvicted := reserveBytes(t, pool, 100)
		idle.account.clientWaitCount.Add(1)
		reserveBytes(t, pool, largeReservationBytes)
		reserveBytes(t, pool, poolBytes/2-100)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		waiter := reservation{account: openTestAccount(pool, 0)}
		if err := waiter.growTo(ctx, budget.MaxSmallCommandBytes); !errors.Is(err, client.ErrOverloaded) || isIdleEvicted.Load() {
			t.Errorf("error = %v, evicted = %t; expected ErrOverloaded and no eviction", err, isIdleEvicted.Load())
		}
	})
}

func TestLargestCommandIsRefusedOnlyUnderOverload(t *testing.T) {
	const commandBytes = maxCommandBytes + maxArgumentCount*argumentCostBytes
	broker := new(stubBroker)
	pool := broker.newPool()
	for range maxConnectionCount - 1 {
		openTestAccount(pool, 0)
	}
	held := reservation{account: openTestAccount(pool, 0)}
	if err := held.growTo(t.Context(), commandBytes); err != nil {
		t.Errorf("beside idle connections: %v", err)
	}
	held.release()
	broker.requestBytes = 20 << 20
	if err := held.growTo(t.Context(), commandBytes); !errors.Is(err, client.ErrOverloaded) || pool.reservedBytes != 0 {
		t.Errorf("error = %v with %d bytes reserved, expected ErrOverloaded and none", err, pool.reservedBytes)
	}
	if err := held.growTo(t.Context(), largeReservationBytes); err != nil {
		t.Errorf("one largest value beside a busy broker: %v", err)
	}
}

func TestLargeCommandIsEvictedByLaterOverload(t *testing.T) {
	g := &Gateway{lifetime: t.Context(), memory: newTestPool(), options: Options{Timeout: time.Hour}}
	c := g.newConnection(&socket{isClosed: true}, &user{}, 1)
	c.account.clientWaitCount.Store(0) // as in serve
	if err := c.reserveInput(client.MaxCommitBytes); err != nil {
		t.Fatal(err)
	}
	c.startTimeout()
	transfer, cancel := c.newTransferContext(client.MaxCommitBytes, 0)
	defer cancel()
	for count := 1; count < maxConnectionCount; count++ {
		g.memory.memoryBudget.AddGatewayBytes(workspaceBufferCount*minBufferBytes + callBytes)
		openTestAccount(g.memory, 0)
		if count <= maxConnectionCount/4 && transfer.Err() != nil {
			t.Fatalf("the command was evicted by only %d busy connections", count)
		}
	}
	if transfer.Err() == nil || !c.socket.isAborted.Load() {
		t.Errorf("the command still runs beside %d busy connections", maxConnectionCount)
	}
	c.input.reservation.release()
	later := g.newConnection(&socket{isClosed: true}, &user{}, 2)
	if err := later.reserveInput(client.MaxCommitBytes); !errors.Is(err, client.ErrOverloaded) || later.isCancelled.Load() {
		t.Errorf("a later command has error %v, evicted = %t; expected ErrOverloaded and no eviction", err, later.isCancelled.Load())
	}
}

func TestUsersTakeTurnsOverLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, grantedUIDs := newTestPool(), make(chan uint32, 3)
		first, _ := reserveBytes(t, pool, largeReservationBytes)
		for _, uid := range []uint32{0, 0, 1} {
			go func() {
				held := reservation{account: openTestAccount(pool, uid)}
				defer held.release()
				if held.growTo(t.Context(), largeReservationBytes) == nil {
					grantedUIDs <- uid
				}
			}()
			synctest.Wait()
		}
		first.release()
		if order := [3]uint32{<-grantedUIDs, <-grantedUIDs, <-grantedUIDs}; order != [3]uint32{1, 0, 0} {
			t.Errorf("the users were granted in the order %v, expected user 1 first", order)
		}
	})
}

func TestReadsPrecedeNewCommandsWithoutStarvingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 2 * oldestWaiterPeriod
		pool, grantedIndexes := newTestPool(), make(chan int, 1+readCount)
		first, _ := reserveBytes(t, pool, largeReservationBytes)
		for index := range 1 + readCount {
			go func() {
				held := reservation{account: openTestAccount(pool, 0), isTransient: index > 0}
				defer held.release()
				if held.growTo(t.Context(), largeReservationBytes) == nil {
					grantedIndexes <- index
				}
			}()
			synctest.Wait()
		}
		first.release()
		for turn := 1; turn <= 1+readCount; turn++ {
			if index := <-grantedIndexes; (index == 0) != (turn == oldestWaiterPeriod) {
				t.Errorf("waiter %d got turn %d, expected waiter 0 in turn %d", index, turn, oldestWaiterPeriod)
			}
		}
	})
}

func TestOverdueLargeCommandPrecedesLaterReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool()
		pool.turnCount = 1 // the next turn is not the oldest waiter's
		first, _ := reserveBytes(t, pool, largeReservationBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var waiters errgroup.Group
		input, read := reservation{account: openTestAccount(pool, 0)}, reservation{account: openTestAccount(pool, 0), isTransient: true}
		for _, waiter := range []*reservation{&input, &read} {
			waiters.Go(func() error { return waiter.growTo(ctx, largeReservationBytes) })
			time.Sleep(maxBypassDuration)
		}
		first.release()
		if err := waiters.Wait(); input.byteCount == 0 || read.byteCount != 0 {
			t.Errorf("the command got %d bytes and the later read %d (%v), expected the turn to go to the command", input.byteCount, read.byteCount, err)
		}
		time.Sleep(stallCheckInterval) // ends the stall checks
	})
}

func TestBlockedPipelineIsEvictedOnlyWithoutCommit(t *testing.T) {
	for _, test := range []struct {
		hasCommitted bool
		waiterBytes  int
	}{{false, maxSmallAccountBytes}, {true, maxSmallAccountBytes}, {false, callBytes}} {
		synctest.Test(t, func(t *testing.T) {
			pool := newTestPool()
			reserveBytes(t, pool, largeReservationBytes)
			pipeline, isEvicted := reserveBytes(t, pool, poolBytes/2)
			pipeline.account.writerCount.Add(1)
			pipeline.account.needsQueue.Store(true)
			pipeline.account.hasCommitted.Store(test.hasCommitted)
			for range poolBytes / 4 / maxSmallAccountBytes {
				reserveBytes(t, pool, maxSmallAccountBytes)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			waiter := reservation{account: openTestAccount(pool, 0)}
			if err := waiter.growTo(ctx, test.waiterBytes); isEvicted.Load() == test.hasCommitted || (err != nil) != test.hasCommitted {
				t.Errorf("%+v: evicted = %t, and the small command has error %v", test, isEvicted.Load(), err)
			}
			time.Sleep(stallCheckInterval) // ends the stall checks
		})
	}
}

func TestProtectedPipelinesLeaveBoundedMemoryForSmallCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool()
		reserveBytes(t, pool, largeReservationBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range poolBytes / maxSmallAccountBytes {
			read := reservation{account: pool.openAccount(0, func() { t.Error("a protected account was evicted") }, func() {}), isTransient: true}
			if err := read.growTo(ctx, maxSmallAccountBytes); err != nil {
				t.Fatal(err)
			}
			read.account.writerCount.Add(1)
			read.account.hasCommitted.Store(true)
			read.account.needsQueue.Store(true)
		}
		for _, isTransient := range []bool{false, true} {
			for range overdraftBytes / 2 / maxOverdraftAccountBytes {
				small := reservation{account: openTestAccount(pool, 1), isTransient: isTransient}
				if err := small.growTo(ctx, maxOverdraftAccountBytes); err != nil {
					t.Fatalf("isTransient = %t: %v", isTransient, err)
				}
			}
		}
		excess := reservation{account: openTestAccount(pool, 1), isTransient: true}
		if err := excess.growTo(ctx, 1); !errors.Is(err, client.ErrOverloaded) {
			t.Errorf("error = %v past overdraftBytes, expected ErrOverloaded", err)
		}
		time.Sleep(stallCheckInterval) // ends the stall checks
	})
}

func TestCommandWaitsForEvictionOfLargestQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool()
		queue, isEvicted := reserveBytes(t, pool, maxQueuedBytes+maxReplyBytes)
		queue.account.clientWaitCount.Add(1)
		read := reservation{account: openTestAccount(pool, 0), isTransient: true}
		if err := read.growTo(t.Context(), budget.MaxSmallCommandBytes+1); err != nil || !isEvicted.Load() {
			t.Errorf("error = %v, evicted = %t; expected the eviction of the stalled client", err, isEvicted.Load())
		}
	})
}
