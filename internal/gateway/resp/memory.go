package resp

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/kv"
)

const (
	// poolBytes bounds the reservations of all accounts but the overLimitAccount. See selectPoolLimit.
	poolBytes            = 8 << 20
	maxSmallAccountBytes = 128 << 10
	maxPooledReadBytes   = 2 << 20
	// While other clients of the broker hold more than maxBackgroundBytes, a large account must keep the total
	// within maxTotalBytes, which leaves room for the broker's buffers. All connections fit the former if they are idle.
	maxBackgroundBytes = 12 << 20
	maxTotalBytes      = 52 << 20
	// evictionTotalBytes bounds the total, with the broker's copy of a large command that was there before the
	// other clients. All connections fit it if they are busy.
	evictionTotalBytes = 80 << 20
	// reportStepBytes is the change of the total that the broker is told about.
	reportStepBytes = 1 << 20

	// While accounts wait, a client is stalled once it has transferred less than
	// minProgressBytes in each of maxStalledChecks consecutive intervals.
	stallCheckInterval = 250 * time.Millisecond
	minProgressBytes   = 512 << 10
	maxStalledChecks   = 8
	// maxStalledPoolBytes is what stalled accounts may keep of the pool, which spares idle transactions.
	maxStalledPoolBytes = 1 << 20
)

// memoryBudget bounds the gateway's memory, and reports it to the broker. See journal/broker-memory.md.
//
// Accounts grow in steps, so they could all wait with half a command each. Therefore one at a time, the
// overLimitAccount, is outside the pool, and is bounded only by the limits of one connection. It never waits for
// another account, so there is no deadlock. While there are waiters there is an overLimitAccount.
type memoryBudget struct {
	// fixedBytes estimates the memory that needs no reservation: connections and workspaces.
	fixedBytes atomic.Int64
	// reservedBytes is the sum over accounts. It is written under mutex.
	reservedBytes atomic.Int64

	mutex            sync.Mutex
	accounts         map[*account]struct{}
	overLimitAccount *account
	waiters          []*account
	isCheckScheduled bool

	reportMemory  func(MemoryReport) (retainedBytes int)
	brokerBytes   atomic.Int64 // the last retainedBytes
	reportMutex   sync.Mutex
	reportedBytes atomic.Int64
}

// account is the memory of one connection.
type account struct {
	budget      *memoryBudget
	uid         uint32
	abortSocket func()
	// clientWaitCount counts the goroutines that wait for the client, and transferredBytes is the client's progress.
	clientWaitCount  atomic.Int32
	transferredBytes atomic.Int64
	// isAcquiring spares the account an eviction for bytes that acquire will refuse.
	isAcquiring atomic.Bool

	// Guarded by budget.mutex.
	byteCount         int
	request           memoryRequest // while in waiters
	checkedBytes      int64
	stalledCheckCount int
}

type memoryRequest struct {
	byteCount int
	// isTransient is set if the broker, and not the client, determines when the bytes are released.
	isTransient bool
	isGranted   chan bool // capacity 1
}

func newMemoryBudget(reportMemory func(MemoryReport) (retainedBytes int)) *memoryBudget {
	return &memoryBudget{accounts: map[*account]struct{}{}, reportMemory: reportMemory}
}

func (b *memoryBudget) openAccount(uid uint32, abortSocket func()) *account {
	a := &account{budget: b, uid: uid, abortSocket: abortSocket}
	b.mutex.Lock()
	b.accounts[a] = struct{}{}
	b.mutex.Unlock()
	b.fixedBytes.Add(connectionBytes)
	b.reportTotal(0)
	return a
}

// close follows the release of all the account's bytes.
func (a *account) close() {
	b := a.budget
	b.mutex.Lock()
	delete(b.accounts, a)
	b.mutex.Unlock()
	b.fixedBytes.Add(-connectionBytes)
	b.reportTotal(0)
}

// reportTotal waits until the broker has made room for the total, of which allocationBytes are about to be allocated.
// Past evictionTotalBytes it evicts a large account, because fixedBytes grows without a check.
func (b *memoryBudget) reportTotal(allocationBytes int) {
	isDue := func() bool {
		change := b.fixedBytes.Load() + b.reservedBytes.Load() - b.reportedBytes.Load()
		return max(change, -change, int64(allocationBytes)) >= reportStepBytes
	}
	if !isDue() {
		return
	}
	b.reportMutex.Lock()
	defer b.reportMutex.Unlock()
	// One report serves all callers that waited for the mutex. Thousands would otherwise wait, each for a batch of the broker's loop.
	if !isDue() {
		return
	}
	b.mutex.Lock()
	reservedBytes := int(b.reservedBytes.Load())
	report := MemoryReport{
		TotalBytes: int(b.fixedBytes.Load()) + reservedBytes, LargeCommandBytes: reservedBytes - b.countPooledBytes(), AllocationBytes: allocationBytes,
	}
	large := b.overLimitAccount
	if large != nil && !large.isAcquiring.Load() && report.TotalBytes+large.byteCount > evictionTotalBytes && large.checkTotal(0) != nil {
		large.abortSocket()
	}
	b.mutex.Unlock()
	b.reportedBytes.Store(int64(report.TotalBytes))
	b.brokerBytes.Store(int64(b.reportMemory(report)))
}

