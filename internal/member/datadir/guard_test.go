package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/storage"
)

func TestStoreWritesNothingToReplacedDirectory(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	retainer, path := &LockRetainer{FS: vfs.Default}, filepath.Join(t.TempDir(), "data")
	defer retainer.ReleaseLock()
	options := storage.Options{FS: retainer, Directory: path, WitnessFS: vfs.NewMem()}
	store, err := storage.Create(options, storage.Seed{})
	requireNoError(err)
	requireNoError(os.Rename(path, path+".volume"))
	requireNoError(os.Mkdir(path, 0o700))
	// The entry needs a new segment.
	err = store.Append(nil, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: make([]byte, 1<<20)}})
	if err == nil || !strings.Contains(err.Error(), "unmounted") {
		t.Errorf("Append returned %v, expected an error about the directory", err)
	}
	requireNoError(store.Close())
	if files, err := os.ReadDir(path); err != nil || len(files) > 0 {
		t.Errorf("the other directory has the files %v and the error %v, expected neither", files, err)
	}
	options.Directory = path + ".volume"
	store, err = storage.Open(options)
	requireNoError(err)
	requireNoError(store.Close())
	options.Directory = path
	store, err = storage.Create(options, storage.Seed{})
	requireNoError(err)
	requireNoError(store.Close())
}
