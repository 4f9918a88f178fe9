package adminclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holloway.example/rootcast/internal/member/backup"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/poll"
)

// An admin.RestoreStep ends at either bound.
const (
	restoreStepBytes       = 1 << 20
	restoreStepRecordCount = 1 << 14
)

// brokerReportTimeout outlasts the time between the dials of a broker that has no parent.
const brokerReportTimeout = time.Second

// RestoreBackup creates store from a backup on every member, waits until it serves, and returns its first token and its generation.
// It calls onVerified once all members have verified the backup, before any of them writes it.
func (c *Client) RestoreBackup(ctx context.Context, reader *backup.Reader, store kv.StoreID, onVerified func()) (kv.Token, uint64, error) {
	var upload restoreUpload
	defer upload.close()
	request, err := c.buildRestoreRequest(ctx, store, reader.Description.Generation)
	if err == nil {
		err = upload.reserveMembers(ctx, c, request)
	}
	if err == nil {
		err = upload.sendBackup(reader)
	}
	if err != nil {
		return kv.Token{}, 0, fmt.Errorf("nothing was restored: %w", err)
	}
	onVerified()
	if err = upload.commit(); err == nil {
		err = c.waitForStore(ctx, store)
	}
	if err != nil {
		return kv.Token{}, 0, kv.Errorf(kv.CodeOutcomeUnknown, `%v; unless "rootcast status" shows a leader of store %s, `+
			"empty the data directories of all members and restore again", err, store)
	}
	return kv.Token{Store: store, Version: max(reader.Description.Token.Version, request.FirstVersion)}, request.Generation, nil
}

// buildRestoreRequest also exceeds backupGeneration and those of the brokers and the saved roster, because no cluster file names that of a bootstrap.
func (c *Client) buildRestoreRequest(ctx context.Context, store kv.StoreID, backupGeneration uint64) (admin.RestoreRequest, error) {
	request := admin.RestoreRequest{Store: store, Members: map[string]bool{}}
	for _, target := range c.cluster.Members {
		request.Members[target.Name] = !target.IsLearner
	}
	generation, hasBrokerReport := max(c.cluster.StoreGeneration, backupGeneration, c.roster.current.Load().GetMinGeneration()), false
	readGenerations := func(target config.Member) error {
		stream, err := c.openStream(ctx, target, admin.StatusRequest{})
		if err != nil {
			return err
		}
		defer stream.close()
		var status admin.MemberReport
		if err := stream.receiveAll(decodeResult(&status)); err != nil {
			return err
		}
		generation = max(generation, status.FindCurrentGeneration(), status.BrokerGeneration)
		hasBrokerReport = hasBrokerReport || status.BrokerGeneration != 0
		report := memberReport{rows: status.Members}
		return admin.CheckGenerationSupport(report.findRow(target.Name))
	}
	err := c.visitStartingMembers(ctx, readGenerations)
	for deadline := time.Now().Add(brokerReportTimeout); err == nil && !hasBrokerReport && time.Now().Before(deadline) && poll.Sleep(ctx, retryInterval); {
		err = c.visitStartingMembers(ctx, readGenerations)
	}
	request.Generation, request.FirstVersion = kv.ComputeNextGeneration(generation, time.Now()), kv.ComputeFirstVersion(time.Now())
	return request, err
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
func (u *restoreUpload) reserveMembers(ctx context.Context, client *Client, request admin.RestoreRequest) error {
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
