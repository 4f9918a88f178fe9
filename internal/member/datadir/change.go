package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"syscall"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/storage"
)

// unusableFiles describes a data directory that is corrupt. The zero value describes an empty one.
type unusableFiles struct {
	sizes map[string]int64
	// unreadablePath, unless empty, is a file that counts as corrupt only for as long as it cannot be read.
	unreadablePath string
}

// findUnreadablePath returns the data file whose read failed with err because of a bad sector or a
// checksum of the file system, or "" for any other error.
func findUnreadablePath(config *base.Config, err error) string {
	failure, ok := errors.AsType[*fs.PathError](err)
	if ok && failure.Op == "read" && config.FS.PathDir(failure.Path) == config.FS.PathJoin(config.DataDirectory) &&
		(errors.Is(failure, syscall.EIO) || errors.Is(failure, syscall.EBADMSG) || errors.Is(failure, syscall.EUCLEAN)) {
		return failure.Path
	}
	return ""
}

// PollFiles calls onChange if a directory that Open found empty or corrupt has other files now,
// as after a bootstrap, a late mount or a transient read error. It checks at most once in RetryTicks.
func (d *Directory) PollFiles(onChange func()) {
	if d.Store != nil || !d.IsReopenDue() {
		return
	}
	d.reopenTick = d.TickCount + base.RetryTicks
	unusable := d.unusable
	var err error
	d.DiskWorker.Do(func() { err = checkFilesUnchanged(&d.Config, unusable) }, func() {
		if err != nil && d.Store == nil && !d.IsBusy {
			d.Logger.Info("reopening the data directory", "reason", err)
			onChange()
		}
	})
}

func checkFilesUnchanged(config *base.Config, expected unusableFiles) error {
	sizes, err := storage.ListFileSizes(config.BuildStorageOptions())
	if err == nil && !maps.Equal(sizes, expected.sizes) {
		return fmt.Errorf("the files of data directory %q changed after it was opened", config.DataDirectory)
	}
	if err != nil || expected.unreadablePath == "" {
		return err
	}
	file, err := config.FS.Open(expected.unreadablePath)
	if err != nil {
		return err
	}
	_, readErr := io.Copy(io.Discard, struct{ io.Reader }{file}) // The struct hides WriteTo, which reports another Op.
	if err = file.Close(); err == nil && findUnreadablePath(config, readErr) == "" {
		err = fmt.Errorf("the read error of file %q did not repeat", expected.unreadablePath)
	}
	return err
}
