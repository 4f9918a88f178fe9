// Package adminclient sends an administrator's requests to members, in the protocol of package admin.
package adminclient

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	retryInterval = 200 * time.Millisecond
	// startTimeout bounds the wait for the members at the start of a backup or a restore. It outlasts an election or a restart.
	startTimeout = 20 * time.Second
)

// Client opens one connection for each attempt of a request. Only requests about the policy may run concurrently.
type Client struct {
	cluster   *config.Cluster
	tlsConfig *tls.Config
	// replyTimeout, unless zero, bounds the wait for each frame of a reply. Set it only for requests that are safe to repeat.
	replyTimeout time.Duration
	// boundStore, unless zero, is the only store that may execute a request.
	boundStore kv.StoreID
	// isStandaloneDenial means that the client denies certificates, and follows no change of the members.
	isStandaloneDenial bool
	// removedNames is the argument of ForceRecover.
	removedNames []string
	// memberIndex is the member that callLeader asks first. It follows redirects, and advances past each one that fails.
	memberIndex *atomic.Int32
	roster      *rosterCache
	reloader    *reloader // nil unless the client is from LoadWithReload
}

// New returns a client of the members in cluster.
func New(cluster *config.Cluster, administrator *credentials.Credentials) *Client {
	tlsConfig, roster := administrator.TLSConfig(), new(rosterCache)
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := administrator.WithStoreDenials(roster.current.Load().GetDenials()).VerifyPeer(state, event.RoleMember)
		return err
	}
	return &Client{cluster: cluster, tlsConfig: tlsConfig, memberIndex: new(atomic.Int32), roster: roster}
}

// Load is New for a cluster file and a credentials file. The client saves the members and denials that it learns beside the latter.
func Load(clusterFile, credentialsFile string) (*Client, error) {
	cluster, err := config.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	loaded, err := cluster.LoadCredentials(credentialsFile)
	if err != nil {
		return nil, err
	}
	c := New(cluster, loaded)
	c.roster.loadFile(cluster, credentialsFile)
	return c, nil
}

// dataReceiver receives the payload of each data frame, which is valid only during the call.
type dataReceiver func(data []byte) error

// decodeResult returns a dataReceiver for a handler that answers with JSON.
func decodeResult[Result any](result *Result) dataReceiver {
	return func(data []byte) error { return json.Unmarshal(data, result) }
}

// redirectError names the leader. The request was not executed.
type redirectError struct{ leader config.Member }

func (e *redirectError) Error() string { return fmt.Sprintf("the leader is member %q", e.leader.Name) }

// incompatibleError means that one member and this command do not accept each other's certificates.
// The request was not executed, and another member may accept it.
type incompatibleError struct{ error }

func isIncompatible(err error) bool {
	_, isMatch := errors.AsType[incompatibleError](err)
	return isMatch
}

// callLeader is callMember on the leader, which need not be in the cluster file. It repeats
// the request after a retryable error until ctx ends, unless data has been received.
// It fails early if most members are incompatible. A request that any member executes goes to the first that accepts it.
func (c *Client) callLeader(ctx context.Context, request admin.Request, receive dataReceiver) error {
	hasData := false
	recordData := func(data []byte) error {
		hasData = true
		if receive == nil {
			return nil
		}
		return receive(data)
	}
	failures, incompatibleNames, startTime := map[int]string{}, map[string]bool{}, time.Now()
	for attempt := 1; ; attempt++ {
		if reloaded := c.findReloaded(); reloaded != nil {
			return reloaded.callLeader(ctx, request, receive)
		}
		// The dial of a former member can take dialTimeout, which must not prolong an election.
		members := c.listMembers(time.Since(startTime) > dialTimeout)
		index := int(c.memberIndex.Load()) % len(members)
		target, err := c.callWithRedirect(ctx, members, index, request, recordData)
		if _, isRedirected := errors.AsType[*redirectError](err); !isRedirected && !isIncompatible(err) && (hasData || !kv.IsRetryable(err)) {
			return err
		}
		if loadErr := c.reloader.loadChangedFiles(); loadErr != nil {
			// Not wrapped: the class of the error describes the request.
			err = fmt.Errorf("%w; reloading failed: %s", err, loadErr.Error())
		}
		if isIncompatible(err) && c.findReloaded() == nil {
			incompatibleNames[target.Name] = true // Followers that accept the certificate all redirect to one leader.
			if attempt >= len(members) && len(incompatibleNames) > len(members)/2 {
				return err
			}
		}
		if !hasEnded(ctx) || failures[index] == "" {
			failures[index] = fmt.Sprintf("\n  member %s: %v", target.Name, err)
		}
		if attempt%len(members) == 0 {
			poll.Sleep(ctx, retryInterval)
		}
		if ctx.Err() != nil {
			problem := fmt.Sprintf("no member executed request %q", request.Kind())
			if request == (admin.TransferRequest{}) { // It only asks for the leader.
				problem = "no leader answered"
			}
			var details strings.Builder
			for index := range members {
				details.WriteString(failures[index])
			}
			return kv.Errorf(kv.CodeUnavailable, "%s before the timeout:%s\nIf the store has other members now, use the current cluster file", problem, details.String())
		}
	}
}

