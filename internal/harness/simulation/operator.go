package simulation

import (
	"encoding/json"
	"slices"
	"time"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

const (
	// extraMachineCount machines start with empty disks, outside the membership.
	extraMachineCount    = 2
	operatorReplyTimeout = time.Second
	operatorMaxInterval  = 60 * time.Millisecond
	// soleVoterDelay is the time from the healing until the operator resumes a rebooted sole voter.
	soleVoterDelay = recoveryTimeout / 2
	soleVoterEvent = "sole voter resumed"
)

// operator adds and removes members and transfers leadership during the faults, through the
// administrator protocol. It abandons some requests halfway. Removed members keep running.
type operator struct {
	*schedule
	loop *simulated.Loop
	// minVoterCount is below 3 only in schedules without bad disks, since fewer voters cannot replace a lost one.
	minVoterCount int
	// view is the leader's last answer, to a request that was sent at viewTime.
	view     admin.ChangeProgress
	viewTime time.Duration
	// uncertainNames holds the members whose abandoned removal may still be committed.
	uncertainNames []string
	// addedNames holds the machines that may have been added since their last removal.
	addedNames []string
	// denialCount numbers the requested denials, and confirmedDenials holds those that the store has confirmed.
	denialCount      int
	confirmedDenials []wire.Denial
}

// operation is a request that is repeated until it is complete, and then calls onComplete.
type operation struct {
	request    *admin.RequestFrame
	onComplete func()
}

func newOperation(request admin.Request, onComplete func()) operation {
	frame, err := admin.NewRequestFrame(request)
	if err != nil {
		panic(err)
	}
	return operation{request: frame, onComplete: onComplete}
}

func (o *operator) start() {
	o.loop = o.world.NewProcess(event.Peer{Role: event.RoleAdmin, Name: admin.AuthorityName}).NewLoop()
	o.refreshView()
}

// refreshView sends the empty transfer, which changes nothing.
func (o *operator) refreshView() {
	o.scheduleRequest(newOperation(admin.TransferRequest{}, o.chooseOperation))
}

func (o *operator) isCurrentMember(m *memberNode) bool {
	return slices.Contains(o.view.Voters, m.name) || slices.Contains(o.view.Learners, m.name)
}

func (o *operator) chooseOperation() {
	m := choose(o.random, o.members...)
	otherVoters := slices.DeleteFunc(slices.Clone(o.view.Voters), func(name string) bool {
		return name == m.name || name == o.view.Outgoing || slices.Contains(o.uncertainNames, name)
	})
	complete := func(event string) func() {
		return func() {
			o.coverage[event]++
			o.chooseOperation()
		}
	}
	add := newOperation(o.drawAddRequest(m), complete("member added"))
	switch {
	case o.faults.isStopped:
		o.refreshView()
	case o.settings.SpareDelay > 0 && o.chooseSpareOperation(m, add, complete):
	case slices.Contains(o.view.Learners, m.name) && !slices.Contains(o.uncertainNames, m.name) && o.drawChance(2):
		// After a committed removal, this request would add a member whose disk was not emptied.
		o.scheduleRequest(add)
	case !o.isCurrentMember(m):
		// An abandoned addition may have been committed, so the disk is emptied only after a removal.
		o.scheduleRemoval(m, func() {
			m.reinstall()
			o.addedNames = append(o.addedNames, m.name)
			o.scheduleRequest(add)
		})
	case len(otherVoters)-o.countLeavingSpares(m) >= o.minVoterCount && !o.drawChance(4):
		o.scheduleRemoval(m, complete("member removed"))
	default:
		o.scheduleRequest(newOperation(admin.TransferRequest{To: m.name}, complete("leadership transferred")))
	}
}

func (o *operator) markUncertain(name string) {
	o.uncertainNames, o.addedNames = append(o.uncertainNames, name), slices.DeleteFunc(o.addedNames, func(added string) bool { return added == name })
}

func (o *operator) scheduleRemoval(m *memberNode, onComplete func()) {
	o.markUncertain(m.name)
	o.scheduleRequest(newOperation(admin.RemoveRequest{Name: m.name}, func() {
		o.uncertainNames = slices.DeleteFunc(o.uncertainNames, func(name string) bool { return name == m.name })
		if o.faults.isStopped {
			o.refreshView()
		} else {
			onComplete()
		}
	}))
}

func (o *operator) scheduleRequest(next operation) {
	o.world.Schedule(o.world.DrawDuration(0, operatorMaxInterval), func() {
		if !o.isFinished {
			o.loop.Post(func() { o.sendRequest(next) })
		}
	})
}

func (o *operator) sendRequest(next operation) {
	name := choose(o.random, o.members...).name
	if leader := o.faults.findLeader(); leader != nil && !o.drawChance(4) {
		name = leader.name
	}
	o.logger.Debug("sending a request", "member", name, "kind", next.request.Kind, "body", string(next.request.Body))
	call := &operatorCall{operator: o, operation: next, startTime: o.world.Now()}
	call.conn = o.loop.Dial(event.Endpoint{Name: name, Address: name, Service: event.ServiceAdmin}, call)
	call.conn.Send(new(wire.Codec).Append(nil, next.request))
	call.timer = o.loop.NewTimer(func() { call.finish(false) })
	call.timer.Reset(operatorReplyTimeout)
}

// operatorCall is one attempt of an operation.
type operatorCall struct {
	operator  *operator
	operation operation
	conn      event.Conn
	timer     event.Timer
	startTime time.Duration
}

// HandleFrame implements event.Handler.
func (c *operatorCall) HandleFrame(frame []byte) {
	o := c.operator
	var progress admin.ChangeProgress
	var reply wire.Error
	switch {
	case frame[0] == admin.FrameData && json.Unmarshal(frame[1:], &progress) == nil:
		o.view, o.viewTime = progress, c.startTime
		if len(progress.Voters) == 1 {
			o.coverage["sole voter reported"]++
		}
		c.finish(progress.Waiting == "")
	case new(wire.Codec).Parse(frame, &reply) == nil && !kv.IsRetryable(&reply.Cause):
		o.logger.Info("a request was refused", "error", reply.Cause.Message)
		o.coverage["change refused"]++
		c.operation = newOperation(admin.TransferRequest{}, o.chooseOperation)
		c.finish(false)
	default:
		c.finish(false)
	}
}

// HandleClose implements event.Handler.
func (c *operatorCall) HandleClose(error) { c.finish(false) }

func (c *operatorCall) finish(isComplete bool) {
	c.conn.Close()
	c.timer.Stop()
	switch o := c.operator; {
	case isComplete:
		c.operation.onComplete()
	case o.faults.isStopped || o.drawChance(20):
		o.refreshView()
	default:
		o.scheduleRequest(c.operation)
	}
}

// reinstall restarts a machine that is not a member with an empty disk.
func (m *memberNode) reinstall() {
	m.kill(true)
	m.disk.Restore(m.schedule.world.NewDisk())
	m.backups, m.damage = []*simulated.Disk{m.disk.Clone()}, damageNone
	m.installationCount++
	m.start()
}

// resumeSoleVoter calls resume for a rebooted sole voter that awaits only a forced recovery. Its schedule has no bad disks.
func (o *operator) resumeSoleVoter(resume func(*memberNode)) {
	for _, m := range o.members {
		if !m.hasLostWitness || o.isFinished {
			continue
		}
		m.collectVoters(func(voters []kv.MemberStatus, awaitedNames []string) {
			if len(voters) == 1 && voters[0].Name == m.name && slices.Equal(awaitedNames, []string{m.name}) {
				o.world.Schedule(0, func() { resume(m) })
			}
		})
	}
}

// collectVoters passes parts of the member's status to done, unless the member is down.
func (m *memberNode) collectVoters(done func(voters []kv.MemberStatus, awaitedNames []string)) {
	replica := m.replica
	if replica == nil {
		return
	}
	m.loop.Post(func() {
		replica.CollectStatus(func(status kv.Status) {
			done(slices.DeleteFunc(slices.Clone(status.Members), func(row kv.MemberStatus) bool { return !row.IsVoter }), status.AwaitedMembers)
		})
	})
}

// restartWithNewWitness keeps the store ID, unlike a forced recovery, so package checker can check the whole history.
func (m *memberNode) restartWithNewWitness() {
	m.kill(false)
	config := m.buildConfig(m.newProcess())
	if err := datadir.CreateWitness(&config); err != nil {
		m.schedule.addFailure("%s cannot create its witness: %v", m.name, err)
	}
	m.schedule.coverage[soleVoterEvent]++
	m.start()
}

// listCurrentMembers returns the members, or nil unless the operator has confirmed them recently.
func (s *schedule) listCurrentMembers() []*memberNode {
	o := s.operator
	if o == nil {
		return s.members
	} else if o.viewTime < max(s.faults.stopTime+operatorReplyTimeout, s.world.Now()-operatorReplyTimeout) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.members), func(m *memberNode) bool { return !o.isCurrentMember(m) })
}
