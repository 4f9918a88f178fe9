package storage

import (
	"errors"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// HistoryName is the file in the witness directory that lists the stores that the machine has held since it booted.
const HistoryName = "stores"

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
func ListHeldStores(options Options) []kv.StoreID {
	stores := directory{options.WitnessFS, options.WitnessDirectory}.readHistory().ListIDs()
	path := options.FS.PathJoin(options.Directory)
	parent := directory{options.FS, options.FS.PathDir(path)}
	names, _ := parent.fs.List(parent.path)
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		if suffix, isMatch := strings.CutPrefix(name, parent.fs.PathBase(path)); isMatch && suffix != "" {
			if store := (directory{parent.fs, parent.join(name)}).readStoreID(); store != 0 {
				stores = append(stores, store)
			}
		}
	}
	return stores
}

// readStoreID returns the store of the last readable frame of the log, or 0.
func (d directory) readStoreID() kv.StoreID {
	m, err := d.readManifest()
	if err != nil {
		return 0
	}
	replay := newLogReplay(d, m)
	_ = replay.replaySegments()
	return replay.log.state.Identity.Store
}