// callWithRedirect is callMember on members[index], and then on the leader that it names.
// It updates memberIndex, and returns the member that it called last.
func (c *Client) callWithRedirect(ctx context.Context, members []config.Member, index int, request admin.Request, receive dataReceiver) (config.Member, error) {
	target := members[index]
	err := c.callMember(ctx, target, request, receive)
	if redirect, ok := errors.AsType[*redirectError](err); ok {
		target = redirect.leader
		err = c.callMember(ctx, target, request, receive)
	}
	if err != nil {
		if stored := c.memberIndex.Load(); int(stored)%len(members) == index {
			c.memberIndex.CompareAndSwap(stored, int32((index+1)%len(members)))
		}
	} else if leaderIndex := slices.IndexFunc(members, func(member config.Member) bool { return member.Name == target.Name }); leaderIndex >= 0 {
		c.memberIndex.Store(int32(leaderIndex))
	}
	return target, err
}

func (c *Client) buildRequestFrame(request admin.Request) (*admin.RequestFrame, error) {
	frame, err := admin.NewRequestFrame(request)
	frame.Condition = c.buildCondition(request)
	return frame, err
}

// callMember sends request, as JSON, to target once. receive may be nil. The error
// matches kv.ErrOutcomeUnknown if the connection failed after a request that can have an effect was sent.
func (c *Client) callMember(ctx context.Context, target config.Member, request admin.Request, receive dataReceiver) error {
	frame, err := c.buildRequestFrame(request)
	if err != nil {
		return err
	}
	stream, err := c.dialMember(ctx, target)
	if err != nil {
		return err
	}
	defer stream.close()
	stream.stallTimeout = c.replyTimeout
	if isReadOnly(request) {
		stream.stallTimeout, stream.disconnectCode = changeReplyTimeout, kv.CodeUnavailable
	}
	stream.sendFrame(encodeFrame(nil, frame))
	selectsStore := isPolicyRead(request) || c.isStandaloneDenial && request == admin.RosterRequest{}
	if selectsStore && !frame.Condition.NeedsSeveralVoters && c.expectsSeveralVoters() {
		return c.receiveUnconditionalReply(ctx, stream, receive)
	} else if err = stream.receiveAll(receive); err == nil {
		c.followStamp(ctx, target, stream.receiveStamp())
		c.roster.save()
	}
	return err
}

// receiveUnconditionalReply withholds the reply to a request that could not carry NeedsSeveralVoters, until the stamp has met that condition.
func (c *Client) receiveUnconditionalReply(ctx context.Context, stream *callStream, receive dataReceiver) error {
	var reply []byte
	if err := stream.receiveAll(func(data []byte) error { reply = append(reply, data...); return nil }); err != nil {
		return err
	}
	stamp := stream.receiveStamp()
	c.followStamp(ctx, stream.target, stamp)
	if stamp.IsSoleBootstrap {
		return admin.NewSoleBootstrapError(stamp.Store)
	}
	c.roster.save()
	if reply == nil {
		return nil
	}
	return receive(reply)
}

// isPolicyRead includes the request that precedes each change of the policy.
func isPolicyRead(request admin.Request) bool {
	switch request.(type) {
	case timedPreparation, admin.ReadPolicyRequest:
		return true
	}
	return false
}

func isReadOnly(request admin.Request) bool {
	switch request.(type) {
	case admin.StatusRequest, admin.RosterRequest, admin.ReadPolicyRequest:
		return true
	}
	return request == admin.TransferRequest{}
}
