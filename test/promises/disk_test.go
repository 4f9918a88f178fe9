package promises

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/platform/poll"
)

// refusalTimeout is the deadline of a call that is expected to run out of time. It spans several elections.
const refusalTimeout = 3 * time.Second

// findMembers returns the three members, by role.
func (f *fixture) findMembers() (leader, follower, otherFollower *devcluster.Node) {
	f.T.Helper()
	leader = f.FindLeader()
	followers := slices.DeleteFunc(slices.Clone(f.Members), func(member *devcluster.Node) bool { return member == leader })
	return leader, followers[0], followers[1]
}

// listFiles returns the paths of member's data files whose names start with prefix, oldest first.
func (f *fixture) listFiles(member *devcluster.Node, prefix string) []string {
	f.T.Helper()
	paths, err := filepath.Glob(filepath.Join(member.DataDirectory, prefix+"*"))
	requireNoError(f.T, err)
	return paths
}

func (f *fixture) requireKeys(session *client.Session, keys []string, options ...client.ReadOption) {
	f.T.Helper()
	entries, err := session.GetMany(f.Ctx, keys, options...)
	requireNoError(f.T, err)
	for _, entry := range entries {
		if !entry.Found {
			f.T.Fatalf("key %q is absent in snapshot %s", entry.Key, entry.Snapshot)
		}
	}
}

// requireNoCommit requires that a write is not acknowledged.
func (f *fixture) requireNoCommit(session *client.Session) {
	f.T.Helper()
	ctx, cancel := context.WithTimeout(f.Ctx, refusalTimeout)
	defer cancel()
	if token, err := session.Put(ctx, "unacknowledged", nil); !client.IsRetryable(err) && !errors.Is(err, client.ErrOutcomeUnknown) {
		f.T.Fatalf("without a sound majority, a commit returned %s and error %v, expected a retryable error or an unknown outcome", token, err)
	}
}

func TestMemberWithMissingDataIsRepairedBeforeItVotes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		filePrefix      string
		memberArguments []string
		// expectedLog is in the member's log once its files with filePrefix are in use.
		expectedLog string
		// The files from firstRemovedIndex on are removed, except for the last. A checkpoint has two or more, and any other may be unused.
		firstRemovedIndex int
	}{
		"hole in the log":         {filePrefix: "log-", firstRemovedIndex: 1},
		"missing checkpoint part": {"checkpoint-", []string{"--checkpoint-bytes=16384"}, "wrote a checkpoint", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, devcluster.Options{BrokerCount: 1, ExtraMemberArguments: test.memberArguments})
			leader, damaged, lagging := f.findMembers()
			f.KillNodes(lagging)
			session := f.openSession()
			var keys []string
			for len(f.listFiles(damaged, test.filePrefix)) < 3 || !strings.Contains(damaged.ReadLogTail(100), test.expectedLog) {
				operations, added := buildPuts(fmt.Sprintf("key/%d/", len(keys)), 50, []byte(strings.Repeat("v", 2000)))
				f.CommitOperations(session, operations...)
				keys = append(keys, added...)
				poll.Sleep(f.Ctx, pollInterval)
			}
			f.KillNodes(leader, damaged)
			paths := f.listFiles(damaged, test.filePrefix)
			for _, path := range paths[test.firstRemovedIndex : len(paths)-1] {
				requireNoError(f.T, os.Remove(path))
			}
			f.StartNodes(damaged, lagging)
			waitUntil(f.Ctx, f.T, func() error {
				if tail := damaged.ReadLogTail(100); !strings.Contains(tail, "corrupt") {
					return fmt.Errorf("%s reports no corruption:\n%s", damaged.Name, tail)
				}
				return nil
			})
			f.requireNoCommit(f.openSession())

			f.StartNodes(leader)
			f.waitForVoters(session.Token().Version)
			f.KillNodes(leader)
			f.requireKeys(f.openSession(), keys)
		})
	}
}

func TestFullDiskCostsLeadershipAndNoWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{BrokerCount: 1})
	full, follower, _ := f.findMembers()
	limitFileSize := func(limitBytes uint64) {
		requireNoError(f.T, unix.Prlimit(full.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: unix.RLIM_INFINITY}, nil))
	}
	session := f.openSession()
	limitFileSize(0)
	f.CommitOperations(session, client.PutOperation("during", nil))
	waitUntil(f.Ctx, f.T, func() error {
		leader, err := f.Leader(f.Ctx)
		if leader == full {
			return fmt.Errorf("%s still leads with a full disk", full.Name)
		}
		return err
	})
	f.KillNodes(follower)
	f.requireNoCommit(session)
	limitFileSize(unix.RLIM_INFINITY)
	f.CommitOperations(session, client.PutOperation("after", nil))
	f.requireKeys(f.openSession(), []string{"during", "after"})
}

// The broker has no root, so its first comes from the member, which has no peer to catch up from.
func TestRestartedMemberServesNothingBeforeItsReplay(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{BrokerCount: 1})
	leader, _, _ := f.findMembers()
	session := f.openSession()
	operations, keys := buildPuts("key/", 5000, nil)
	f.CommitOperations(session, operations...)
	// The sync of this commit records that the previous one is committed.
	f.waitForVoters(session.Token().Version)
	f.CommitOperations(session, client.PutOperation("last", nil))
	f.waitForVoters(f.CommitOperations(session, client.DeleteOperation("last")).Version)
	f.KillNodes(f.Nodes()...)
	f.StartNodes(f.Brokers[0], leader)
	f.requireKeys(f.openSession(), keys, client.Eventual())
}
