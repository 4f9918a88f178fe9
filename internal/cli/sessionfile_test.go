package cli

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestConcurrentSavesMerge(t *testing.T) {
	const processCount = 16
	path := filepath.Join(t.TempDir(), "session")
	var group sync.WaitGroup
	for rank := range processCount {
		group.Go(func() {
			file, err := loadSessionFile(t.Context(), path)
			if err != nil {
				t.Error(err)
				return
			}
			// Every rank joins a round, and the odd ones resolve it.
			state := file.state
			state.Token, state.IsEstablished = client.Token{Store: 1, Version: uint64(rank)}, rank == 3
			state.Barriers = append(state.Barriers, client.BarrierRound{Name: []byte("barrier"), Rank: rank, Round: 5})
			err = file.save(t.Context(), state)
			if rank%2 == 1 {
				state.Barriers = state.Barriers[:len(state.Barriers)-1]
				err = errors.Join(err, file.save(t.Context(), state))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	file, err := loadSessionFile(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	if state := file.state; state.Token.Version != processCount-1 || !state.IsEstablished || len(state.Barriers) != processCount/2 {
		t.Errorf("merged state is %+v", state)
	}
	err = file.save(t.Context(), client.SessionState{Token: client.Token{Store: 2, Version: 99}})
	if !errors.Is(err, client.ErrWrongStore) {
		t.Errorf("saving another store's token: error is %v", err)
	}
}

func TestCorruptSessionFileIsRejected(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "session")
	for _, contents := range []string{"garbage", "\x00\x00", "{}", "null", `{"format":2}`, `{"format":1,"token":"1.2"}`, `{"format":1,"tok`} {
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := loadSessionFile(t.Context(), path); getExitStatus(err) != exitFinalError {
			t.Errorf("contents %q: error is %v", contents, err)
		}
	}
	for _, path := range []string{directory, filepath.Join(directory, "absent", "session")} {
		if _, err := loadSessionFile(t.Context(), path); getExitStatus(err) != exitFinalError {
			t.Errorf("path %q: error is %v", path, err)
		}
	}
}

func TestSessionFileIgnoresAnotherUsersLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "session")
	lock := flock.New(path + ".lock")
	defer lock.Close()
	testcluster.RequireNoError(t, lock.Lock())
	ctx := testcluster.NewContext(t, 100*time.Millisecond)
	if _, err := loadSessionFile(ctx, path); !client.IsRetryable(err) {
		t.Errorf("with the user's own lock held, the error is %v, expected a retryable one", err)
	}
	if err := os.Chown(lock.Path(), os.Geteuid()+1, -1); err != nil {
		t.Skipf("changing a file's owner needs root: %v", err)
	}
	_, err := loadSessionFile(testcluster.NewContext(t, sessionLockTimeout), path)
	testcluster.RequireNoError(t, err)
}

// The file system is full at each save, although it was not at the load.
func TestSaveOnFullDiskLeavesNoOlderToken(t *testing.T) {
	directory := t.TempDir()
	enterMountNamespace(t)
	testcluster.RequireNoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=64k"))
	defer func() { testcluster.RequireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) }()
	path, fillerPath := filepath.Join(directory, "session"), filepath.Join(directory, "filler")
	saveOnFullDisk := func(state client.SessionState) (loaded *sessionFile, loadErr error) {
		file, err := loadSessionFile(t.Context(), path)
		testcluster.RequireNoError(t, err)
		testcluster.RequireNoError(t, file.save(t.Context(), client.SessionState{Token: client.Token{Store: 1, Version: state.Token.Version - 1}}))
		_ = os.WriteFile(fillerPath, make([]byte, 1<<20), 0o600)
		_ = file.save(t.Context(), state)
		testcluster.RequireNoError(t, os.Remove(fillerPath))
		return loadSessionFile(t.Context(), path)
	}
	token := client.Token{Store: 1, Version: 10}
	if file, err := saveOnFullDisk(client.SessionState{Token: token}); err != nil || file.state.Token != token {
		t.Errorf("the session is %+v and the error is %v, expected token %s", file, err, token)
	}
	// These rounds need another block.
	large := client.SessionState{Token: client.Token{Store: 1, Version: 20}, Barriers: []client.BarrierRound{{Name: make([]byte, 1<<16)}}}
	if _, err := saveOnFullDisk(large); getExitStatus(err) != exitFinalError {
		t.Errorf("after a lost round, the error is %v, expected a corrupt file", err)
	}
}

// enterMountNamespace moves the test's thread, which ends with the test, to a private mount namespace.
func enterMountNamespace(t *testing.T) {
	runtime.LockOSThread()
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skipf("cannot create a mount namespace: %v", err)
	}
	if err := syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""); err != nil {
		t.Skipf("cannot make the mounts private: %v", err)
	}
}

func TestBindMountedSessionFileIsRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "session")
	if _, err := loadSessionFile(t.Context(), path); err != nil {
		t.Fatal(err)
	}
	enterMountNamespace(t)
	if err := syscall.Mount(path, path, "", syscall.MS_BIND, ""); err != nil {
		t.Fatal(err)
	}
	if _, err := loadSessionFile(t.Context(), path); err == nil || !strings.Contains(err.Error(), "is a mount point") {
		t.Errorf("error is %v, expected a refusal of the mount point", err)
	}
	if err := syscall.Unmount(path, syscall.MNT_DETACH); err != nil {
		t.Error(err)
	}
}

// The lock's holder writes an older token after the save has timed out.
func TestSaveWithoutLockLeavesNoOlderToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "session")
	loadFile := func() *sessionFile {
		file, err := loadSessionFile(t.Context(), path)
		testcluster.RequireNoError(t, err)
		return file
	}
	for index, lockedPath := range []string{path, path + ".lock"} {
		holder, writer, lock := loadFile(), loadFile(), flock.New(lockedPath)
		older, newer := client.Token{Store: 1, Version: uint64(10*index + 1)}, client.Token{Store: 1, Version: uint64(10*index + 2)}
		testcluster.RequireNoError(t, lock.Lock())
		writer.lockTimeout = 0
		if err := writer.save(t.Context(), client.SessionState{Token: newer, IsEstablished: true}); !client.IsRetryable(err) {
			t.Errorf("with %s locked, the error is %v, expected a retryable one", lockedPath, err)
		}
		testcluster.RequireNoError(t, lock.Close())
		testcluster.RequireNoError(t, holder.save(t.Context(), client.SessionState{Token: older, IsEstablished: true}))
		if token := loadFile().state.Token; token != newer {
			t.Errorf("after %s was locked, the token is %s, expected %s", lockedPath, token, newer)
		}
	}
	testcluster.RequireNoError(t, os.Truncate(path, 0))
	if token := loadFile().state.Token; !token.IsZero() {
		t.Errorf("after the file was emptied, the token is %s, expected none", token)
	}
	testcluster.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	if loadFile().state.Token.IsZero() {
		t.Error("an empty file that predates the failed save has no token, expected the unsaved one")
	}
	testcluster.RequireNoError(t, os.Remove(path))
	if token := loadFile().state.Token; !token.IsZero() {
		t.Errorf("after the file was deleted, the token is %s, expected none", token)
	}
}
