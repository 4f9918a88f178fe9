package adminclient

import (
	"context"
	"fmt"
	"strings"
	"time"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/config"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/poll"
)

// firstByteTimeout is the time after which the request for a backup goes to the next member.
const firstByteTimeout = 3 * time.Second

// OpenBackup returns the backup file from the first member that sends data. The first round excludes the leader.
// The last round, which starts after startTimeout, waits admin.StallTimeout for each member, in case all are slow.
func (c *Client) OpenBackup(ctx context.Context) (*BackupSource, error) {
	deadline := time.Now().Add(startTimeout)
	for request := (admin.BackupRequest{}); ; request.AllowLeader = true {
		var failures strings.Builder
		incompatibleCount, timeout := 0, firstByteTimeout
		isLastRound := request.AllowLeader && time.Now().After(deadline)
		if isLastRound {
			timeout = admin.StallTimeout
		}
		for _, target := range c.cluster.Members {
			source, err := c.requestBackup(ctx, target, request, timeout)
			if err == nil {
				return source, nil
			}
			if isIncompatible(err) {
				incompatibleCount++
			} else if !kv.IsRetryable(err) {
				return nil, fmt.Errorf("member %q: %w", target.Name, err)
			}
			fmt.Fprintf(&failures, "\n  member %s: %v", target.Name, err)
		}
		if request.AllowLeader && incompatibleCount > len(c.cluster.Members)/2 {
			return nil, fmt.Errorf("no member can send a backup:%s", failures.String())
		} else if ctx.Err() != nil || isLastRound {
			return nil, kv.Errorf(kv.CodeUnavailable, "no member can send a backup:%s", failures.String())
		}
		poll.Sleep(ctx, retryInterval)
	}
}

// requestBackup waits timeout for the first byte of target's reply, and then reads the first chunk.
func (c *Client) requestBackup(ctx context.Context, target config.Member, request admin.BackupRequest, timeout time.Duration) (*BackupSource, error) {
	stream, err := c.openStream(ctx, target, request)
	if err != nil {
		return nil, err
	}
	source := &BackupSource{stream: stream, err: stream.waitForFirstByte(timeout)}
	if err := source.receiveChunk(); err != nil {
		stream.close()
		return nil, err
	}
	return source, nil
}

// BackupSource reads a backup file from the data frames of a stream.
type BackupSource struct {
	stream *callStream
	chunk  []byte
	err    error
}

func (s *BackupSource) receiveChunk() error {
	if s.err == nil {
		s.chunk, s.err = s.stream.receiveData()
	}
	return s.err
}

// Read implements io.Reader.
func (s *BackupSource) Read(buffer []byte) (int, error) {
	for len(s.chunk) == 0 {
		if err := s.receiveChunk(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, s.chunk)
	s.chunk = s.chunk[byteCount:]
	return byteCount, nil
}

// MemberName returns the name of the member that sends the backup.
func (s *BackupSource) MemberName() string { return s.stream.target.Name }

// Close ends the transfer.
func (s *BackupSource) Close() { s.stream.close() }
