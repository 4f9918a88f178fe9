package resp

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/budget"
)

const (
	// poolBytes bounds the reservations of all accounts but the overLimitAccount, except for overdraftBytes. See selectPoolLimit.
	poolBytes            = 8 << 20
	maxSmallAccountBytes = 128 << 10
	// Accounts of at most maxOverdraftAccountBytes may exceed poolBytes by overdraftBytes. See addOverdraft.
	overdraftBytes           = 1 << 20
	maxOverdraftAccountBytes = 32 << 10

	// While accounts wait, a client is stalled once it has transferred less than
	// minProgressBytes in each of maxStalledChecks consecutive intervals.
	stallCheckInterval = 250 * time.Millisecond
	minProgressBytes   = 512 << 10
	maxStalledChecks   = 8
	// maxStalledPoolBytes is what stalled accounts may keep of the pool, which protects idle transactions.
	maxStalledPoolBytes = 1 << 20
	// One in oldestWaiterPeriod turns as the overLimitAccount goes to the oldest waiter, so that none starves.
	oldestWaiterPeriod = 16
	// maxBypassDuration is how long later reads may precede a large command, which fails at its timeout.
	maxBypassDuration = time.Second
)

// memoryPool divides the gateway's memory among its connections, and charges it to memoryBudget. See journal/broker-memory.md.
//
// Accounts grow in steps, so they could all wait with half a command each. Therefore one at a time, the
// overLimitAccount, is outside the pool, and is bounded only by the limits of one connection. It never waits for
// another account, so there is no deadlock. While there are waiters there is an overLimitAccount.
type memoryPool struct {
	memoryBudget *budget.MemoryBudget

	mutex            sync.Mutex
	reservedBytes    int // the sum over accounts
	accounts         map[*account]struct{}
	overLimitAccount *account
	waiters          []*account
	isCheckScheduled bool
	// protectedBytes is what protected accounts held of the pool at the last stall check.
	protectedBytes int
	// turnCount counts the accounts that have been the overLimitAccount.
	turnCount int
}

// account is the memory of one connection.
type account struct {
	pool *memoryPool
	uid  uint32
	// evictStalled frees the memory of a stalled client, and evictCommand that of any other.
	evictStalled, evictCommand func()
	// clientWaitCount is positive while the connection waits for its client, and transferredBytes is the client's progress.
	clientWaitCount  atomic.Int32
	transferredBytes atomic.Int64
	// writerCount counts the goroutines that hold replies which the client has not read.
	writerCount atomic.Int32
	// isAcquiring exempts the account from an eviction for bytes that acquire will refuse.
	isAcquiring atomic.Bool
	// needsQueue is set while a reply lacks the memory to be queued, and the client is still sending.
	needsQueue atomic.Bool
	// hasCommitted is set from a commit or barrier until updateGuard finds the end of its pipeline, which a client would resend.
	hasCommitted atomic.Bool
	waitBudget   waitBudget

	// Guarded by pool.mutex.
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
	startTime   time.Time
}

func newMemoryPool(memoryBudget *budget.MemoryBudget) *memoryPool {
	return &memoryPool{accounts: map[*account]struct{}{}, memoryBudget: memoryBudget}
}

func (p *memoryPool) openAccount(uid uint32, evictStalled, evictCommand func()) *account {
	a := &account{pool: p, uid: uid, evictStalled: evictStalled, evictCommand: evictCommand}
	p.mutex.Lock()
	p.accounts[a] = struct{}{}
	p.mutex.Unlock()
	p.memoryBudget.AddGatewayBytes(connectionBytes)
	p.rebalance(0)
	return a
}

// close follows the release of all the account's bytes.
func (a *account) close() {
	p := a.pool
	p.mutex.Lock()
	delete(p.accounts, a)
	p.mutex.Unlock()
	p.memoryBudget.AddGatewayBytes(-connectionBytes)
	p.rebalance(0)
}

