package node

import (
	"context"
	"errors"

	"holloway.example/rootcast/internal/member/memory"
)

var errDataExceedsMemory = errors.New("out of memory: the store's data does not fit in this process's memory limit. The data directory is intact")

// EnforceMemoryLimit keeps a process that reads a data directory within its memory limit until ctx ends, as RunMember does for a member.
// If the data does not fit, the reading goroutine stops, exhausted receives an error, and the caller must end the process.
func EnforceMemoryLimit(ctx context.Context, exhausted chan<- error) error {
	_, err := memory.StartGovernor(ctx, memory.Options{OnExhausted: func(error) {
		exhausted <- errDataExceedsMemory
		select {}
	}})
	return err
}
