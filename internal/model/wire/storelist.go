package wire

import "holloway.example/rootcast/internal/model/kv"

// maxStoreListLength is the bound of the releases that wrote lists of stores.
const maxStoreListLength = 32

// SkipStoreList decodes and drops a list of store IDs, which releases 0.5.0 to 0.8.0 stored and sent, and reports whether it had any.
// Those releases never wrote an empty list. SkipStoreList encodes one, which marks the fields that have replaced the list.
func (c *Codec) SkipStoreList() bool {
	var ids []kv.StoreID
	Slice(c, &ids, maxStoreListLength, Uint[kv.StoreID])
	return len(ids) > 0
}
