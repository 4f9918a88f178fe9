package node

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/platform/poll"
)

const maxExitDuration, lockPollInterval = 2 * time.Second, 5 * time.Millisecond

// waitForPredecessor waits while a member that was just killed may still hold directory and its ports.
// The kernel releases those only after the process's memory, which takes about 30 ms for each GiB.
func waitForPredecessor(ctx context.Context, directory string) {
	ctx, cancel := context.WithTimeout(ctx, maxExitDuration)
	defer cancel()
	// Opening the directory reports a lock that remains.
	_ = poll.Until(ctx, lockPollInterval, func() error { return storage.CheckUnlocked(newDataFS(), directory) })
}

// waitForAddress waits while such a member may still listen on address. Its lock shows nothing once its directory is replaced.
func waitForAddress(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, maxExitDuration)
	defer cancel()
	// The member's own listener reports any error that remains.
	_ = poll.Until(ctx, lockPollInterval, func() error {
		listener, err := net.Listen("tcp", address)
		if errors.Is(err, syscall.EADDRINUSE) {
			return err
		} else if err == nil {
			_ = listener.Close()
		}
		return nil
	})
}
