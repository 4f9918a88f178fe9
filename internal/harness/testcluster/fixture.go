package testcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/model/kv"
)

// Fixture is a cluster and the context of one test. Its methods fail the test on an error.
type Fixture struct {
	*devcluster.Cluster
	T *testing.T
	// Ctx ends after Timeout, or with the test.
	Ctx context.Context
}

// NewFixture returns the fixture of t for cluster, which other tests may share.
func NewFixture(t *testing.T, cluster *devcluster.Cluster) *Fixture {
	return &Fixture{Cluster: cluster, T: t, Ctx: NewContext(t, Timeout)}
}

// KillNodes sends SIGKILL to each node, and waits for its exit.
func (f *Fixture) KillNodes(nodes ...*devcluster.Node) {
	f.T.Helper()
	for _, node := range nodes {
		RequireNoError(f.T, node.Kill())
	}
}

// StartNodes starts each node. It does not wait until they serve.
func (f *Fixture) StartNodes(nodes ...*devcluster.Node) {
	f.T.Helper()
	for _, node := range nodes {
		RequireNoError(f.T, node.Start())
	}
}

// FindLeader waits until there is a leader.
func (f *Fixture) FindLeader() *devcluster.Node {
	f.T.Helper()
	leader, err := f.Leader(f.Ctx)
	RequireNoError(f.T, err)
	return leader
}

// FindFollowers returns the members other than the leader.
func (f *Fixture) FindFollowers() []*devcluster.Node {
	f.T.Helper()
	leader := f.FindLeader()
	return slices.DeleteFunc(slices.Clone(f.Members), func(member *devcluster.Node) bool { return member == leader })
}

// CommitOperations commits operations without conditions.
func (f *Fixture) CommitOperations(session *client.Session, operations ...client.Operation) client.Token {
	f.T.Helper()
	result, err := session.Commit(f.Ctx, client.Txn{Operations: operations})
	RequireNoError(f.T, err)
	return result.Token
}

// ListEntries returns a whole listing.
func (f *Fixture) ListEntries(session *client.Session, prefix string, options ...client.ReadOption) (entries []client.Entry) {
	f.T.Helper()
	for entry, err := range session.List(f.Ctx, prefix, options...) {
		RequireNoError(f.T, err)
		entries = append(entries, entry)
	}
	return entries
}

// WaitForAbsence waits until a read at Latest does not find key.
func (f *Fixture) WaitForAbsence(session *client.Session, key string) {
	f.T.Helper()
	WaitUntil(f.Ctx, f.T, func() error {
		if _, err := session.Get(f.Ctx, key, client.Latest()); !errors.Is(err, client.ErrNotFound) {
			return errors.Join(fmt.Errorf("key %q is not absent", key), err)
		}
		return nil
	})
}

// WaitForStatus returns the first status from connection that passes check.
func (f *Fixture) WaitForStatus(connection *client.Client, check func(client.Status) error) (status client.Status) {
	f.T.Helper()
	WaitUntil(f.Ctx, f.T, func() (err error) {
		if status, err = connection.Status(f.Ctx); err != nil {
			return err
		}
		if err := check(status); err != nil {
			return fmt.Errorf("%w: %+v", err, status)
		}
		return nil
	})
	return status
}

// IsVoting reports whether member is the leader or a follower.
func IsVoting(member kv.MemberStatus) bool {
	return member.Role == kv.RoleLeader || member.Role == kv.RoleFollower
}

// CheckConvergence returns nil if every member votes and has the same root, at minVersion or newer.
func CheckConvergence(status client.Status, minVersion uint64) error {
	for _, member := range status.Members {
		if !IsVoting(member) || member.Version < minVersion || member.RootHash != status.RootHash {
			return fmt.Errorf("%s has not converged at version %d", member.Name, minVersion)
		}
	}
	return nil
}
