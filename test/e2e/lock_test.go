package e2e

import (
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

// startContender returns once the lock's queue has queueLength keys.
func (f *fixture) startContender(brokerNumber, queueLength int) *program {
	contender := f.startProgram(brokerNumber, "rootcast", "lock", "locks/test", "--ttl", "3s", "--", "sh", "-c",
		`printf 'if-version %s %s\nput owner %s\n' "$ROOTCAST_LOCK_KEY" "$ROOTCAST_FENCING_TOKEN" $$ | rootcast txn &&
		echo "fence $ROOTCAST_FENCING_TOKEN;" && read -r line; exit 7`)
	for session := f.openSession(1); ; time.Sleep(10 * time.Millisecond) {
		page, err := session.ListKeyPage(f.Ctx, "locks/test/", "", 10, client.Latest())
		if requireNoError(f.T, err); len(page.Keys) == queueLength {
			return contender
		}
	}
}

func (f *fixture) waitForFencingToken(holder *program) uint64 {
	holder.waitForOutput(";")
	token, err := strconv.ParseUint(regexp.MustCompile(`fence (\d+);`).FindStringSubmatch(holder.getOutput())[1], 10, 64)
	requireNoError(f.T, err)
	return token
}

func TestLockCommandServesContendersInOrder(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 2})
	killed := f.startContender(1, 1)
	firstToken := f.waitForFencingToken(killed)
	interrupted, second, third := f.startContender(2, 2), f.startContender(2, 3), f.startContender(1, 4)
	f.startProgram(1, "rootcast", "lock", "locks/test", "--timeout", "1s", "--", "true").requireExit(75, "was not acquired")
	f.startProgram(1, "rootcast", "lock", "locks/test", "true").requireExit(2, "-- before PROGRAM")
	interrupted.sendSignal(syscall.SIGINT)
	interrupted.requireExit(130, "the program was not started")
	keyCount, err := f.openSession(1).Count(f.Ctx, "locks/test/", client.Latest())
	if requireNoError(t, err); keyCount != 3 {
		t.Errorf("the queue has %d keys after an interrupt, expected 3", keyCount)
	}
	if output := second.getOutput() + third.getOutput(); output != "" {
		t.Fatalf("a contender printed %q while the lock was held", output)
	}
	killed.sendSignal(syscall.SIGKILL)
	secondToken := f.waitForFencingToken(second)
	if output := third.getOutput(); output != "" {
		t.Fatalf("the third contender printed %q before its turn", output)
	}
	second.sendLine("")
	second.requireExit(7)
	if thirdToken := f.waitForFencingToken(third); firstToken >= secondToken || secondToken >= thirdToken {
		t.Errorf("fencing tokens are %d, %d and %d, expected them to grow", firstToken, secondToken, thirdToken)
	}
	third.sendLine("")
	third.requireExit(7)
	f.requireNoKeys("locks/")
}

func TestLockCommandPassesTokenBesideAnotherSessionFile(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	directory := t.TempDir()
	f.startProgram(1, "sh", "-c", `ROOTCAST_SESSION="$1/program" rootcast lock locks/test --session "$1/lock" -- printenv ROOTCAST_TOKEN`, "sh", directory).requireExit(0)
}

// The lease outlives the lock's key, and is not renewed within the test.
func TestLockCommandKillsProgramWithoutItsKey(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	holder := f.startProgram(1, "rootcast", "lock", "locks/test", "--ttl", "1h", "--", "sh", "-c", descendantsShell+"read -r line")
	descendants := holder.readDescendants()
	_, err := f.openSession(1).DeletePrefix(f.Ctx, "locks/")
	requireNoError(t, err)
	holder.requireExit(1, "the lock was lost")
	requireReaped(t, descendants)
}