// selectPoolLimit leaves part of the pool to small accounts, and a further part to the reads and commits in flight.
func selectPoolLimit(accountBytes int, isTransient bool) int {
	switch {
	case isTransient && accountBytes <= maxPooledReadBytes:
		return poolBytes
	case accountBytes <= maxSmallAccountBytes:
		return poolBytes * 3 / 4
	}
	return poolBytes / 2
}

func (b *memoryBudget) countPooledBytes() int {
	if b.overLimitAccount == nil {
		return int(b.reservedBytes.Load())
	}
	return int(b.reservedBytes.Load()) - b.overLimitAccount.byteCount
}

// tryCharge makes a the overLimitAccount if that is necessary and possible. The caller holds mutex.
func (b *memoryBudget) tryCharge(a *account, request memoryRequest) bool {
	limit := selectPoolLimit(a.byteCount+request.byteCount, request.isTransient)
	if b.overLimitAccount != a && b.countPooledBytes()+request.byteCount > limit {
		if b.overLimitAccount != nil {
			return false
		}
		b.overLimitAccount = a
	}
	a.byteCount += request.byteCount
	b.reservedBytes.Add(int64(request.byteCount))
	return true
}

// checkTotal refuses to add byteCount to a large account if the broker is overloaded. The caller holds budget.mutex.
func (a *account) checkTotal(byteCount int) error {
	b, accountBytes := a.budget, a.byteCount+byteCount
	otherBytes := int(b.fixedBytes.Load()+b.reservedBytes.Load()+b.brokerBytes.Load()) - a.byteCount
	if accountBytes > maxPooledReadBytes && otherBytes > maxBackgroundBytes && otherBytes+accountBytes > maxTotalBytes {
		return kv.Errorf(kv.CodeOverloaded, "the connection needs %d bytes of memory, and other clients hold %d of %d",
			accountBytes, otherBytes, maxTotalBytes)
	}
	return nil
}

// tryAcquire is for memory that the connection can do without. It does not prolong an exemption from the limit that others wait for.
func (a *account) tryAcquire(byteCount int) bool {
	b := a.budget
	b.mutex.Lock()
	isGranted := (b.overLimitAccount != a || len(b.waiters) == 0) && a.checkTotal(byteCount) == nil && b.tryCharge(a, memoryRequest{byteCount: byteCount})
	b.mutex.Unlock()
	b.reportTotal(0)
	return isGranted
}

// acquire waits until request is granted, ctx ends or the account is evicted. Only one goroutine of an account may wait.
func (a *account) acquire(ctx context.Context, request memoryRequest) error {
	a.isAcquiring.Store(true)
	defer a.isAcquiring.Store(false)
	b := a.budget
	b.mutex.Lock()
	if !b.tryCharge(a, request) && !a.waitForGrant(ctx, request) {
		b.mutex.Unlock()
		return kv.Errorf(kv.CodeOverloaded, "timed out waiting for %d bytes of memory, which other Redis connections hold", request.byteCount)
	}
	isLarge := a.byteCount > maxPooledReadBytes
	b.mutex.Unlock()
	if b.reportTotal(0); !isLarge {
		return nil
	}
	// The check follows the report, which has refreshed brokerBytes.
	b.mutex.Lock()
	err := a.checkTotal(0)
	b.mutex.Unlock()
	if err != nil {
		a.release(request.byteCount)
	}
	return err
}

// waitForGrant releases budget.mutex while it waits.
func (a *account) waitForGrant(ctx context.Context, request memoryRequest) (isGranted bool) {
	b := a.budget
	request.isGranted = make(chan bool, 1)
	a.request, b.waiters = request, append(b.waiters, a)
	if !b.isCheckScheduled {
		b.isCheckScheduled = true
		time.AfterFunc(stallCheckInterval, b.evictStalledAccounts)
	}
	b.mutex.Unlock()
	// The waiting goroutine has a stack.
	b.fixedBytes.Add(callBytes)
	defer b.fixedBytes.Add(-callBytes)
	b.reportTotal(0)
	select {
	case isGranted = <-request.isGranted:
		b.mutex.Lock()
		return isGranted
	case <-ctx.Done():
		b.mutex.Lock()
		b.refuseWaiter(a)
		return <-request.isGranted
	}
}

