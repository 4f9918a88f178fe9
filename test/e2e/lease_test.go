package e2e

import (
	"regexp"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// grantWithKeys grants a lease that holds keys.
func (f *fixture) grantWithKeys(session *client.Session, ttl time.Duration, keys ...string) *client.Lease {
	f.T.Helper()
	lease, err := session.GrantLease(f.Ctx, ttl)
	requireNoError(f.T, err)
	var txn client.Txn
	for _, key := range keys {
		txn.Operations = append(txn.Operations, client.PutWithLeaseOperation(key, []byte("up"), lease.ID()))
	}
	_, err = session.Commit(f.Ctx, txn)
	requireNoError(f.T, err)
	return lease
}

func TestLeaseLastsWhileRenewed(t *testing.T) {
	const ttl = 5 * time.Second
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	kept := f.grantWithKeys(session, ttl, "kept")
	startTime := time.Now()
	abandoned := f.grantWithKeys(session, ttl, "abandoned/1", "abandoned/2")
	abandoned.Close()
	requireError(t, abandoned.Err(), client.ErrClosed)
	lastVersion := session.Token().Version

	f.WaitForAbsence(session, "abandoned/1")
	if elapsed := time.Since(startTime); elapsed < ttl {
		t.Errorf("the lease expired after %s, expected at least %s", elapsed, ttl)
	}
	if version := session.Token().Version; version != lastVersion+1 || len(f.ListEntries(session, "abandoned/")) > 0 {
		t.Errorf("the store has version %d, expected one commit after %d that deletes both keys", version, lastVersion)
	}
	_, err := session.ResumeLease(f.Ctx, abandoned.ID())
	requireError(t, err, client.ErrLeaseExpired)
	f.requireValue(session, "kept", "up")
	requireNoError(t, kept.Err())

	revoker := f.openSession(1)
	requireNoError(t, revoker.Observe(session.Token()))
	_, err = revoker.RevokeLease(f.Ctx, kept.ID())
	requireNoError(t, err)
	<-kept.Done()
	requireError(t, kept.Err(), client.ErrLeaseExpired)
	_, err = session.Get(f.Ctx, "kept")
	requireError(t, err, client.ErrNotFound)
}

func TestLeaseSurvivesOutageLongerThanTTL(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	lease := f.grantWithKeys(session, 5*time.Second, "alive")
	f.KillNodes(f.Members...)
	<-lease.Done()
	requireError(t, lease.Err(), client.ErrLeaseUnconfirmed)
	f.StartNodes(f.Members...)
	lease, err := session.ResumeLease(f.Ctx, lease.ID())
	requireNoError(t, err)
	f.requireValue(session, "alive", "up", client.Latest())
	lease.Close()
	f.KillNodes(f.FindLeader())
	f.WaitForAbsence(session, "alive")
}

func TestKeyExpiresUnlessOverwritten(t *testing.T) {
	const ttl = time.Second
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	startTime := time.Now()
	_, err := session.Commit(f.Ctx, client.Txn{Operations: []client.Operation{
		client.PutWithTTLOperation("overwritten", nil, ttl), client.PutOperation("overwritten", []byte("permanent")),
		client.PutWithTTLOperation("appended", nil, ttl), client.AppendOperation("appended", []byte("suffix")),
	}})
	requireNoError(t, err)
	f.WaitForAbsence(session, "appended")
	if elapsed := time.Since(startTime); elapsed < ttl {
		t.Errorf("the key expired after %s, expected at least %s", elapsed, ttl)
	}
	f.requireValue(session, "overwritten", "permanent")
	for _, invalid := range []client.Operation{client.PutWithTTLOperation("a", nil, 0), client.PutWithLeaseOperation("a", nil, 0)} {
		_, err = session.Commit(f.Ctx, client.Txn{Operations: []client.Operation{invalid}})
		requireError(t, err, client.ErrInvalidArgument, "of 0")
	}
}

func TestLeaseCommands(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	endpoint := "--endpoint=" + f.getBroker(2).Endpoint
	lease := runRootcast(t, 0, "lease", "grant", "--ttl=1h", endpoint)
	runRootcast(t, 0, "put", "alive", "up", "--lease", lease, endpoint)
	runRootcast(t, 0, "lease", "renew", lease, endpoint)
	runRootcast(t, 0, "get", "alive", endpoint)
	runRootcast(t, 0, "lease", "revoke", lease, endpoint)
	runRootcast(t, 1, "get", "alive", endpoint)
	requireContains(t, runRootcast(t, 1, "lease", "keep-alive", lease, endpoint), "lease expired")
	requireContains(t, runRootcast(t, 1, "put", "alive", "up", "--lease", lease, endpoint), "lease expired")
	requireContains(t, runRootcast(t, 2, "put", "alive", "up", "--lease=", endpoint), "--lease is set but empty")
	requireContains(t, runRootcast(t, 2, "lease", "revoke", "0000000000000001.1", endpoint), "wrong store")
	requireContains(t, runRootcast(t, 2, "lease", "grant", "--ttl=1ms", endpoint), "TTL 1ms")

	runRootcast(t, 0, "put", "expiring", "up", "--ttl=10ms", endpoint)
	f.WaitForAbsence(f.openSession(1), "expiring")

	runScript := func(expectedStatus int, script string) string {
		return runRootcast(t, expectedStatus, "lease", "run", endpoint, "--", "sh", "-c", script, testcluster.BuildBinary(t), endpoint)
	}
	runScript(7, `"$0" put "$1" alive up --lease "$ROOTCAST_LEASE" && exit 7`)
	runRootcast(t, 1, "get", "alive", endpoint)
	requireContains(t, runScript(1, `"$0" lease revoke "$1" "$ROOTCAST_LEASE" && exec sleep 600`), "lease expired")
}

func TestLeaseRunEndsAllDescendants(t *testing.T) {
	startHolder := func(f *fixture) (*program, []manifestNode) {
		// Descriptor 3 is inherited from the caller.
		holder := f.startProgram(1, "sh", "-c", `exec rootcast lease run sh -c "$0" 3>&1`,
			descendantsShell+`echo "lease $ROOTCAST_LEASE held" >&3; read -r line; exit 7`)
		holder.waitForOutput("held")
		return holder, holder.readDescendants()
	}
	startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1}).runParallelSubtests(map[string]func(*fixture){
		"lease lost": func(f *fixture) {
			holder, descendants := startHolder(f)
			lease := regexp.MustCompile(`lease (\S+) held`).FindStringSubmatch(holder.getOutput())[1]
			f.startProgram(1, "rootcast", "lease", "revoke", lease).requireExit(0)
			holder.waitForOutput("lease expired")
			requireReaped(f.T, descendants)
			holder.requireExit(1)
		},
		"program exited": func(f *fixture) {
			holder, descendants := startHolder(f)
			holder.requireExit(7)
			requireReaped(f.T, descendants)
		},
		"command killed": func(f *fixture) {
			holder, descendants := startHolder(f)
			requireNoError(f.T, holder.command.Process.Kill())
			waitForExit(f.T, descendants...)
		},
	})
}

