package broker

import (
	"encoding/json"
	"time"

	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/server"
)

// forwarder passes on the requests for which a broker keeps no state.
type forwarder struct {
	upstream  *upstream.Upstream
	getExpiry func() kv.Expiry // Config.GetExpiry
}

func (f *forwarder) sendPull(message *wire.Read, done func(*wire.ReadReply, error)) {
	upstream.Call(f.upstream.Parent(), message, done)
}

// DescribeQuorum implements server.Backend. It names no leader, so that only
// the children of members connect to it.
func (f *forwarder) DescribeQuorum() (time.Duration, string) { return f.upstream.GetQuorumAge(), "" }

// IsParentLinkSlowerThan implements server.BrokerBackend.
func (f *forwarder) IsParentLinkSlowerThan(limit time.Duration) bool {
	return f.upstream.IsParentLinkSlowerThan(limit)
}

// ReadIndex implements server.Backend.
func (f *forwarder) ReadIndex(message *wire.ReadIndex, done func(*wire.ReadIndexReply, error)) {
	upstream.Call(f.upstream.Parent(), message, done)
}

// ReportHistoryLoss implements server.EvidenceReceiver. The parent checks the evidence again, so only a member's own findings stop it.
func (f *forwarder) ReportHistoryLoss(loss server.HistoryLoss) {
	f.upstream.Parent().SendEvidence(&loss.Evidence)
}

// ObserveMinGeneration implements server.EvidenceReceiver. A child that refuses this broker's store dials the members itself.
func (*forwarder) ObserveMinGeneration(uint64) {}

// Arrive implements server.Backend.
func (f *forwarder) Arrive(message *wire.ArrivalSets, done func(*wire.ArriveReply, error)) {
	upstream.Call(f.upstream.Parent(), message, done)
}

// Watch implements server.Backend. The later pages of a large batch do not delay other requests.
func (f *forwarder) Watch(message *wire.Watch, done func(*wire.WatchReply, error)) {
	if message.Until != 0 {
		upstream.Call(f.upstream.GetBulkLink(), message, done)
	} else {
		upstream.Call(f.upstream.Parent(), message, done)
	}
}

// PollChanges implements server.BrokerBackend.
func (f *forwarder) PollChanges(message *wire.Watch, done func(*wire.WatchReply, error)) (withdraw func()) {
	link := f.upstream.Parent()
	upstream.Call(link, message, done)
	if link == nil {
		return func() {}
	}
	callID := link.GetLastCallID()
	return func() { link.WithdrawCall(callID) }
}

// SubscribeUsers implements server.UserSubscriber.
func (f *forwarder) SubscribeUsers(users []uint32) { f.upstream.SubscribeUsers(users) }

// Renew implements server.Backend.
func (f *forwarder) Renew(message *wire.Renew, done func(*wire.RenewReply, error)) {
	upstream.Call(f.upstream.GetRenewalLink(), message, done)
}

// Inspect implements server.Inspector.
func (f *forwarder) Inspect(message *wire.Inspect, done func(*wire.InspectReply, error)) {
	upstream.Call(f.upstream.Parent(), message, done)
}

// CollectStatus implements server.Backend.
func (f *forwarder) CollectStatus(message *wire.Status, done func(*wire.StatusReply, error)) {
	upstream.Call(f.upstream.GetStatusLink(), message, func(reply *wire.StatusReply, err error) {
		if err == nil && f.getExpiry != nil {
			reply.JSON, err = f.attachExpiry(reply.JSON)
		}
		done(reply, err)
	})
}

// attachExpiry sets kv.Status.Broker, and keeps the fields that only a newer release knows.
func (f *forwarder) attachExpiry(status []byte) (_ []byte, err error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(status, &fields); err != nil || fields == nil {
		return nil, wire.ErrMalformed
	}
	fields["broker_credentials"], err = json.Marshal(f.getExpiry())
	if err != nil {
		return nil, err
	}
	return json.Marshal(fields)
}