// rebalance calls MemoryBudget.Rebalance. It can evict the overLimitAccount, because connections and workspaces need no reservation.
func (p *memoryPool) rebalance(allocationBytes int) {
	if !p.memoryBudget.Rebalance(allocationBytes) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	large := p.overLimitAccount
	if large != nil && !large.isAcquiring.Load() && p.memoryBudget.MustEvictLargeCommand(large.byteCount) {
		large.evictCommand()
	}
}

// selectPoolLimit leaves part of the pool to small accounts, and a further part to the reads and commits in flight.
func selectPoolLimit(accountBytes int, isTransient bool) int {
	switch {
	case isTransient && accountBytes <= budget.MaxSmallCommandBytes:
		return poolBytes
	case accountBytes <= maxSmallAccountBytes:
		return poolBytes * 3 / 4
	}
	return poolBytes / 2
}

// addOverdraft raises limit for a small command of a client without unread replies. Protected
// accounts cannot be evicted for it, and each keeps its memory until it has been the overLimitAccount.
func (p *memoryPool) addOverdraft(limit int, a *account, request memoryRequest) int {
	switch {
	case a.byteCount+request.byteCount > maxOverdraftAccountBytes || a.writerCount.Load() > 0:
		return limit
	case request.isTransient:
		return min(limit+p.protectedBytes, poolBytes+overdraftBytes)
	}
	return min(limit+p.protectedBytes, poolBytes+overdraftBytes/2) // queued transactions leave memory for their commits
}

// updateProtectedBytes grants the requests that fit the new overdraft. The caller holds mutex.
func (p *memoryPool) updateProtectedBytes() {
	p.protectedBytes = 0
	for a := range p.accounts {
		if a != p.overLimitAccount && a.isProtected() {
			p.protectedBytes += a.byteCount
		}
	}
	if p.protectedBytes > 0 {
		p.grantWaiters(func(*account) bool { return true })
	}
}

func (p *memoryPool) countPooledBytes() int {
	if p.overLimitAccount == nil {
		return p.reservedBytes
	}
	return p.reservedBytes - p.overLimitAccount.byteCount
}

// tryCharge makes a the overLimitAccount if that is necessary and possible. The caller holds mutex.
func (p *memoryPool) tryCharge(a *account, request memoryRequest) bool {
	// A command that the overLimitAccount leaves no memory waits, so that a stalled one is evicted.
	if p.overLimitAccount != nil && p.overLimitAccount != a && p.memoryBudget.CheckCommand(a.byteCount, request.byteCount) != nil {
		return false
	}
	limit := p.addOverdraft(selectPoolLimit(a.byteCount+request.byteCount, request.isTransient), a, request)
	if p.overLimitAccount != a && p.countPooledBytes()+request.byteCount > limit {
		if p.overLimitAccount != nil {
			return false
		}
		p.overLimitAccount, a.stalledCheckCount = a, 0
	}
	p.addBytes(a, request.byteCount)
	return true
}

// addBytes changes the reservations of a by byteCount. The caller holds mutex.
func (p *memoryPool) addBytes(a *account, byteCount int) {
	a.byteCount += byteCount
	p.reservedBytes += byteCount
	p.memoryBudget.AddGatewayBytes(byteCount)
	if a == p.overLimitAccount {
		p.memoryBudget.SetLargeCommandBytes(a.byteCount)
	}
}

// waitForGrant releases pool.mutex while it waits.
func (a *account) waitForGrant(ctx context.Context, request memoryRequest) (isGranted bool) {
	p := a.pool
	// A reply cannot be refused, so its wait for the queue has no budget.
	if a.waitBudget.limit > 0 && !a.needsQueue.Load() {
		startTime := time.Now()
		defer a.waitBudget.finishWait(startTime)
		if remaining := a.waitBudget.startWait(startTime); a.hasCommitted.Load() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, remaining)
			defer cancel()
		}
	}
	request.isGranted, request.startTime = make(chan bool, 1), time.Now()
	a.request, p.waiters = request, append(p.waiters, a)
	if !p.isCheckScheduled {
		p.isCheckScheduled = true
		time.AfterFunc(stallCheckInterval, p.evictStalledAccounts)
	}
	p.mutex.Unlock()
	// The waiting goroutine has a stack.
	p.memoryBudget.AddGatewayBytes(callBytes)
	defer p.memoryBudget.AddGatewayBytes(-callBytes)
	p.rebalance(0)
	select {
	case isGranted = <-request.isGranted:
		p.mutex.Lock()
		return isGranted
	case <-ctx.Done():
		p.mutex.Lock()
		p.refuseWaiter(a)
		return <-request.isGranted
	}
}