// The second leader holds the earlier lease, so only the version of the leader's key orders the leaders.
func TestLeaderKeyVersionIsFencingToken(t *testing.T) {
	const leaderKey = "leader"
	f := startFixture(t, describeSmallTree())
	standby, leader := f.openSession(1), f.openSession(2)
	earlierLease, err := standby.GrantLease(f.Ctx, time.Hour)
	requireNoError(t, err)
	laterLease, err := leader.GrantLease(f.Ctx, time.Hour)
	requireNoError(t, err)
	electLeader := func(session *client.Session, lease *client.Lease) (fencingToken uint64) {
		result, err := session.Commit(f.Ctx, client.Txn{
			Conditions: []client.Condition{client.IfAbsent(leaderKey)},
			Operations: []client.Operation{client.PutWithLeaseOperation(leaderKey, nil, lease.ID())},
		})
		requireNoError(t, err)
		return result.Token.Version
	}
	writeAsLeader := func(session *client.Session, fencingToken uint64) error {
		_, err := session.Commit(f.Ctx, client.Txn{
			Conditions: []client.Condition{client.IfVersion(leaderKey, fencingToken)},
			Operations: []client.Operation{client.PutOperation("state", nil)},
		})
		return err
	}

	deposedToken := electLeader(leader, laterLease)
	requireNoError(t, writeAsLeader(leader, deposedToken))
	_, err = laterLease.Revoke(f.Ctx)
	requireNoError(t, err)
	currentToken := electLeader(standby, earlierLease)
	if earlierLease.ID() >= laterLease.ID() {
		t.Fatalf("the new leader has lease %d, expected a lower ID than the deposed leader's %d", earlierLease.ID(), laterLease.ID())
	}
	if currentToken <= deposedToken {
		t.Errorf("the new leader has fencing token %d, expected more than the deposed leader's %d", currentToken, deposedToken)
	}
	requireError(t, writeAsLeader(leader, deposedToken), client.ErrConditionFailed)
	requireNoError(t, writeAsLeader(standby, currentToken))
}
