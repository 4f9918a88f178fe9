package target

import (
	"context"
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
)

// Call names a call that a store may lack.
type Call string

// The calls that Cluster.DescribeEmulation takes.
const (
	CallFence      Call = "fence"
	CallAllgather  Call = "allgather"
	CallMoveFirst  Call = "move of the first key"
	CallMovePrefix Call = "move of a prefix"
	CallEventLog   Call = "event log"
	CallLock       Call = "lock"
)

// Descriptions of EmulateFence and EmulateAllgather.
const (
	FenceEmulation     = "a commit and then a barrier"
	AllgatherEmulation = "a put, a barrier and a listing, whose keys remain until the job is deleted"
)

// EmulateFence implements Session.Fence with the other calls of s.
func EmulateFence(ctx context.Context, s Session, name string, rank, size int, operations []kv.Operation) (uint64, error) {
	if _, err := s.Commit(ctx, operations); err != nil {
		return 0, err
	}
	return s.Barrier(ctx, name, rank, size)
}

// EmulateAllgather implements Session.Allgather with the other calls of s.
func EmulateAllgather(ctx context.Context, s Session, name string, rank, size int, value []byte) ([][]byte, error) {
	put := kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("%s/%07d", name, rank), Value: value}
	version, err := EmulateFence(ctx, s, name+"-barrier", rank, size, []kv.Operation{put})
	if err != nil {
		return nil, err
	}
	entries, err := s.List(ctx, name+"/", version)
	values := make([][]byte, len(entries))
	for index := range entries {
		values[index] = entries[index].Value
	}
	return values, err
}
