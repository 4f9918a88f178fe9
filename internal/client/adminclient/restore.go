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

// lateMemberTimeout is how long a restore waits for the remaining members once the store serves.
const lateMemberTimeout = 5 * time.Second

// RestoredStore is the result of RestoreBackup.
type RestoredStore struct {
	// Token is that of the first snapshot.
	Token      kv.Token
	Generation uint64
	// MemberErrors describes each member that has not confirmed that it wrote the backup.
	MemberErrors []error
}

// RestoreBackup creates store from a backup on every member, and waits until it serves.
// It calls onVerified once all members have verified the backup, before any of them writes it.
func (c *Client) RestoreBackup(ctx context.Context, reader *backup.Reader, store kv.StoreID, onVerified func()) (RestoredStore, error) {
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
		return RestoredStore{}, fmt.Errorf("nothing was restored: %w", err)
	}
	onVerified()
	unfinished, err := upload.commit(ctx, func(ctx context.Context) error { return c.waitForStore(ctx, store) })
	if err != nil {
		return RestoredStore{}, kv.Errorf(kv.CodeOutcomeUnknown, `%v; unless "rootcast status" shows a leader of store %s, `+
			"empty the data directories of all members and restore again", errors.Join(append(unfinished, err)...), store)
	}
	token := kv.Token{Store: store, Version: max(reader.Description.Token.Version, request.FirstVersion)}
	return RestoredStore{Token: token, Generation: request.Generation, MemberErrors: unfinished}, nil
}

// buildRestoreRequest also exceeds backupGeneration and those of the brokers and the saved roster, because no cluster file names that of a bootstrap.
func (c *Client) buildRestoreRequest(ctx context.Context, store kv.StoreID, backupGeneration uint64) (admin.RestoreRequest, error) {
	request := admin.RestoreRequest{Store: store, Members: map[string]bool{}, Spares: map[string]bool{}}
	for _, target := range c.cluster.Members {
		request.Members[target.Name] = !target.IsLearner
		request.Spares[target.Name] = target.IsSpare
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
		own := report.findRow(target.Name)
		if own.SupportedFeatureLevel < admin.RestoreSparesLevel {
			request.Spares = nil
		}
		return admin.CheckGenerationSupport(own)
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
			if !kv.IsRetryable(err) || time.Now().After(deadline) || !poll.Sleep(ctx, retryInterval) {
				return fmt.Errorf("member %q must be running with an empty data directory: %w", target.Name, err)
			}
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

// restoreReply is a member's answer to admin.RestoreCommit.
type restoreReply struct {
	member config.Member
	err    error
}

// commit makes the members write the store, and returns once waitUntilServing has. A majority is enough for the others to recover from.
// It also returns the errors of the members that have not confirmed the write by then, or within lateMemberTimeout.
func (u *restoreUpload) commit(ctx context.Context, waitUntilServing func(context.Context) error) (unfinished []error, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, served := make(chan restoreReply, len(u.streams)), make(chan error, 1)
	failures, voterCount, failedVoterCount := map[string]error{}, 0, 0
	for _, stream := range u.streams {
		// The member sends nothing until it has written the whole store.
		stream.stallTimeout, stream.disconnectCode = 0, kv.CodeOutcomeUnknown
		stream.sendFrame(encodeFrame(nil, &admin.RestoreStep{Action: admin.RestoreCommit}))
		go func() { replies <- restoreReply{stream.target, stream.receiveAll(nil)} }()
		failures[stream.target.Name] = errors.New("it has not finished writing")
		if !stream.target.IsLearner {
			voterCount++
		}
	}
	go func() { served <- waitUntilServing(ctx) }()
	var timeout <-chan time.Time
	for replyCount := 0; err == nil && (served != nil || replyCount < len(u.streams)); {
		select {
		case reply := <-replies:
			replyCount, failures[reply.member.Name] = replyCount+1, reply.err
			if reply.err != nil && !reply.member.IsLearner {
				failedVoterCount++
			}
			if served != nil && voterCount-failedVoterCount <= voterCount/2 {
				cancel()
			}
		case err = <-served:
			served, timeout = nil, time.After(lateMemberTimeout)
		case <-timeout:
			replyCount = len(u.streams)
		}
	}
	for _, stream := range u.streams {
		if failure := failures[stream.target.Name]; failure != nil {
			unfinished = append(unfinished, fmt.Errorf("member %q: %w", stream.target.Name, failure))
		}
	}
	return unfinished, err
}

func (u *restoreUpload) close() {
	for _, stream := range u.streams {
		stream.close()
	}
}
