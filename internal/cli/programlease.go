package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/bootclock"
)

const (
	// terminationTimeout is the time from SIGTERM to SIGKILL for a program that is not preempted.
	terminationTimeout = 5 * time.Second
	// leaseMargin is the time from a programLease's deadline until the store may expire it. SIGKILL has 2 s to take effect.
	leaseMargin = terminationTimeout + 2*time.Second
	// watchdogDelay is the time from that deadline until the kernel kills a supervisor that has not begun to send SIGKILL.
	watchdogDelay = terminationTimeout + time.Second
)

// programLease is the lease of "lease run". Its own Lease is closed before the program starts, since that would renew too late for deadline.
type programLease struct {
	*client.Lease
	session *client.Session
	// ttl is the store's TTL less leaseMargin.
	ttl time.Duration
	// deadline is ttl after the last successful grant or renewal was sent.
	deadline bootclock.Time
	// lock is the lock of the command "lock", or nil. Its key can end while the lease goes on.
	lock *client.Lock
}

func grantProgramLease(ctx context.Context, session *client.Session, ttl time.Duration) (*programLease, error) {
	if ttl < client.MinLeaseTTL || ttl > client.MaxTTL {
		return nil, fmt.Errorf("--ttl is %s: expected %s to %s", ttl, client.MinLeaseTTL, client.MaxTTL)
	}
	ttl = min(ttl, client.MaxTTL-leaseMargin)
	// A lease that nobody knows has no keys, and expires. So a grant with an unknown outcome has no effect.
	for {
		deadline := bootclock.Now().Add(ttl)
		granted, err := session.GrantLease(ctx, ttl+leaseMargin)
		switch {
		case !errors.Is(err, client.ErrOutcomeUnknown):
			return &programLease{Lease: granted, session: session, ttl: ttl, deadline: deadline}, err
		case ctx.Err() != nil:
			return nil, fmt.Errorf("%w: no lease was confirmed, so the program was not started: %s", client.ErrUnavailable, err.Error())
		}
	}
}

// replaceLease revokes the Lease, and grants another. It leaves l unchanged after an error.
func (l *programLease) replaceLease(ctx context.Context) error {
	_, err := l.Revoke(ctx)
	for errors.Is(err, client.ErrOutcomeUnknown) && ctx.Err() == nil {
		_, err = l.Revoke(ctx)
	}
	if err != nil {
		return err
	}
	granted, err := grantProgramLease(ctx, l.session, l.ttl)
	if err == nil {
		*l = *granted
	}
	return err
}

// takeOverRenewals closes the Lease, and makes deadline recent enough to start a program.
func (l *programLease) takeOverRenewals(ctx context.Context) error {
	l.Close()
	// The first renewal may have waited for the end of an outage, and its deadline counts from its start.
	for range 2 {
		if bootclock.Now() < l.getRenewalTime() {
			break
		}
		if err := l.renewOnce(ctx); err != nil {
			return err
		}
	}
	return nil
}

// getRenewalTime leaves two thirds of ttl for the retries of a renewal. The jitter spreads the renewals of a job's leases.
func (l *programLease) getRenewalTime() bootclock.Time {
	return l.deadline.Add(-l.ttl*2/3 - rand.N(l.ttl/48))
}

func (l *programLease) renewOnce(ctx context.Context) error {
	deadline := bootclock.Now().Add(l.ttl)
	resumed, err := l.session.ResumeLease(ctx, l.ID())
	if err != nil {
		return err
	}
	resumed.Close()
	if l.lock != nil {
		// The key may have been deleted by the renewal's version, which the session now has. Below feature level 8, a renewal also succeeds without the key's grant.
		if err := checkLockKey(ctx, l.session, l.lock); err != nil {
			return err
		}
	}
	l.deadline = deadline
	return nil
}

// keepAlive renews the lease, and passes each new deadline to onDeadline. It returns nil when ctx ends, or an error once the lease or its lock may be lost.
func (l *programLease) keepAlive(ctx context.Context, onDeadline func(bootclock.Time)) error {
	ctx, stopWatch := context.WithCancel(ctx)
	defer stopWatch()
	if l.lock == nil {
		return l.renewRepeatedly(ctx, onDeadline)
	}
	watchErrors := make(chan error, 1)
	go func() {
		if err := watchLockKey(ctx, l.session, l.lock); err != nil {
			watchErrors <- err
			stopWatch()
		}
	}()
	if err := l.renewRepeatedly(ctx, onDeadline); err != nil || len(watchErrors) == 0 {
		return err
	}
	return <-watchErrors
}

func (l *programLease) renewRepeatedly(ctx context.Context, onDeadline func(bootclock.Time)) error {
	for {
		renewalDue, stopTimer := bootclock.WithDeadline(ctx, l.getRenewalTime())
		<-renewalDue.Done()
		if stopTimer(); ctx.Err() != nil {
			return nil
		}
		renewalContext, cancel := bootclock.WithDeadline(ctx, l.deadline)
		err := l.renewOnce(renewalContext)
		cancel()
		switch {
		case err == nil:
			onDeadline(l.deadline)
		case ctx.Err() != nil:
			return nil
		case client.IsRetryable(err):
			return fmt.Errorf("%w; last error: %s", l.describeUnconfirmed(), err.Error())
		default:
			return err
		}
	}
}

func (l *programLease) describeUnconfirmed() error {
	return fmt.Errorf("%w: lease %d was not renewed within --ttl %s", client.ErrLeaseUnconfirmed, l.ID(), l.ttl)
}

// termination tells when a program's processes get SIGTERM and SIGKILL.
type termination struct {
	terminated, killed context.Context
	terminate, kill    context.CancelFunc
	// isExpired means that a deadline has passed.
	isExpired atomic.Bool
	timer     *bootclock.Timer
}

func newTermination() *termination {
	t := new(termination)
	t.killed, t.kill = context.WithCancel(context.Background())
	t.terminated, t.terminate = context.WithCancel(t.killed)
	return t
}

// start calls terminate now, and kill terminationTimeout after startTime.
func (t *termination) start(startTime bootclock.Time) {
	t.terminate()
	bootclock.AfterFunc(startTime.Add(terminationTimeout), t.kill)
}

// setDeadline replaces the time at which the termination starts by itself. Calls must not be concurrent.
func (t *termination) setDeadline(deadline bootclock.Time) {
	if t.timer != nil {
		t.timer.Stop()
	}
	t.timer = bootclock.AfterFunc(deadline, func() {
		t.isExpired.Store(true)
		t.start(deadline)
	})
}
