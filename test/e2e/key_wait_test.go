package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
)

func TestStaleKeyWaitDoesNotEstablishSessionFile(t *testing.T) {
	f := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	path := filepath.Join(t.TempDir(), "session")
	waiter := f.startProgram(1, "rootcast", "get", "ready", "--wait", "--eventual", "--timeout", "2m", "--session", path)
	time.Sleep(2 * time.Second) // The command should find the key absent. It must pass either way.
	f.putValue(f.openSession(1), "ready", "1")
	waiter.requireExit(0, "1")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	if strings.Contains(string(content), `"is_established":true`) {
		t.Errorf("the session's next default read would not be at Latest: %s", content)
	}
}