func (b *memoryBudget) refuseWaiter(a *account) {
	if index := slices.Index(b.waiters, a); index >= 0 {
		b.waiters = slices.Delete(b.waiters, index, index+1)
		a.request.isGranted <- false
	}
}

func (a *account) release(byteCount int) {
	b := a.budget
	b.mutex.Lock()
	a.byteCount -= byteCount
	totalBytes := int(b.reservedBytes.Add(-int64(byteCount)))
	if last := b.overLimitAccount; last != nil && (last.byteCount == 0 || totalBytes <= selectPoolLimit(last.byteCount, false)) {
		b.overLimitAccount = nil
		// Users take turns, however many connections each has.
		b.grantWaiters(func(waiter *account) bool { return waiter.uid != last.uid })
	}
	b.grantWaiters(func(*account) bool { return true })
	b.mutex.Unlock()
	b.reportTotal(0)
}

// grantWaiters grants, oldest first, the requests of the selected waiters that fit. The caller holds mutex.
func (b *memoryBudget) grantWaiters(isSelected func(*account) bool) {
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *account) bool {
		isGranted := isSelected(waiter) && b.tryCharge(waiter, waiter.request)
		if isGranted {
			waiter.request.isGranted <- true
		}
		return isGranted
	})
}

// evictStalledAccounts runs periodically while there are waiters. It closes the connection of a stalled
// overLimitAccount, and those of the largest stalled accounts in the pool if a waiter would fit there.
func (b *memoryBudget) evictStalledAccounts() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isCheckScheduled = len(b.waiters) > 0
	stalled := slices.DeleteFunc(slices.Collect(maps.Keys(b.accounts)), func(a *account) bool { return !a.checkStall() })
	if !b.isCheckScheduled {
		return
	}
	time.AfterFunc(stallCheckInterval, b.evictStalledAccounts)
	excessBytes := 0
	if slices.ContainsFunc(b.waiters, func(a *account) bool { return a.byteCount+a.request.byteCount <= maxPooledReadBytes }) {
		excessBytes = -maxStalledPoolBytes
		for _, a := range stalled {
			if a != b.overLimitAccount {
				excessBytes += a.byteCount
			}
		}
	}
	slices.SortFunc(stalled, func(first, second *account) int { return cmp.Compare(second.byteCount, first.byteCount) })
	for _, a := range stalled {
		if a != b.overLimitAccount {
			if excessBytes <= 0 {
				continue
			}
			excessBytes -= a.byteCount
		}
		b.refuseWaiter(a)
		a.abortSocket()
	}
}

// checkStall ends an interval, and reports whether the client is stalled. The caller holds budget.mutex.
func (a *account) checkStall() bool {
	transferredBytes := a.transferredBytes.Load()
	a.stalledCheckCount++
	if !a.budget.isCheckScheduled || a.byteCount == 0 || a.clientWaitCount.Load() == 0 || transferredBytes-a.checkedBytes >= minProgressBytes {
		a.stalledCheckCount = 0
	}
	a.checkedBytes = transferredBytes
	return a.stalledCheckCount >= maxStalledChecks
}

// reservation is the part of an account that has one purpose. It is not safe for concurrent use.
type reservation struct {
	account     *account
	isTransient bool
	byteCount   int
}

// growTo waits until the reservation has at least totalBytes.
func (r *reservation) growTo(ctx context.Context, totalBytes int) error {
	if totalBytes <= r.byteCount {
		return nil
	}
	err := r.account.acquire(ctx, memoryRequest{byteCount: totalBytes - r.byteCount, isTransient: r.isTransient})
	if err == nil {
		r.byteCount = totalBytes
	}
	return err
}

func (r *reservation) tryGrowTo(totalBytes int) bool {
	if totalBytes > r.byteCount && r.account.tryAcquire(totalBytes-r.byteCount) {
		r.byteCount = totalBytes
	}
	return totalBytes <= r.byteCount
}

func (r *reservation) shrinkTo(totalBytes int) {
	if totalBytes < r.byteCount {
		r.account.release(r.byteCount - totalBytes)
		r.byteCount = totalBytes
	}
}

func (r *reservation) release() { r.shrinkTo(0) }

// takeBytes empties the reservation. The caller must release the bytes from the account.
func (r *reservation) takeBytes() (byteCount int) {
	byteCount, r.byteCount = r.byteCount, 0
	return byteCount
}
