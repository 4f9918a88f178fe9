package datadir

import (
	"fmt"
	"maps"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/storage"
)

// PollFiles calls onChange if a directory that Open found empty or corrupt has other files now,
// as after a bootstrap or a late mount. It checks at most once in RetryTicks.
func (d *Directory) PollFiles(onChange func()) {
	if d.Store != nil || !d.IsReopenDue() {
		return
	}
	d.reopenTick = d.TickCount + base.RetryTicks
	expectedSizes := d.unusableFileSizes
	var err error
	d.DiskWorker.Do(func() { err = checkFilesUnchanged(&d.Config, expectedSizes) }, func() {
		if err != nil && d.Store == nil && !d.IsBusy {
			d.Logger.Info("reopening the data directory", "reason", err)
			onChange()
		}
	})
}

func checkFilesUnchanged(config *base.Config, expectedSizes map[string]int64) error {
	sizes, err := storage.ListFileSizes(config.BuildStorageOptions())
	if err == nil && !maps.Equal(sizes, expectedSizes) {
		return fmt.Errorf("the files of data directory %q changed after it was opened", config.DataDirectory)
	}
	return err
}
