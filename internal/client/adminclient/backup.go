package adminclient

import (
	"context"
	"fmt"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/poll"
)

// firstByteTimeout is the time after which OpenBackup turns to the next member.
const firstByteTimeout = 3 * time.Second

// OpenBackup returns the backup file from the first member that sends data. The first round excludes the leader.
// It fails once each member has failed after startTimeout.
func (c *Client) OpenBackup(ctx context.Context) (*BackupSource, error) {
	deadline := time.Now().Add(startTimeout)
	members := c.listMembers(true)
	candidates := make([]backupCandidate, len(members))
	defer func() {
		for index := range candidates {
			candidates[index].closeStream()
		}
	}()
	failedMembers, failures := make(map[string]bool), make([]string, len(members))
	for request := (admin.BackupRequest{}); ; request.AllowLeader = true {
		incompatibleCount := 0
		for index, target := range members {
			candidate := &candidates[index]
			source, err := c.pollBackup(ctx, target, request, candidate)
			if err == nil {
				c.learnRoster(ctx)
				return source, nil
			}
			if isIncompatible(err) {
				incompatibleCount++
			} else if !kv.IsRetryable(err) {
				return nil, fmt.Errorf("member %q: %w", target.Name, err)
			}
			if candidate.stream == nil && candidate.request.AllowLeader && time.Now().After(deadline) {
				failedMembers[target.Name] = true
			}
			if !hasEnded(ctx) || failures[index] == "" {
				failures[index] = fmt.Sprintf("\n  member %s: %v", target.Name, err)
			}
		}
		if request.AllowLeader && incompatibleCount > len(members)/2 {
			return nil, fmt.Errorf("no member can send a backup:%s", strings.Join(failures, ""))
		} else if ctx.Err() != nil || len(failedMembers) == len(candidates) {
			return nil, kv.Errorf(kv.CodeUnavailable, "no member can send a backup, which needs a leader and a majority of the voters:%s", strings.Join(failures, ""))
		}
		poll.Sleep(ctx, retryInterval)
	}
}

// backupCandidate is the latest request to one member. It stays open across rounds, because a
// member with a blocked background worker refuses the next request even if this one was closed.
type backupCandidate struct {
	request  admin.BackupRequest
	sendTime time.Time
	stream   *callStream // nil unless the request awaits its first byte
}

func (b *backupCandidate) closeStream() {
	if b.stream != nil {
		b.stream.close()
		b.stream = nil
	}
}

// pollBackup sends request to target unless candidate has an open one, and waits firstByteTimeout for the reply to start.
func (c *Client) pollBackup(ctx context.Context, target config.Member, request admin.BackupRequest, candidate *backupCandidate) (*BackupSource, error) {
	if candidate.stream == nil {
		stream, err := c.openBackupStream(ctx, target, request)
		*candidate = backupCandidate{request: request, sendTime: time.Now(), stream: stream}
		if err != nil {
			return nil, err
		}
	}
	if !candidate.stream.waitForFirstByte(firstByteTimeout) {
		elapsed := time.Since(candidate.sendTime)
		if elapsed >= admin.StallTimeout {
			candidate.closeStream()
		}
		return nil, kv.Errorf(kv.CodeUnavailable, "member %q sent no reply within %s", target.Name, elapsed.Round(time.Second))
	}
	source := &BackupSource{stream: candidate.stream}
	candidate.stream = nil
	if err := source.receiveChunk(); err != nil {
		source.Close()
		return nil, err
	}
	return source, nil
}

// openBackupStream first asks target for a stamp if it may lead, because only a client with one can exclude a bootstrapped sole voter.
func (c *Client) openBackupStream(ctx context.Context, target config.Member, request admin.BackupRequest) (*callStream, error) {
	if request.AllowLeader && c.expectsSeveralVoters() && !c.buildCondition(request).NeedsSeveralVoters {
		stampCtx, cancel := context.WithTimeout(ctx, dialTimeout+firstByteTimeout)
		defer cancel()
		// A redirect or a final refusal is not from such a voter.
		if err := c.callMember(stampCtx, target, admin.RosterRequest{}, nil); kv.IsRetryable(err) {
			return nil, err
		}
	}
	return c.openStream(ctx, target, request)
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
