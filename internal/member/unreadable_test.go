package member

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// restartWithUnreadableLog makes reads of the log segments fail until they are moved aside or *isUnreadable is cleared.
func (m *testMember) restartWithUnreadableLog(isUnreadable *bool) {
	m.kill(false)
	m.editConfig = func(config *ReplicaConfig) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch {
			case !*isUnreadable || !strings.HasPrefix(operation.Path, "/data/log-"):
			case operation.Kind == errorfs.OpRename:
				*isUnreadable = false
			case operation.Kind == errorfs.OpFileRead, operation.Kind == errorfs.OpFileReadAt:
				return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
			}
			return nil
		}))
	}
	m.start()
}

func TestMemberWithUnreadableFileRecovers(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.waitForLeader().put("key", []byte("value"))
	c.requireConvergence()
	isUnreadable := true
	c.members[0].restartWithUnreadableLog(&isUnreadable)
	c.waitForLeader().put("other", nil)
	c.requireConvergence()
	if isUnreadable {
		t.Error("the member kept its unreadable log")
	}
}

func TestTransientReadErrorsOfAllMembersLoseNothing(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.waitForLeader().put("key", []byte("value"))
	c.requireConvergence()
	isUnreadable := true
	for _, m := range c.members {
		m.restartWithUnreadableLog(&isUnreadable)
	}
	c.world.Run(10 * time.Second)
	isUnreadable = false
	c.waitForLeader().put("other", nil)
	c.requireConvergence()
}
