package adminclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/config"
	"holloway.example/rootcast/internal/kv"
)

// queryMember is callMember for a request that changes nothing, so a lost connection is retryable.
func (c *Client) queryMember(ctx context.Context, target config.Member, request admin.Request, receive dataReceiver) error {
	stream, err := c.openStream(ctx, target, request)
	if err != nil {
		return err
	}
	defer stream.close()
	return stream.receiveAll(receive)
}

// listMachineStores returns the answer to an admin.StoresRequest, or nil if the release of target does not know it.
func (c *Client) listMachineStores(ctx context.Context, target config.Member) (stores []kv.StoreID, err error) {
	err = c.queryMember(ctx, target, admin.StoresRequest{}, decodeResult(&stores))
	if errors.Is(err, kv.ErrInvalidArgument) {
		return nil, nil
	}
	return stores, err
}

// collectEarlierStores returns mergeStores for the store log and targets.
// It ignores errors: a target need not be running, and an unreadable log must not prevent a repair.
func (c *Client) collectEarlierStores(ctx context.Context, targets ...config.Member) []kv.StoreID {
	timeout := statusTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reported := make([][]kv.StoreID, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() { reported[index], _ = c.listMachineStores(ctx, target) })
	}
	calls.Wait()
	recorded, _ := c.ListRecordedStores()
	return mergeStores(recorded, reported...)
}

// mergeStores returns the union of the results of ListRecordedStores and listMachineStores, in the order of the former.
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
