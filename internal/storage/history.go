package storage

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// HistoryName is the file in the witness directory that lists the stores that the machine has held since it booted.
const HistoryName = "stores"

// fileReadTimeout separates a slow disk from an unresponsive file system, for a file of at most one segment.
const fileReadTimeout = 10 * time.Second

type storeHistory struct{ stores kv.StoreList }

// Code implements wire.Layout.
func (h *storeHistory) Code(c *wire.Codec) { c.StoreList(&h.stores) }

// readHistory returns an empty list if the file is absent or invalid.
func (d directory) readHistory() kv.StoreList {
	var history storeHistory
	if content, err := d.readFile(HistoryName); err != nil || decodeEnvelope(content, historyMagic, &history, HistoryName) != nil {
		return kv.StoreList{}
	}
	return history.stores
}

// RecordHeldStore adds store to the file HistoryName.
func RecordHeldStore(options Options, store kv.StoreID) error {
	d := directory{options.WitnessFS, options.WitnessDirectory}
	stores := d.readHistory()
	if stores.Contains(store) {
		return nil
	}
	content := encodeEnvelope(historyMagic, initialFormatVersion, &storeHistory{stores.PrependID(store)})
	return errors.Join(d.fs.MkdirAll(d.path, directoryMode), d.writeFile(HistoryName, content))
}

// ListHeldStores returns the stores of RecordHeldStore, and then those of the data directories that were moved aside, whose
// paths start with options.Directory. It changes nothing, and skips what it cannot read: those directories may be damaged.
func ListHeldStores(options Options, logger *slog.Logger) []kv.StoreID {
	stores := directory{options.WitnessFS, options.WitnessDirectory}.readHistory().ListIDs()
	path := options.FS.PathJoin(options.Directory)
	parent := directory{options.FS, options.FS.PathDir(path)}
	names, _ := parent.fs.List(parent.path)
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		if suffix, isMatch := strings.CutPrefix(name, parent.fs.PathBase(path)); isMatch && suffix != "" {
			if store := (directory{parent.fs, parent.join(name)}).readStoreID(logger); store != 0 {
				stores = append(stores, store)
			}
		}
	}
	return stores
}

// readStoreID returns the store of the last readable frame of the log, or 0.
// A blocked system call cannot be canceled, so its goroutine is abandoned until the call returns.
func (d directory) readStoreID(logger *slog.Logger) (store kv.StoreID) {
	progress, abandoned := make(chan kv.StoreID), make(chan struct{})
	defer close(abandoned)
	go func() {
		defer close(progress)
		m, err := d.readManifest()
		if err != nil {
			return
		}
		replay := newLogReplay(d, m)
		_ = replay.replaySegments(func() {
			select {
			case progress <- replay.log.state.Identity.Store:
			case <-abandoned:
			}
		})
	}()
	for {
		select {
		case next, isOpen := <-progress:
			if !isOpen {
				return store
			}
			store = next
		case <-time.After(fileReadTimeout):
			logger.Warn("a directory does not respond, so a store that it holds may not be recorded", "directory", d.path)
			return store
		}
	}
}
