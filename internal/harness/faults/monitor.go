package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	statusInterval = 200 * time.Millisecond
	statusTimeout  = 2 * time.Second
	pollInterval   = 5 * time.Millisecond
)

// monitor polls the store's status through every broker, so that a fault of one broker does not stop it.
type monitor struct {
	waitTimeout time.Duration
	cancel      context.CancelFunc
	group       sync.WaitGroup

	mutex sync.Mutex
	// status is the last answer, and requestTime is when it was requested.
	status      client.Status
	requestTime time.Time
	leaderName  string
	// divergenceErr is kept, because a restart resets the counter that shows it.
	divergenceErr error
}

func startMonitor(clients []*client.Client, waitTimeout time.Duration) *monitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &monitor{waitTimeout: waitTimeout, cancel: cancel}
	for index, polled := range clients {
		m.group.Go(func() {
			poll.Sleep(ctx, statusInterval*time.Duration(index)/time.Duration(len(clients)))
			for ; ctx.Err() == nil; poll.Sleep(ctx, statusInterval) {
				m.pollStatus(ctx, polled)
			}
		})
	}
	return m
}

func (m *monitor) stop() {
	m.cancel()
	m.group.Wait()
}

func (m *monitor) pollStatus(ctx context.Context, polled *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	requestTime := time.Now()
	status, err := polled.Status(ctx)
	if err != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.status, m.requestTime = status, requestTime
	for _, member := range status.Members {
		if isLeader(member) {
			m.leaderName = member.Name
		}
		if member.Counters["digest_mismatches"] > 0 {
			m.divergenceErr = fmt.Errorf("%s found that its state differs from a peer's", member.Name)
		}
	}
}

// checkDivergence returns an error if any status has shown members with different state at one log index.
func (m *monitor) checkDivergence() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.divergenceErr
}

func (m *monitor) getStatus() client.Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.status
}

// getLeaderName returns the member that was last reported as the leader.
func (m *monitor) getLeaderName() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leaderName
}

// waitForStatus waits up to waitTimeout until check accepts a status that was requested after the call.
func (m *monitor) waitForStatus(ctx context.Context, check func(client.Status) error) error {
	startTime, err := time.Now(), errors.New("no broker returned a status")
	waitUntil(ctx, m.waitTimeout, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.requestTime.After(startTime) {
			err = check(m.status)
		}
		return err == nil
	})
	if err != nil {
		return fmt.Errorf("after %v: %w", time.Since(startTime).Round(time.Millisecond), err)
	}
	return nil
}

func isLeader(member client.MemberStatus) bool { return member.Role == kv.RoleLeader }

func checkMemberServes(member client.MemberStatus) error {
	if member.Role == kv.RoleRecovering || member.Role == kv.RoleUnreachable {
		return fmt.Errorf("%s has the role %q, expected it to serve", member.Name, member.Role)
	}
	return nil
}

func checkMembersServe(status client.Status) (err error) {
	for _, member := range status.Members {
		err = errors.Join(err, checkMemberServes(member))
	}
	if !slices.ContainsFunc(status.Members, isLeader) {
		err = errors.Join(err, errors.New("no member is the leader"))
	}
	return err
}

func checkMembersAgree(status client.Status) error {
	err := checkMembersServe(status)
	for _, member := range status.Members {
		if member.Version != status.Version || member.RootHash != status.RootHash {
			err = errors.Join(err, fmt.Errorf("%s has root %s at version %d, expected root %s at version %d",
				member.Name, member.RootHash, member.Version, status.RootHash, status.Version))
		}
	}
	return err
}

// waitUntil polls condition until it holds, timeout passes or ctx ends.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !condition() && ctx.Err() == nil {
		poll.Sleep(ctx, pollInterval)
	}
}