func (p *memoryPool) refuseWaiter(a *account) {
	if index := slices.Index(p.waiters, a); index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
		a.request.isGranted <- false
	}
}

func (a *account) release(byteCount int) {
	p := a.pool
	p.mutex.Lock()
	p.addBytes(a, -byteCount)
	if last := p.overLimitAccount; last != nil && (last.byteCount == 0 || p.reservedBytes <= selectPoolLimit(last.byteCount, false)) {
		p.overLimitAccount = nil
		p.memoryBudget.SetLargeCommandBytes(0)
		// Users take turns, however many connections each has.
		p.grantWaiters(func(waiter *account) bool { return waiter.uid != last.uid })
		p.turnCount++
	}
	// A read or commit needs no more input, and a started command frees the pool. A new command would
	// instead make its round trip alone, as the overLimitAccount, while all others wait.
	if p.overLimitAccount != nil || p.turnCount%oldestWaiterPeriod != 0 && !p.isOldestWaiterOverdue() {
		p.grantWaiters(func(waiter *account) bool { return waiter.request.isTransient })
		p.grantWaiters(func(waiter *account) bool { return waiter.byteCount > 0 })
	}
	p.grantWaiters(func(*account) bool { return true })
	p.mutex.Unlock()
	p.rebalance(0)
}

// isOldestWaiterOverdue reports whether a large request has waited for maxBypassDuration. The caller holds mutex.
func (p *memoryPool) isOldestWaiterOverdue() bool {
	if len(p.waiters) == 0 {
		return false
	}
	a := p.waiters[0]
	return !a.request.isTransient && a.byteCount+a.request.byteCount > budget.MaxSmallCommandBytes && time.Since(a.request.startTime) >= maxBypassDuration
}

// grantWaiters grants, oldest first, the requests of the selected waiters that fit. The caller holds mutex.
func (p *memoryPool) grantWaiters(isSelected func(*account) bool) {
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter *account) bool {
		isGranted := isSelected(waiter) && p.tryCharge(waiter, waiter.request)
		if isGranted {
			waiter.request.isGranted <- true
		}
		return isGranted
	})
}

// evictStalledAccounts runs periodically while there are waiters. It evicts a stalled
// overLimitAccount, and stalled accounts in the pool if a waiter would fit there: the largest of the user who has most.
func (p *memoryPool) evictStalledAccounts() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateProtectedBytes()
	p.isCheckScheduled = len(p.waiters) > 0
	stalled := slices.DeleteFunc(slices.Collect(maps.Keys(p.accounts)), func(a *account) bool { return !a.checkStall() })
	if !p.isCheckScheduled {
		p.protectedBytes = 0 // no further check would update it
		return
	}
	time.AfterFunc(stallCheckInterval, p.evictStalledAccounts)
	// A client that the gateway blocks cannot read. It keeps its turn, unless a small command of another client needs its memory.
	if !slices.ContainsFunc(p.waiters, func(a *account) bool {
		return !a.isBlockingClient() && a.byteCount+a.request.byteCount <= maxSmallAccountBytes
	}) {
		stalled = slices.DeleteFunc(stalled, func(a *account) bool { return a != p.overLimitAccount && a.isBlockingClient() })
	}
	excessBytes, userBytes := 0, map[uint32]int{}
	if slices.ContainsFunc(p.waiters, func(a *account) bool { return a.byteCount+a.request.byteCount <= budget.MaxSmallCommandBytes }) {
		excessBytes = -maxStalledPoolBytes
		for _, a := range stalled {
			if a != p.overLimitAccount {
				excessBytes += a.byteCount
				userBytes[a.uid] += a.byteCount
			}
		}
	}
	// An account's priority is what its user still has once the user's larger accounts are evicted.
	slices.SortFunc(stalled, func(first, second *account) int { return cmp.Compare(second.byteCount, first.byteCount) })
	priorities := make(map[*account]int, len(stalled))
	for _, a := range stalled {
		if a != p.overLimitAccount {
			priorities[a] = userBytes[a.uid]
			userBytes[a.uid] -= a.byteCount
		}
	}
	slices.SortStableFunc(stalled, func(first, second *account) int { return cmp.Compare(priorities[second], priorities[first]) })
	for _, a := range stalled {
		if a != p.overLimitAccount {
			if excessBytes <= 0 {
				continue
			}
			excessBytes -= a.byteCount
		}
		p.refuseWaiter(a)
		a.evictStalled()
	}
}

