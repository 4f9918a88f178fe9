package operations

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/flow"
)

// rateTest has a session of secondUser on each broker.
type rateTest struct {
	*deployment
	sessions []*client.Session
}

func startRateTest(t *testing.T, selected layout) rateTest {
	r := rateTest{deployment: startDeployment(t, selected)}
	r.runAdminCommand(0, "grant", secondUser, "job/free/")
	user, err := strconv.ParseUint(secondUser, 10, 32)
	requireNoError(t, err)
	for _, broker := range r.Brokers {
		connection, err := client.DialAsUser(r.Ctx, uint32(user), broker.Endpoint)
		requireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		r.sessions = append(r.sessions, connection.NewSession())
	}
	return r
}

// runCalls starts count calls at once, on all brokers, and returns their errors.
func (r rateTest) runCalls(count int, call func(session *client.Session, index int) error) []error {
	errs := make([]error, count)
	var callers sync.WaitGroup
	for index := range count {
		callers.Go(func() { errs[index] = call(r.sessions[index%len(r.sessions)], index) })
	}
	callers.Wait()
	return errs
}

// requireSlowed checks only the least duration, which no load on the machine can lower.
func requireSlowed(t *testing.T, name string, count, rate, burstCount int, write func() error) {
	t.Helper()
	start := time.Now()
	requireNoError(t, write())
	if elapsed, least := time.Since(start), time.Duration(count-1)*time.Second/time.Duration(rate)-time.Duration(burstCount)*flow.RateBurst; elapsed < least {
		t.Errorf("%d calls of %s took %s at a rate of %d, expected at least %s", count, name, elapsed, rate, least)
	}
}

func TestRateCoversEveryWritePath(t *testing.T) {
	const firstCount, count, rate = 90, 60, 100
	r := startRateTest(t, layout{memberCount: 3, brokerCount: 4, fanout: 2})
	r.runAdminCommand(0, "grant", secondUser, "job/1/", "--rate", fmt.Sprint(rate))
	// Each of three members may admit a burst, because a relay's first commits pass a follower while it dials the leader.
	requireSlowed(t, "the first put", firstCount, rate, 4, func() error {
		return errors.Join(r.runCalls(firstCount, func(session *client.Session, index int) error {
			return getError(session.Put(r.Ctx, fmt.Sprint("job/1/first", index), nil))
		})...)
	})
	for _, test := range []struct {
		name string
		call func(session *client.Session, key string, index int) error
	}{
		{"put", func(session *client.Session, key string, _ int) error { return getError(session.Put(r.Ctx, key, nil)) }},
		{"large commit under two grants", func(session *client.Session, key string, _ int) error {
			operations := []client.Operation{client.AddOperation("job/free/counter", 1), client.PutOperation(key, make([]byte, 40<<10))}
			return getError(session.Commit(r.Ctx, client.Txn{Operations: operations}))
		}},
		{"copy", func(session *client.Session, key string, _ int) error {
			return getError(session.Commit(r.Ctx, client.Txn{Operations: []client.Operation{client.CopyOperation("job/free/", key+"/", 1)}}))
		}},
		{"fence", func(session *client.Session, key string, index int) error {
			return getError(session.Fence(r.Ctx, "job/1/fence", index, count, client.PutOperation(key, nil)))
		}},
		{"allgather", func(session *client.Session, _ string, index int) error {
			return getError(session.Allgather(r.Ctx, "job/1/allgather", index, count, []byte("address")))
		}},
	} {
		requireSlowed(t, test.name, count, rate, 2, func() error {
			return errors.Join(r.runCalls(count, func(session *client.Session, index int) error {
				return test.call(session, fmt.Sprint("job/1/", test.name, index), index)
			})...)
		})
	}
	requireSlowed(t, "Pipeline", count, rate, 2, func() error {
		pipeline, err := client.NewPipeline()
		requireNoError(t, err)
		defer pipeline.Close()
		for index := range count {
			txn := client.Txn{Operations: []client.Operation{client.AddOperation("job/1/counter", 1)}}
			pipeline.Commit(r.Ctx, r.sessions[index%len(r.sessions)], txn, func(_ client.CommitResult, commitErr error) { err = errors.Join(err, commitErr) })
		}
		for pipeline.Len() > 0 {
			pipeline.Poll(time.Second)
		}
		return err
	})
	requireContains(t, r.runClientCommand(r.Brokers[0], 0, "get", "--latest", "job/1/counter"), fmt.Sprint(count))
}

func TestRateRefusesNoRenewalAndAppliesNoRefusedWrite(t *testing.T) {
	const count, ttl = 400, 3 * time.Second
	r := startRateTest(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	for _, arguments := range [][]string{{"0"}, {"1.5"}, {"-1"}, {"10000001"}, {"5", "--read-only"}} {
		requireContains(t, r.runAdminCommand(2, append([]string{"grant", secondUser, "job/1/", "--rate"}, arguments...)...), "--rate")
	}
	r.runAdminCommand(0, "grant", secondUser, "job/1/", "--rate", "5/s")
	requireContains(t, r.runAdminCommand(0, "grants"), "RATE", "job/1/     5/s", "job/free/  none")
	requireContains(t, r.runAdminCommand(0, "grants", "--json"), `"prefix":"job/1/","writable":true,"rate":5}`)
	session := r.sessions[1]
	lease, err := session.GrantLease(r.Ctx, ttl)
	requireNoError(t, err)
	defer lease.Close()

	ctx, cancel := context.WithTimeout(r.Ctx, ttl+time.Second)
	defer cancel()
	errs := r.runCalls(count, func(session *client.Session, index int) error {
		if index%2 == 0 {
			return getError(session.Put(r.Ctx, fmt.Sprint("job/free/", index), nil))
		}
		return getError(session.Put(ctx, fmt.Sprint("job/1/", index), nil))
	})
	requireNoError(t, lease.Err())

	r.runAdminCommand(0, "grant", secondUser, "job/1/")
	if output := r.runAdminCommand(0, "grants"); strings.Contains(output, "RATE") {
		t.Errorf("a grant without --rate left a rate:\n%s", output)
	}
	requireNoError(t, errors.Join(r.runCalls(count, func(session *client.Session, _ int) error { return getError(session.Put(r.Ctx, "job/1/last", nil)) })...))
	refusedCount := 0
	for index, err := range errs {
		if index%2 == 0 || err == nil {
			requireNoError(t, err)
		} else if !errors.Is(err, client.ErrOutcomeUnknown) {
			refusedCount++
			requireContains(t, err.Error(), "overloaded", "rate limit")
			if _, err := session.Get(r.Ctx, fmt.Sprint("job/1/", index), client.Latest()); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("reading the key of refused put %d returned %v, expected its absence", index, err)
			}
		}
	}
	if refusedCount == 0 {
		t.Errorf("none of %d puts was refused at a rate of 5", count/2)
	}
}
