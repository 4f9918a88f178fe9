package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/backup"
	"holloway.example/rootcast/internal/config"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/poll"
)

// An admin.RestoreStep ends at either bound.
const (
	restoreStepBytes       = 1 << 20
	restoreStepRecordCount = 1 << 14
)

// RestoreBackup creates store from a backup on every member, and waits until it serves.
// It calls onVerified once all members have verified the backup, before any of them writes it.
func (c *Client) RestoreBackup(ctx context.Context, reader *backup.Reader, store kv.StoreID, onVerified func()) error {
	var upload restoreUpload
	defer upload.close()
	err := upload.reserveMembers(ctx, c, store, reader.Description.Token.Store)
	if err == nil {
		err = upload.sendBackup(reader)
	}
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	onVerified()
	if err = upload.commit(); err == nil {
		err = c.waitForStore(ctx, store)
	}
	if err != nil {
		return kv.Errorf(kv.CodeOutcomeUnknown, `%v; unless "rootcast status" shows a leader of store %s, `+
			"empty the data directories of all members and restore again", err, store)
	}
	return nil
}

// supportsLineage reports whether every member can record the store that a restore replaces.
func (c *Client) supportsLineage(ctx context.Context) (bool, error) {
	isSupported := true
	err := c.visitStartingMembers(ctx, func(target config.Member) error {
		stream, err := c.openStream(ctx, target, admin.StatusRequest{})
		if err != nil {
			return err
		}
		defer stream.close()
		var status kv.Status
		err = stream.receiveAll(decodeResult(&status))
		isSupported = isSupported && !slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool {
			return member.Name == target.Name && member.SupportedFeatureLevel < admin.RestoreSourceLevel
		})
		return err
	})
	return isSupported, err
}

// visitStartingMembers calls visit for each member, and repeats it after a retryable error until startTimeout.
func (c *Client) visitStartingMembers(ctx context.Context, visit func(config.Member) error) error {
	deadline := time.Now().Add(startTimeout)
	for _, target := range c.cluster.Members {
		for err := visit(target); err != nil; err = visit(target) {
			if !kv.IsRetryable(err) || ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("member %q must be running with an empty data directory: %w", target.Name, err)
			}
			poll.Sleep(ctx, retryInterval)
		}
	}
	return nil
}

// restoreUpload sends the same steps to all members.
type restoreUpload struct {
	streams             []*callStream
	unacknowledgedCount int
	frame               []byte // reused
}

// reserveMembers waits for members that are starting.
func (u *restoreUpload) reserveMembers(ctx context.Context, client *Client, store, source kv.StoreID) error {
	request := admin.RestoreRequest{Store: store, Members: map[string]bool{}}
	for _, target := range client.cluster.Members {
		request.Members[target.Name] = !target.IsLearner
	}
	if isSupported, err := client.supportsLineage(ctx); err != nil {
		return err
	} else if isSupported {
		request.Source = source
	}
	return client.visitStartingMembers(ctx, func(target config.Member) error {
		stream, err := client.openStream(ctx, target, request)
		if err != nil {
			return err
		}
		if _, err = stream.receiveData(); err != nil {
			stream.close()
			return err
		}
		u.streams = append(u.streams, stream)
		return nil
	})
}

// sendBackup returns once every member has verified all records.
func (u *restoreUpload) sendBackup(reader *backup.Reader) error {
	step := admin.RestoreStep{Action: admin.RestoreImport}
	var recordBytes []byte // holds step.Records
	flushStep := func() error {
		err := u.sendStep(&step, admin.RestoreWindow-1)
		step.Records, recordBytes = step.Records[:0], recordBytes[:0]
		return err
	}
	err := reader.VisitRecords(func(record []byte) error {
		recordBytes = append(recordBytes, record...)
		step.Records = append(step.Records, recordBytes[len(recordBytes)-len(record):])
		if len(recordBytes) < restoreStepBytes && len(step.Records) < restoreStepRecordCount {
			return nil
		}
		return flushStep()
	})
	if err == nil {
		err = flushStep()
	}
	if err != nil {
		return err
	}
	return u.sendStep(&admin.RestoreStep{Action: admin.RestoreVerify}, 0)
}

// sendStep sends step, and waits until at most maxUnacknowledgedCount steps are unacknowledged.
func (u *restoreUpload) sendStep(step *admin.RestoreStep, maxUnacknowledgedCount int) error {
	u.frame = encodeFrame(u.frame, step)
	for _, stream := range u.streams {
		stream.sendFrame(u.frame)
	}
	for u.unacknowledgedCount++; u.unacknowledgedCount > maxUnacknowledgedCount; u.unacknowledgedCount-- {
		for _, stream := range u.streams {
			if _, err := stream.receiveData(); err != nil {
				return fmt.Errorf("member %q: %w", stream.target.Name, err)
			}
		}
	}
	return nil
}

// commit waits for every member, also after one has failed: a majority is enough for the others to recover from.
func (u *restoreUpload) commit() (failures error) {
	for _, stream := range u.streams {
		// The member sends nothing until it has written the whole store.
		stream.stallTimeout, stream.disconnectCode = 0, kv.CodeOutcomeUnknown
		stream.sendFrame(encodeFrame(nil, &admin.RestoreStep{Action: admin.RestoreCommit}))
	}
	for _, stream := range u.streams {
		if err := stream.receiveAll(nil); err != nil {
			failures = errors.Join(failures, fmt.Errorf("member %q: %w", stream.target.Name, err))
		}
	}
	return failures
}

func (u *restoreUpload) close() {
	for _, stream := range u.streams {
		stream.close()
	}
}
