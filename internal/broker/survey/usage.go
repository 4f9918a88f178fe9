package survey

import (
	"time"

	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// UsageResult is the answer of the whole tree to a wire.UsageQuery.
type UsageResult struct {
	// UsageReport.IsFinal is set if every member has sent its final report.
	wire.UsageReport
	// MemberErrors holds the members that sent no report, by name.
	MemberErrors map[string]error
}

// usageCollection sends one query to every member, on connections of its own.
type usageCollection struct {
	id           uint64
	query        wire.UsageQuery
	merger       *usage.Merger
	memberErrors map[string]error
	conns        []event.Conn
	timer        event.Timer
	done         func(*UsageResult)
	// openCount counts the members that have not finished, and finalCount those whose final report has arrived.
	openCount, finalCount int
}

// CollectUsage calls done once every member has answered or failed, or after timeout. id is random and not zero. It runs on loop.
func CollectUsage(loop event.Loop, members []event.Endpoint, id uint64, query usage.Query, timeout time.Duration, done func(*UsageResult)) {
	c := &usageCollection{id: id, query: wire.UsageQuery(query), merger: usage.NewMerger(query.Order), memberErrors: map[string]error{}, done: done, openCount: len(members)}
	c.timer = loop.NewTimer(c.finish)
	c.timer.Reset(timeout)
	for _, member := range members {
		handler := &usageHandler{collection: c, memberName: member.Name}
		handler.conn = dialWithHello(loop, member, handler)
		c.conns, c.memberErrors[member.Name] = append(c.conns, handler.conn), errMemberSilent
	}
}

func (c *usageCollection) finish() {
	c.timer.Stop()
	for _, conn := range c.conns {
		conn.Close()
	}
	c.done(&UsageResult{wire.UsageReport{Report: c.merger.TakeReport(), IsFinal: c.finalCount == len(c.conns)}, c.memberErrors})
}

// usageHandler is the event.Handler of a collection's connection to one member.
type usageHandler struct {
	collection *usageCollection
	memberName string
	conn       event.Conn
	// isFinished is set by the final report or by a failure. After the former, brokers that have changed parents can still report.
	isFinished bool
}

func (h *usageHandler) HandleFrame(frame []byte) {
	var codec wire.Codec
	var welcome wire.Welcome
	var report wire.UsageReport
	var refusal wire.Error
	c := h.collection
	switch messageType, _, body, _ := wire.SplitFrame(frame); {
	case messageType == wire.TypeWelcome && codec.Parse(body, &welcome) == nil:
		h.conn.Send(codec.AppendFrame(nil, c.id, &c.query))
	case messageType == wire.TypeUsageReport && codec.Parse(body, &report) == nil:
		report.NameSender(h.memberName)
		c.merger.Add(&report.Report)
		delete(c.memberErrors, h.memberName)
		if report.IsFinal {
			c.finalCount++
			h.finishMember()
		}
	case messageType == wire.TypeError && codec.Parse(body, &refusal) == nil:
		h.HandleClose(&refusal.Cause)
	}
}

func (h *usageHandler) HandleClose(err error) {
	c := h.collection
	h.conn.Close()
	if c.memberErrors[h.memberName] != nil {
		c.memberErrors[h.memberName] = err
	}
	h.finishMember()
}

func (h *usageHandler) finishMember() {
	if c := h.collection; !h.isFinished {
		h.isFinished = true
		if c.openCount--; c.openCount == 0 {
			c.finish()
		}
	}
}
