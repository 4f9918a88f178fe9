package e2e

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/cli/devcluster"
)

// dialRESPAsUser connects with the effective user ID uid, which it sets only for the calling thread.
func (f *fixture) dialRESPAsUser(brokerNumber int, uid uintptr) *respConnection {
	setEffectiveUID := func(uid uintptr) {
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, 0, uid, 0); errno != 0 {
			f.T.Fatalf("setresuid to user %d: %v", uid, errno)
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setEffectiveUID(uid)
	defer setEffectiveUID(0)
	requireNoError(f.T, unix.Setfsuid(0)) // only root can search the test's directory
	return f.dialRESP(brokerNumber)
}

func TestRedisWatchAbortsOnlyAfterChange(t *testing.T) {
	shared := startFixture(t, addLongRESPTimeout(devcluster.Options{BrokerCount: 2}))
	t.Run("older snapshot", func(t *testing.T) {
		watcher := shared.newSubtestFixture(t).dialRESP(1)
		watcher.runScript("SET state old => +OK")
		token := strings.Trim(watcher.runCommand("ROOTCAST.TOKEN"), `"`)
		watcher.runScript("SET state new => +OK", "WATCH state => +OK", "ROOTCAST.READ AT "+token+" state => [...", "MULTI => +OK", "EXEC => []")
	})
	t.Run("read-only user", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("only root can connect as another user")
		}
		f := shared.newSubtestFixture(t)
		requireNoError(t, tryRootcast(f.Ctx, t, "grant", "54321", "job/1/", "--read-only", "--cluster", f.ClusterFile))
		watcher := f.dialRESPAsUser(1, 54321)
		for _, writer := range []*respConnection{f.dialRESP(1), f.dialRESP(2)} {
			for changedKey, reply := range map[string]string{"job/1/lock": "*-1", "job/1/other": "[]"} {
				watcher.runScript("WATCH job/2/lock => -NOPERM...", "WATCH job/1/lock => +OK")
				writer.runScript("SET " + changedKey + " 1 => +OK")
				writer.runScript("DEL " + changedKey + " => :1")
				watcher.runScript("MULTI => +OK", "EXEC => "+reply, "SET job/1/lock 1 => -NOPERM...")
			}
		}
	})
}