// isBlockingClient reports whether the connection has unread replies, and reads no input because it waits for memory.
func (a *account) isBlockingClient() bool {
	return a.writerCount.Load() > 0 && (a.isAcquiring.Load() || a.needsQueue.Load())
}

// isProtected reports whether the gateway blocks a client that would resend a commit if its connection closed.
func (a *account) isProtected() bool { return a.hasCommitted.Load() && a.isBlockingClient() }

// checkStall ends an interval, and reports whether the client is stalled. The caller holds pool.mutex.
func (a *account) checkStall() bool {
	transferredBytes := a.transferredBytes.Load()
	a.stalledCheckCount++
	isWaiting := (a.clientWaitCount.Load() > 0 || a.isBlockingClient()) && (a == a.pool.overLimitAccount || !a.isProtected())
	if !a.pool.isCheckScheduled || a.byteCount == 0 || !isWaiting || transferredBytes-a.checkedBytes >= minProgressBytes {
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

// growTo waits until the reservation has at least totalBytes, ctx ends or the account is evicted. Only one goroutine of an account may wait.
func (r *reservation) growTo(ctx context.Context, totalBytes int) error {
	a, p, addedBytes := r.account, r.account.pool, totalBytes-r.byteCount
	if addedBytes <= 0 {
		return nil
	}
	a.isAcquiring.Store(true)
	defer a.isAcquiring.Store(false)
	request := memoryRequest{byteCount: addedBytes, isTransient: r.isTransient}
	p.mutex.Lock()
	isGranted := p.tryCharge(a, request) || a.waitForGrant(ctx, request)
	heldBytes := a.byteCount
	p.mutex.Unlock()
	if !isGranted {
		return kv.Errorf(kv.CodeOverloaded, "timed out waiting for %d bytes of memory, which other Redis connections hold", addedBytes)
	}
	// The check follows rebalance, which counts the broker's requests.
	p.rebalance(0)
	if err := p.memoryBudget.CheckCommand(heldBytes, 0); err != nil {
		a.release(addedBytes)
		return kv.Errorf(kv.CodeOverloaded, "%v", err)
	}
	r.byteCount = totalBytes
	return nil
}

// tryGrowTo is growTo for optional memory, and does not wait. It refuses the overLimitAccount while there are waiters.
func (r *reservation) tryGrowTo(totalBytes int) (isGranted bool) {
	a, p, addedBytes := r.account, r.account.pool, totalBytes-r.byteCount
	if addedBytes <= 0 {
		return true
	}
	p.mutex.Lock()
	isAllowed := (p.overLimitAccount != a || len(p.waiters) == 0) && p.memoryBudget.CheckCommand(a.byteCount, addedBytes) == nil
	if isAllowed && p.tryCharge(a, memoryRequest{byteCount: addedBytes}) {
		r.byteCount = totalBytes
	}
	p.mutex.Unlock()
	p.rebalance(0)
	return r.byteCount == totalBytes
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
