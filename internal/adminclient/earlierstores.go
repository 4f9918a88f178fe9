package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/config"
	"holloway.example/rootcast/internal/kv"
)

// receiveStores closes the stream of an admin.StoresRequest, and returns its answer, or nil if the member's release does not know it.
func (s *callStream) receiveStores() (stores []kv.StoreID, err error) {
	defer s.close()
	switch err = s.receiveAll(decodeResult(&stores)); {
	case errors.Is(err, kv.ErrInvalidArgument):
		return nil, nil
	case kv.IsRetryable(err):
		return nil, fmt.Errorf("%w; if the member is still reading data directories that were moved aside, move them elsewhere, or stop it", err)
	}
	return stores, err
}

// collectEarlierStores returns mergeStores for the store log and for target, if that accepts a connection.
// It ignores an unreadable log, which must not prevent a repair.
func (c *Client) collectEarlierStores(ctx context.Context, target config.Member) ([]kv.StoreID, error) {
	var reported []kv.StoreID
	if stream, err := c.openStream(ctx, target, admin.StoresRequest{}); err == nil {
		if reported, err = stream.receiveStores(); err != nil && !isIncompatible(err) {
			return nil, fmt.Errorf("nothing changed: %w", err)
		}
	}
	recorded, _ := c.ListRecordedStores()
	return mergeStores(recorded, reported), nil
}

// mergeStores returns the union of the results of ListRecordedStores and receiveStores, in the order of the former.
// It takes one store of each list in turn, so that kv.MaxStoreListLength never drops a list's most recent stores.
func mergeStores(recorded []kv.StoreID, reported ...[]kv.StoreID) (merged []kv.StoreID) {
	lists := append([][]kv.StoreID{slices.Clone(recorded)}, reported...)
	slices.Reverse(lists[0])
	for index := range kv.MaxStoreListLength {
		for _, stores := range lists {
			if index < len(stores) && len(merged) < kv.MaxStoreListLength && !slices.Contains(merged, stores[index]) {
				merged = append(merged, stores[index])
			}
		}
	}
	slices.Reverse(merged)
	return merged
}
