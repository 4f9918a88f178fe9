package recovery

import (
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/rejoin"
)

// additionTable holds each nonempty membership.Member.EarlierStores, which pings omit. A Raft ID's list never changes.
type additionTable map[peernet.Identity]kv.StoreList

func (t additionTable) recordMembers(store kv.StoreID, members membership.Set) {
	for _, member := range members.List {
		if member.EarlierStores.Len() > 0 {
			t[peernet.Identity{Store: store, RaftID: member.RaftID}] = member.EarlierStores
		}
	}
}

// wasAddedAfter reports whether other is known to have existed when the member with raftID was added to store.
func (t additionTable) wasAddedAfter(store kv.StoreID, raftID uint64, other kv.StoreID) bool {
	return t[peernet.Identity{Store: store, RaftID: raftID}].Contains(other)
}

// wasListedEarlier is wasAddedAfter for the member list of other, which a forced recovery inherits from its origin.
func (t additionTable) wasListedEarlier(store kv.StoreID, raftID uint64, other rejoin.State) bool {
	return t.wasAddedAfter(store, raftID, other.Store) || t.wasAddedAfter(store, raftID, other.Lineage.Origin)
}

// encodeMembers encodes the members of store with exactly the lists that t holds.
func (t additionTable) encodeMembers(store kv.StoreID, members membership.Set) []byte {
	members.List = slices.Clone(members.List)
	for index, member := range members.List {
		members.List[index].EarlierStores = t[peernet.Identity{Store: store, RaftID: member.RaftID}]
	}
	return members.Encode()
}
