package clientcore

import (
	"context"
	"math"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/mutation"
)

// WaitForLockTurn returns once key is the least sequential key under prefix, and so holds that lock.
// It watches only the preceding key, so a release wakes one contender.
func (s *Session) WaitForLockTurn(ctx context.Context, prefix, key string) error {
	for {
		predecessor, err := s.findPredecessor(ctx, prefix, key)
		if err != nil || predecessor == "" {
			return err
		}
		// The predecessor may leave without having held the lock, so its absence proves nothing.
		if err := s.waitForAbsence(ctx, predecessor); err != nil || mutation.Enabled(mutation.SkipLockRecheck) {
			return err
		}
	}
}

func (s *Session) waitForAbsence(ctx context.Context, key string) error {
	watch := s.NewWatch(kv.WatchTarget{Key: key}, s.BuildRequirement(ReadOptions{}), kv.Token{})
	for {
		batch, hasContent, err := watch.ReadBatch(ctx)
		if err != nil || hasContent && (len(batch.Entries) == 0 || !batch.Entries[0].Found) {
			return err
		}
	}
}

// findPredecessor returns the contender's key before key, or "". The listing starts at key, so that one snapshot also shows that key.
func (s *Session) findPredecessor(ctx context.Context, prefix, key string) (predecessor string, err error) {
	options := ReadOptions{Kind: OptionReverse | OptionOneLevel | OptionKeysOnly, End: key + "\x00"}
	// A lock whose name extends this one has keys here too. Only those make the second listing necessary.
	for options.Limit = 2; ; options.Limit = math.MaxInt {
		entryCount := 0
		_, err = s.ListPrefix(ctx, s.BuildRequirement(options), prefix, options, func(entry kv.Entry, _ error) bool {
			if entryCount == 0 && entry.Key != key {
				return false
			}
			if entryCount > 0 && len(entry.Key) == len(key) && strings.Trim(entry.Key[len(prefix):], "0123456789") == "" {
				predecessor = entry.Key
			}
			entryCount++
			return predecessor == ""
		})
		if err == nil && entryCount == 0 {
			err = kv.Errorf(kv.CodeLeaseExpired, "key %.256q was deleted, or its lease ended, while it waited for its lock", key)
		}
		if err != nil || predecessor != "" || entryCount < options.Limit {
			return predecessor, err
		}
	}
}
