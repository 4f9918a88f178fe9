package adminclient

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"holloway.example/rootcast/internal/kv"
)

// storeLogName is a file beside the administrator's credentials. Each line is the ID of a store that a restore or
// a forced recovery has created. Unlike the answers to an admin.StoresRequest, it survives the loss of every node.
const storeLogName = "stores.log"

// RecordStore appends store to the store log. A Client from New has no such file.
func (c *Client) RecordStore(store kv.StoreID) error {
	if c.storeLogPath == "" {
		return nil
	}
	file, err := os.OpenFile(c.storeLogPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, store)
	return errors.Join(err, file.Sync(), file.Close())
}

// ListRecordedStores returns the last kv.MaxStoreListLength valid lines of the store log, oldest first.
func (c *Client) ListRecordedStores() (stores []kv.StoreID, err error) {
	content, err := os.ReadFile(c.storeLogPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for line := range strings.FieldsSeq(string(content)) {
		if store, err := strconv.ParseUint(line, 16, 64); err == nil {
			stores = append(stores, kv.StoreID(store))
		}
	}
	return stores[max(0, len(stores)-kv.MaxStoreListLength):], nil
}
