//go:build mutation

package node

import (
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holloway.example/rootcast/internal/platform/mutation"
)

const hungDiskPollInterval = 10 * time.Millisecond

// newDataFS returns the real file system, with the disk faults of mutation.Injection.
func newDataFS() vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		injection := mutation.GetInjection()
		for ; injection.IsDiskHung; injection = mutation.GetInjection() {
			time.Sleep(hungDiskPollInterval)
		}
		time.Sleep(injection.DiskDelay)
		if rand.Float64() < injection.DiskErrorRate {
			return syscall.EIO
		}
		return nil
	}))
}
