package resp

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
)

const largeReservationBytes = 16 << 20

func newTestBudget() *memoryBudget { return newMemoryBudget(func(MemoryReport) int { return 0 }) }

func openTestAccount(budget *memoryBudget, uid uint32) *account {
	return budget.openAccount(uid, func() {})
}

// holdBytes returns a reservation of a new account, which is released if the account is evicted.
func holdBytes(t *testing.T, budget *memoryBudget, byteCount int) (held *reservation, isEvicted *atomic.Bool) {
	held, isEvicted = new(reservation), new(atomic.Bool)
	held.account = budget.openAccount(0, func() {
		if !isEvicted.Swap(true) {
			go held.account.release(byteCount)
		}
	})
	if err := held.growTo(t.Context(), byteCount); err != nil {
		t.Fatal(err)
	}
	return held, isEvicted
}

func TestGrowingAccountsDoNotDeadlockAndStayBounded(t *testing.T) {
	var peakBytes int
	budget := newMemoryBudget(func(report MemoryReport) int {
		peakBytes = max(peakBytes, report.TotalBytes)
		return 0
	})
	var accounts errgroup.Group
	for index := range 32 {
		accounts.Go(func() error {
			held := reservation{account: openTestAccount(budget, uint32(index%3))}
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
	if err := accounts.Wait(); err != nil || peakBytes < largeReservationBytes-reportStepBytes || peakBytes > largeReservationBytes+poolBytes {
		t.Errorf("the reported peak is %d bytes, error %v; expected one account's %d and at most the pool", peakBytes, err, largeReservationBytes)
	}
	if totalBytes := budget.reservedBytes.Load() + budget.fixedBytes.Load(); totalBytes != 0 || budget.overLimitAccount != nil {
		t.Errorf("%d bytes remain after every account closed", totalBytes)
	}
}

func TestOnlyStalledAccountOverLimitIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newTestBudget()
		idle, isIdleEvicted := holdBytes(t, budget, 100)
		idle.account.clientWaitCount.Add(1)
		large, isLargeEvicted := holdBytes(t, budget, largeReservationBytes)
		waiter := reservation{account: openTestAccount(budget, 0)}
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
		budget := newTestBudget()
		holdBytes(t, budget, largeReservationBytes)
		for range selectPoolLimit(0, false) / maxSmallAccountBytes {
			held, _ := holdBytes(t, budget, maxSmallAccountBytes)
			held.account.clientWaitCount.Add(1)
		}
		read := reservation{account: openTestAccount(budget, 0), isTransient: true}
		input, startTime := reservation{account: openTestAccount(budget, 0)}, time.Now()
		if err := read.growTo(t.Context(), callBytes); err != nil || time.Since(startTime) > 0 {
			t.Errorf("a small read waited %s: %v", time.Since(startTime), err)
		}
		if err := input.growTo(t.Context(), maxSmallAccountBytes); err != nil || time.Since(startTime) > maxStalledChecks*stallCheckInterval {
			t.Errorf("a small command waited %s: %v", time.Since(startTime), err)
		}
	})
}

func TestIdleTransactionSurvivesBusyPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newTestBudget()
		idle, isIdleEvicted := holdBytes(t, budget, 100)
		idle.account.clientWaitCount.Add(1)
		holdBytes(t, budget, largeReservationBytes)
		holdBytes(t, budget, poolBytes/2-100)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		waiter := reservation{account: openTestAccount(budget, 0)}
		if err := waiter.growTo(ctx, maxPooledReadBytes); !errors.Is(err, client.ErrOverloaded) || isIdleEvicted.Load() {
			t.Errorf("error = %v, evicted = %t; expected ErrOverloaded and no eviction", err, isIdleEvicted.Load())
		}
	})
}

func TestLargestCommandIsRefusedOnlyUnderOverload(t *testing.T) {
	const commandBytes = maxCommandBytes + maxArgumentCount*argumentCostBytes
	retainedBytes := 0
	budget := newMemoryBudget(func(MemoryReport) int { return retainedBytes })
	for range maxConnectionCount - 1 {
		openTestAccount(budget, 0)
	}
	held := reservation{account: openTestAccount(budget, 0)}
	if err := held.growTo(t.Context(), commandBytes); err != nil {
		t.Errorf("beside idle connections: %v", err)
	}
	held.release()
	retainedBytes = 20 << 20
	if err := held.growTo(t.Context(), commandBytes); !errors.Is(err, client.ErrOverloaded) || budget.reservedBytes.Load() != 0 {
		t.Errorf("error = %v with %d bytes reserved, expected ErrOverloaded and none", err, budget.reservedBytes.Load())
	}
	if err := held.growTo(t.Context(), largeReservationBytes); err != nil {
		t.Errorf("one largest value beside a busy broker: %v", err)
	}
}

func TestLargeCommandIsEvictedByLaterOverload(t *testing.T) {
	g := &Gateway{lifetime: t.Context(), memory: newTestBudget(), options: Options{Timeout: time.Hour}}
	c := g.newConnection(&socket{isClosed: true}, &user{}, 1)
	if err := c.reserveInput(client.MaxCommitBytes); err != nil {
		t.Fatal(err)
	}
	transfer, cancel := c.newTransferContext(client.MaxCommitBytes)
	defer cancel()
	for count := 1; count < maxConnectionCount; count++ {
		g.memory.fixedBytes.Add(workspaceBufferCount*minBufferBytes + callBytes)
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
		budget, grantedUIDs := newTestBudget(), make(chan uint32, 3)
		first, _ := holdBytes(t, budget, largeReservationBytes)
		for _, uid := range []uint32{0, 0, 1} {
			go func() {
				held := reservation{account: openTestAccount(budget, uid)}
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

func TestWaitingCallersShareAReport(t *testing.T) {
	var reportCount int
	budget := newMemoryBudget(func(MemoryReport) int {
		reportCount++
		time.Sleep(10 * time.Millisecond)
		return 0
	})
	budget.reportMutex.Lock()
	budget.fixedBytes.Add(reportStepBytes)
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() { budget.reportTotal(0) })
	}
	// The sleep only makes the callers likely to wait together.
	time.Sleep(10 * time.Millisecond)
	budget.reportMutex.Unlock()
	if callers.Wait(); reportCount != 1 {
		t.Errorf("one change caused %d reports, expected 1", reportCount)
	}
}
