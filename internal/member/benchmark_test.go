package member_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/state/statemachine"
)

// benchmarkMember is a Replica on a real loop, with TLS and fsync, and its Observer.
type benchmarkMember struct {
	replica  *member.Replica
	health   atomic.Pointer[member.Health]
	index    atomic.Uint64
	onCommit atomic.Pointer[func(statemachine.CommitEvent)]
	// maxTickGap, in milliseconds, is the longest time that the loop could not send or answer a heartbeat.
	maxTickGap atomic.Int64
	tickTime   time.Time
}

func (m *benchmarkMember) HealthChanged(health member.Health) {
	m.health.Store(&health)
	if !m.tickTime.IsZero() {
		m.maxTickGap.Store(max(m.maxTickGap.Load(), time.Since(m.tickTime).Milliseconds()))
	}
	m.tickTime = time.Now()
}

func (m *benchmarkMember) Applied(update *statemachine.Update) {
	m.index.Store(update.Index)
	if onCommit := m.onCommit.Load(); onCommit != nil {
		for _, commit := range update.Commits {
			(*onCommit)(commit)
		}
	}
}

// startBenchmarkMembers returns three members, the leader first.
func startBenchmarkMembers(b *testing.B) []*benchmarkMember {
	authority, err := credentials.NewAuthority()
	requireNoError(b, err)
	members, loops, peers := make([]*benchmarkMember, 3), make([]*transport.Loop, 3), make([]member.Peer, 3)
	var opened sync.WaitGroup
	opened.Add(1)
	for index := range members {
		m, name := new(benchmarkMember), fmt.Sprintf("m%d", index)
		issued, err := authority.Issue(name, event.RoleMember, 0)
		requireNoError(b, err)
		authenticator := transport.NewAuthenticator(issued, 0)
		loop, err := transport.NewLoop(authenticator, transport.DefaultLimits())
		requireNoError(b, err)
		loop.Post(func() {
			opened.Wait()
			m.replica.Start()
		})
		accept := func(conn event.Conn, peer event.Peer) event.Handler { return m.replica.AcceptPeer(conn, peer) }
		listener, err := transport.ListenTCP("127.0.0.1:0", authenticator,
			map[event.Service][]transport.Route{event.ServicePeer: {{Loop: loop, Accept: accept}}})
		requireNoError(b, err)
		b.Cleanup(func() { requireNoError(b, listener.Close()) })
		members[index], loops[index], peers[index] = m, loop, member.Peer{Name: name, Address: listener.Addr().String()}
	}
	for index, m := range members {
		config := member.ReplicaConfig{
			Name: peers[index].Name, Members: peers, FS: vfs.Default, DataDirectory: b.TempDir(),
			WitnessFS: vfs.NewMem(), WitnessDirectory: "/witness",
			Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
		}
		requireNoError(b, member.Bootstrap(config, 1, statemachine.DefaultLimits()))
		m.replica, err = member.OpenReplica(loops[index], config)
		requireNoError(b, err)
		m.replica.Subscribe(m)
		m.health.Store(new(member.Health))
		b.Cleanup(func() {
			stopped := make(chan struct{})
			loops[index].Post(func() { m.replica.Stop(func() { close(stopped) }) })
			<-stopped
			loops[index].Close()
		})
	}
	opened.Done()
	for slices.ContainsFunc(members, func(m *benchmarkMember) bool { return m.index.Load() < 2 }) {
		time.Sleep(10 * time.Millisecond)
	}
	leaderIndex := slices.IndexFunc(members, func(m *benchmarkMember) bool { return m.health.Load().IsLeader })
	members[0], members[leaderIndex] = members[leaderIndex], members[0]
	return members
}

// runClosedLoop commits b.N transactions of two values each, with outstandingCount in flight.
func runClosedLoop(b *testing.B, proposer *benchmarkMember, outstandingCount, valueBytes int) (latencies []time.Duration) {
	startTimes, latencies := make([]time.Time, b.N), make([]time.Duration, b.N)
	slots, failures := make(chan struct{}, outstandingCount), make(chan error, b.N)
	proposer.onCommit.Store(new(func(commit statemachine.CommitEvent) {
		latencies[commit.Tag] = time.Since(startTimes[commit.Tag])
		if commit.Reply.Result != kv.CodeOK {
			failures <- kv.Errorf(commit.Reply.Result, "%s", commit.Reply.Message)
		}
		<-slots
	}))
	term, deadline := proposer.health.Load().LossCount, time.After(time.Minute)
	acquireSlot := func() {
		select {
		case slots <- struct{}{}:
		case err := <-failures:
			b.Fatal(err)
		case <-deadline:
			b.Fatalf("a proposal has no result; Health.LossCount was %d, and health is %+v", term, *proposer.health.Load())
		}
	}
	var codec wire.Codec
	value := make([]byte, valueBytes)
	b.ResetTimer()
	for tag := range uint64(b.N) {
		acquireSlot()
		body := wire.CommitBody{RecentIndex: proposer.index.Load()}
		binary.LittleEndian.PutUint64(body.ID.Client[:], tag)
		for range 2 {
			body.Txn.Operations = append(body.Txn.Operations,
				kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("key/%d", rand.IntN(100_000)), Value: value})
		}
		batch := statemachine.AppendCommit(nil, tag, codec.Append(nil, &body))
		startTimes[tag] = time.Now()
		proposer.replica.Propose(batch, func(err error) { failures <- err })
	}
	for range outstandingCount {
		acquireSlot()
	}
	b.StopTimer()
	return latencies
}

func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ outstandingCount, valueBytes int }{{1, 75}, {64, 75}, {4096, 75}, {1, kv.MaxValueBytes - 64}} {
		for proposerIndex, role := range []string{kv.RoleLeader, kv.RoleFollower} {
			b.Run(fmt.Sprintf("outstanding=%d/value=%d/%s", load.outstandingCount, load.valueBytes, role), func(b *testing.B) {
				members := startBenchmarkMembers(b)
				latencies := runClosedLoop(b, members[proposerIndex], load.outstandingCount, load.valueBytes)
				slices.Sort(latencies)
				var electionCount uint64
				var maxTickGap int64
				for _, m := range members {
					maxTickGap = max(maxTickGap, m.maxTickGap.Load())
					electionCount += m.replica.Counters().Elections.Load()
				}
				leader := members[0].replica.Counters()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
				b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(float64(b.N)/float64(leader.ProposedEntries.Load()), "commits/entry")
				b.ReportMetric(float64(b.N)/float64(leader.LogSyncs.Load()), "commits/sync")
				b.ReportMetric(float64(maxTickGap), "max-tick-gap-ms")
				b.ReportMetric(float64(electionCount-1), "spurious-elections")
			})
		}
	}
}
