package simulated

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// sectorBytes is the unit that a power loss writes completely or not at all.
const sectorBytes = 512

var errProcessDead = errors.New("the process is dead")

// Disk is a filesystem that outlives processes. Unsynced writes survive the death
// of a process, as they do in the page cache, and may not survive CutPower.
type Disk struct {
	// Inject, unless nil, runs before each operation, and fails it by returning an
	// error. If it kills the process, the operation does not happen.
	Inject func(operation errorfs.Op) error

	random *rand.Rand
	files  *vfs.MemFS
	// unsyncedPath names the last file that was written in place, until it is synced.
	unsyncedPath   string
	unsyncedOffset int64
}

// NewDisk returns an empty disk.
func (w *World) NewDisk() *Disk { return &Disk{random: w.Random, files: vfs.NewCrashableMem()} }

// Mount returns the disk as process sees it. Every operation fails once process is dead.
func (d *Disk) Mount(process *Process) vfs.FS {
	return &mount{FS: errorfs.Wrap(d.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		var err error
		if d.Inject != nil && !process.isDead {
			err = d.Inject(operation)
		}
		switch {
		case process.isDead:
			return errProcessDead
		case err != nil:
		case operation.Kind == errorfs.OpFileWriteAt:
			d.unsyncedPath, d.unsyncedOffset = operation.Path, operation.Offset
		case operation.Kind == errorfs.OpFileSyncData && operation.Path == d.unsyncedPath:
			d.unsyncedPath = ""
		}
		return err
	}))}
}

// mount keeps one file lock for each process, since a MemFS would keep that of a dead one.
type mount struct {
	vfs.FS
	isLocked bool
}

func (m *mount) Lock(string) (io.Closer, error) {
	if m.isLocked {
		return nil, syscall.EAGAIN
	}
	m.isLocked = true
	return m, nil
}

// Close releases the lock.
func (m *mount) Close() error {
	m.isLocked = false
	return nil
}

// Clone returns a new disk with the synced content of d.
func (d *Disk) Clone() *Disk {
	return &Disk{random: d.random, files: d.files.CrashClone(vfs.CrashCloneCfg{})}
}

// Restore replaces the content of d, which no live process may have mounted, by that of backup.
func (d *Disk) Restore(backup *Disk) { d.files, d.unsyncedPath = backup.Clone().files, "" }

// CutPower keeps none of the unsynced writes, all of them, or random sectors of the
// last one. No live process may have mounted the disk.
func (d *Disk) CutPower() {
	cached, tornPath := d.files, d.unsyncedPath
	d.Restore(d)
	// CrashClone iterates over maps, so it is deterministic only at 0 and 100 percent.
	if d.random.IntN(4) == 0 {
		d.files = cached.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		return
	}
	written, writtenErr := cached.UnsafeGetFileDataBuffer(tornPath)
	synced, syncedErr := d.files.UnsafeGetFileDataBuffer(tornPath)
	if tornPath == "" || writtenErr != nil || syncedErr != nil || d.random.IntN(3) == 0 {
		return
	}
	for offset := 0; offset < min(len(written), len(synced)); offset += sectorBytes {
		if d.random.IntN(2) == 0 {
			copy(synced[offset:], written[offset:min(offset+sectorBytes, len(written))])
		}
	}
	mustSucceed(d.writeFile(tornPath, slices.Clone(synced), false))
}

// CutPowerAndGarblePage keeps no unsynced write, and fills the 4 KiB page in which the last one
// starts with random bytes. No live process may have mounted the disk.
func (d *Disk) CutPowerAndGarblePage() {
	const pageBytes = 4 << 10
	tornPath, start := d.unsyncedPath, int(d.unsyncedOffset)/pageBytes*pageBytes
	d.Restore(d)
	content, err := d.files.UnsafeGetFileDataBuffer(tornPath)
	if tornPath == "" || err != nil {
		return
	}
	content = slices.Clone(content)
	for offset := start; offset < min(start+pageBytes, len(content)); offset++ {
		content[offset] = byte(d.random.Uint32())
	}
	mustSucceed(d.writeFile(tornPath, content, false))
}

// CorruptFile flips a bit of a random file in directory, truncates it or deletes
// it. It returns the file's path, or "" if there is none.
func (d *Disk) CorruptFile(directory string) string {
	names, err := d.files.List(directory)
	if err != nil || len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	path := d.files.PathJoin(directory, names[d.random.IntN(len(names))])
	content, err := d.files.UnsafeGetFileDataBuffer(path)
	if err != nil || len(content) == 0 {
		return ""
	}
	content = slices.Clone(content)
	// Files are preallocated, so the trailing zeros are not corrupted.
	usedBytes := len(content)
	for usedBytes > 1 && content[usedBytes-1] == 0 {
		usedBytes--
	}
	offset := d.random.IntN(usedBytes)
	if d.random.IntN(3) == 0 {
		offset = max(usedBytes-1-d.random.IntN(64), 0)
	}
	switch d.random.IntN(6) {
	case 0:
		mustSucceed(d.files.Remove(path))
	case 1, 2:
		mustSucceed(d.writeFile(path, content[:offset], true))
	default:
		content[offset] ^= 1 << d.random.IntN(8)
		mustSucceed(d.writeFile(path, content, false))
		return path
	}
	parent, err := d.files.OpenDir(directory)
	mustSucceed(err)
	mustSucceed(errors.Join(parent.Sync(), parent.Close()))
	return path
}

func (d *Disk) writeFile(path string, content []byte, shouldTruncate bool) (err error) {
	var file vfs.File
	if shouldTruncate {
		file, err = d.files.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = d.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// mustSucceed panics on an error of the in-memory filesystem, which only a bug here can cause.
func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}
