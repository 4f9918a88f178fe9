package transport

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUnixSocketHasItsModeFromItsCreation(t *testing.T) {
	const umask = 0o022
	defer unix.Umask(unix.Umask(umask))
	path := filepath.Join(t.TempDir(), "socket")
	ctx, cancel := context.WithCancel(t.Context())
	var observer sync.WaitGroup
	defer observer.Wait()
	defer cancel()
	observer.Go(func() {
		for ctx.Err() == nil {
			if file, err := os.Stat(path); err == nil && file.Mode().Perm()&0o666 != 0o666 {
				t.Errorf("the socket had mode %v, which denies some users", file.Mode())
				return
			}
		}
	})
	for range 2000 {
		listener, err := OpenUnixSocket(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := listener.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if actual := unix.Umask(umask); actual != umask {
		t.Errorf("the umask is %#o, expected %#o", actual, umask)
	}
}
