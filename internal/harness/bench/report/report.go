// Package report holds a run's measurements, merges those of several
// generators, and summarizes them as JSON.
package report

import (
	"cmp"
	"slices"
	"time"
)

// Metric selects one of a phase's latency distributions.
type Metric int

// The metrics.
const (
	MetricHandoff Metric = iota
	MetricCommit
	MetricRead
	MetricBarrier
	// MetricLateness runs from a request's scheduled start to its actual start.
	MetricLateness
	// MetricHandoffLateness is MetricLateness for handoffs, which are not included in it.
	MetricHandoffLateness
	// MetricWatch runs from the scheduled start of a commit until a watcher on another broker has its value.
	MetricWatch
	// MetricRenewal has only failures: the leases that may have been lost.
	MetricRenewal
	// MetricJobStart runs from the scheduled start of a job of ensemble until its last rank has read the addresses.
	MetricJobStart
	// MetricJobLateness runs from then until its last rank makes its first call.
	MetricJobLateness
	// MetricOperation is the operation that a phase of scheduler measures.
	MetricOperation
	metricCount
)

// Names of the phases from which Summarize derives a workload's own figures.
const (
	PhaseExchange    = "exchange"
	PhaseCommits     = "commits"
	PhaseReads       = "reads"
	PhaseLatestReads = "latest_reads"
	PhaseCachedReads = "cached_reads"
	PhaseOneBroker   = "one_broker"
	PhaseAllBrokers  = "all_brokers"
	// AloneSuffix ends the name of the phase in which a heavy user repeats an activity without other jobs.
	AloneSuffix = "_alone"
)

// Names of the member counters that have their own figure.
const (
	counterFetchedNodes = "fetched_nodes"
	counterReadKeys     = "read_keys"
	counterElections    = "elections"
	counterCheckpoints  = "checkpoints"
)

// MaxExampleCount bounds the messages that a Findings keeps.
const MaxExampleCount = 10

// Parameters describes a run. Counts and rates are totals over all generators.
type Parameters struct {
	Target            string  `json:"target"`
	Workload          string  `json:"workload"`
	Scale             string  `json:"scale"`
	Seed              uint64  `json:"seed"`
	MemberCount       int     `json:"members"`
	BrokerCount       int     `json:"brokers"`
	Fanout            int     `json:"fanout"`
	SessionCount      int     `json:"sessions"`
	KeyCount          int     `json:"keys"`
	OfferedCommitRate float64 `json:"offered_commits_per_s"`
	OfferedReadRate   float64 `json:"offered_reads_per_s"`
	GeneratorCount    int     `json:"generator_count"`
	ExchangeMode      string  `json:"exchange_mode,omitempty"`
	ExchangeReads     string  `json:"exchange_reads,omitempty"`
	OfferedJobRate    float64 `json:"offered_job_starts_per_s,omitempty"`
	RankCount         int     `json:"ranks,omitempty"`
}

// Report holds everything that one generator, or all of them, measured.
type Report struct {
	Parameters     Parameters
	GeneratorIndex int
	// InitialVersion is the store's version after the bulk load. All generators of a run agree on it.
	InitialVersion uint64
	LoadDuration   time.Duration
	// TopLevelBrokerCount is the number of brokers whose parent is a member.
	TopLevelBrokerCount int
	// Unmeasured counts the requests of the setup, the warm-up and the cleanup.
	Unmeasured Traffic
	// Ranks counts the calls of the large job, which are in no phase.
	Ranks     Traffic
	Phases    []*Phase
	Exchanges []Exchange
	// BrokerExchanges has the part of each broker's ranks in every exchange.
	BrokerExchanges []BrokerExchange
	Violations      Findings
	Failures        Failures
	// Notes lists the ways in which the run departs from its definition.
	Notes []string
	// Timelines is keyed by the generator's index.
	Timelines   map[int]Timeline
	NodeSamples []NodeSample
}

// Findings counts events, and keeps the first MaxExampleCount messages.
type Findings struct {
	Count    int64
	Examples []string
}

// Record adds one event.
func (f *Findings) Record(err error) {
	f.Count++
	if len(f.Examples) < MaxExampleCount {
		f.Examples = append(f.Examples, err.Error())
	}
}

// Add adds other's events.
func (f *Findings) Add(other Findings) {
	f.Count += other.Count
	f.Examples = append(f.Examples, other.Examples...)
	f.Examples = f.Examples[:min(len(f.Examples), MaxExampleCount)]
}

// Exchange holds the times from the start of one address exchange until the last rank finished each step.
// A step that the mode cannot observe has 0. A rank has started when it makes its first call.
type Exchange struct {
	Started, Published, Released, Read, Deleted time.Duration
	// Completed is when the first rank was released. The last one may wait for a core behind the reads of the others.
	Completed time.Duration
	// PeersRead precedes Read, which includes the wide read of one rank on each broker.
	PeersRead time.Duration
	// Deletion is the duration of that call alone.
	Deletion  time.Duration
	HasFailed bool
}

// Extend includes the ranks of other, which ran concurrently.
func (e *Exchange) Extend(other Exchange) {
	*e = Exchange{
		Started: max(e.Started, other.Started), Published: max(e.Published, other.Published), Released: max(e.Released, other.Released),
		PeersRead: max(e.PeersRead, other.PeersRead), Read: max(e.Read, other.Read), Deleted: max(e.Deleted, other.Deleted), Deletion: max(e.Deletion, other.Deletion),
		Completed: min(cmp.Or(e.Completed, other.Completed), cmp.Or(other.Completed, e.Completed)), HasFailed: e.HasFailed || other.HasFailed,
	}
}

