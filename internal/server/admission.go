package server

import (
	"bytes"
	"strings"
	"sync"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/flow"
)

// sharedAdmissionQueue is the flow.AdmissionQueue of a member's Group. Brokers send commits to the leader, so it covers them all.
type sharedAdmissionQueue struct {
	mutex sync.Mutex
	flow.AdmissionQueue
}

// DescribeMergedCommit takes an encoded merged commit. The result does not alias it.
func DescribeMergedCommit(body []byte) flow.MergedCommit {
	var highestKey string
	user, barrier := wire.ScanMergedCommit(body, func(key string) {
		if flow.CompareRankKeys(key, highestKey) > 0 {
			highestKey = key
		}
	})
	return flow.MergedCommit{User: user, Barrier: []byte(barrier), HighestKey: strings.Clone(highestKey), ByteCount: len(body)}
}

// forwardMergedCommit is committer.forward for a merged commit at a member.
func (c *committer) forwardMergedCommit(r *Request, message *wire.Commit) {
	loop, queue := r.table.loop, c.admissions
	queue.mutex.Lock()
	if !queue.IsFull() {
		admission := queue.Admit(len(message.Body), loop.Now())
		queue.mutex.Unlock()
		c.proposeMergedCommit(r, message, admission)
		return
	}
	defer queue.mutex.Unlock()
	message.Body = bytes.Clone(message.Body) // It aliases the connection's read buffer.
	r.ChargeCommitBody()
	r.enterStage(stageQueue)
	r.retain()
	queue.Push(DescribeMergedCommit(message.Body), func(admission flow.Admission) {
		loop.Post(func() {
			c.proposeMergedCommit(r, message, admission)
			r.Release()
		})
	})
}

func (c *committer) proposeMergedCommit(r *Request, message *wire.Commit, admission flow.Admission) {
	loop := r.table.loop
	finishAdmission := func(isBuilt bool) {
		c.admissions.mutex.Lock()
		defer c.admissions.mutex.Unlock()
		c.admissions.Finish(admission, isBuilt, loop.Now())
	}
	if r.isFinished {
		finishAdmission(false)
		return
	}
	r.enterStage(stageBackend)
	r.retain()
	c.commit(message, func(reply *wire.CommitReply, err error) {
		finishAdmission(err == nil)
		if err == nil {
			if result, isApplied := wire.UnpackMergedResult(reply.Results); isApplied {
				reply, result.WaitedBytes = new(*reply), admission.WaitedBytes // It may be part of an immutable update.
				reply.Results = result.Pack()
			}
		}
		r.finishCommit(reply, err)
	})
}