// Delay adds offset to the time of each of the ranks' steps that was observed.
func (e *Exchange) Delay(offset time.Duration) {
	for _, step := range []*time.Duration{&e.Started, &e.Published, &e.Completed, &e.Released, &e.PeersRead, &e.Read} {
		if *step != 0 {
			*step += offset
		}
	}
}

// Traffic describes the requests of a phase. Latencies and failures belong to the
// phase in which a request was scheduled, and the other counts to the one in which it completed.
type Traffic struct {
	Latencies                                         [metricCount]Latency
	CommitCount, ReadCount, CheckedCount, FailedCount int64
	// UnsentCount is the part of FailedCount that the generator did not send.
	UnsentCount int64
	// ConflictCount is the commits that failed before the OperationCount operations succeeded.
	OperationCount, ConflictCount int64
	JobStartCount                 int64
}

// Add adds other's samples and counts.
func (t *Traffic) Add(other *Traffic) {
	for metric := range t.Latencies {
		t.Latencies[metric].Add(&other.Latencies[metric])
	}
	t.CommitCount += other.CommitCount
	t.ReadCount += other.ReadCount
	t.CheckedCount += other.CheckedCount
	t.FailedCount += other.FailedCount
	t.JobStartCount += other.JobStartCount
	t.OperationCount += other.OperationCount
	t.ConflictCount += other.ConflictCount
	t.UnsentCount += other.UnsentCount
}

// Role classifies a process.
type Role int

// The roles. RoleBroker excludes relays.
const (
	RoleMember Role = iota
	RoleRelay
	RoleBroker
	RoleGenerator
	// RoleRanks is a process that runs ranks of the large job.
	RoleRanks
	roleCount
)

// Usage describes the resources that the processes used in a phase.
type Usage struct {
	CPUSeconds  [roleCount]float64
	MaxRSSBytes [roleCount]int64
	// BusiestBrokerCPUSeconds is the greatest CPU time of any one broker or relay.
	BusiestBrokerCPUSeconds float64
	// MemberDiskBytes is the size of the largest data directory at the end of the phase.
	MemberDiskBytes int64
	// Counters holds the increase of each counter, summed over the members.
	Counters map[string]uint64
}

// Phase is a measured interval of a run.
type Phase struct {
	Name string
	// IsHeadline includes the phase in the run's top-level latencies, rates and CPU figures.
	IsHeadline bool
	// IsFault includes the phase's longest latency in recovery_s.
	IsFault  bool
	Duration time.Duration
	Traffic  Traffic
	Usage    Usage
	// IsBaseline marks the phase with whose latencies the others are compared.
	IsBaseline bool
	// Note describes what the phase did, such as the node that it slowed.
	Note string
	// FaultCostSeconds holds, for each fault of start-faults, the time that it added to an exchange or for which it interrupted the service.
	FaultCostSeconds []float64
	// SlowedTraffic, unless it is nil, has the requests of the sessions on a slowed node. Traffic has only their completion counts.
	SlowedTraffic *Traffic
	HeavyUser     HeavyUser
}

// HeavyUser describes the work of the heavy user in a phase of the noisy workload.
type HeavyUser struct {
	Rate         float64 `json:"per_s"`
	Unit         string  `json:"unit"`
	CheckedCount int64   `json:"checked_count"`
	FailedCount  int64   `json:"failed_count"`
}

// AddPhase appends phase, or extends an earlier phase of the same name.
func (r *Report) AddPhase(phase *Phase) {
	if earlier := r.findPhase(phase.Name); earlier != nil {
		earlier.add(phase)
		return
	}
	r.Phases = append(r.Phases, phase)
}

func (r *Report) findPhase(name string) *Phase {
	index := slices.IndexFunc(r.Phases, func(phase *Phase) bool { return phase.Name == name })
	if index < 0 {
		return nil
	}
	return r.Phases[index]
}

// add adds other's duration and measurements.
func (p *Phase) add(other *Phase) {
	p.Duration += other.Duration
	p.FaultCostSeconds = append(p.FaultCostSeconds, other.FaultCostSeconds...)
	p.HeavyUser.Rate += other.HeavyUser.Rate
	p.HeavyUser.Unit = cmp.Or(p.HeavyUser.Unit, other.HeavyUser.Unit)
	p.HeavyUser.CheckedCount += other.HeavyUser.CheckedCount
	p.HeavyUser.FailedCount += other.HeavyUser.FailedCount
	for name, increase := range other.Usage.Counters {
		if p.Usage.Counters == nil {
			p.Usage.Counters = map[string]uint64{}
		}
		p.Usage.Counters[name] += increase
	}
	p.Traffic.Add(&other.Traffic)
	for role := range roleCount {
		p.Usage.CPUSeconds[role] += other.Usage.CPUSeconds[role]
		p.Usage.MaxRSSBytes[role] = max(p.Usage.MaxRSSBytes[role], other.Usage.MaxRSSBytes[role])
	}
	p.Usage.BusiestBrokerCPUSeconds += other.Usage.BusiestBrokerCPUSeconds
	p.Usage.MemberDiskBytes = max(p.Usage.MemberDiskBytes, other.Usage.MemberDiskBytes)
}
