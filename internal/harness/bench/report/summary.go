package report

import (
	"math"
	"slices"
	"time"
)

// Figures describes one phase, or the headline phases together. The JSON names are stable.
type Figures struct {
	HandoffP50   float64 `json:"handoff_p50_ms"`
	HandoffP99   float64 `json:"handoff_p99_ms"`
	HandoffP999  float64 `json:"handoff_p999_ms"`
	HandoffMax   float64 `json:"handoff_max_ms"`
	HandoffCount int64   `json:"handoff_count"`
	CommitRate   float64 `json:"commits_per_s"`
	ReadRate     float64 `json:"reads_per_s"`
	FailedCount  int64   `json:"failed_count"`
	UnsentCount  int64   `json:"unsent_count"`
	CheckedCount int64   `json:"checked_count"`

	CommitP50  float64 `json:"commit_p50_ms"`
	CommitP99  float64 `json:"commit_p99_ms"`
	CommitMax  float64 `json:"commit_max_ms"`
	ReadP50    float64 `json:"read_p50_ms"`
	ReadP99    float64 `json:"read_p99_ms"`
	ReadMax    float64 `json:"read_max_ms"`
	BarrierP50 float64 `json:"barrier_p50_ms"`
	BarrierP99 float64 `json:"barrier_p99_ms"`
	WatchP50   float64 `json:"watch_p50_ms,omitempty"`
	WatchP99   float64 `json:"watch_p99_ms,omitempty"`

	JobStartP50    float64 `json:"job_start_p50_ms,omitempty"`
	JobStartP99    float64 `json:"job_start_p99_ms,omitempty"`
	JobLatenessP99 float64 `json:"job_lateness_p99_ms,omitempty"`
	JobStartRate   float64 `json:"job_starts_per_s,omitempty"`

	OperationP50          float64 `json:"operation_p50_ms,omitempty"`
	OperationP99          float64 `json:"operation_p99_ms,omitempty"`
	OperationRate         float64 `json:"operations_per_s,omitempty"`
	ConflictsPerOperation float64 `json:"conflicts_per_operation,omitempty"`

	LatenessP50        float64 `json:"lateness_p50_ms"`
	LatenessP99        float64 `json:"lateness_p99_ms"`
	LatenessMax        float64 `json:"lateness_max_ms"`
	HandoffLatenessP50 float64 `json:"handoff_lateness_p50_ms"`
	HandoffLatenessP99 float64 `json:"handoff_lateness_p99_ms"`

	CPUCores          float64 `json:"cpu_cores"`
	MemberCPUCores    float64 `json:"member_cpu_cores"`
	BrokerCPUCores    float64 `json:"broker_cpu_cores"`
	GeneratorCPUCores float64 `json:"generator_cpu_cores"`
	RankCPUCores      float64 `json:"rank_cpu_cores,omitempty"`
	BrokerRSS         float64 `json:"broker_rss_max_mib"`
	RelayRSS          float64 `json:"relay_rss_max_mib"`
	MemberRSS         float64 `json:"member_rss_max_mib"`
	GeneratorRSS      float64 `json:"generator_rss_max_mib"`
	MemberDisk        float64 `json:"member_disk_max_mib"`

	MemberFetchCount uint64            `json:"member_fetch_count"`
	ElectionCount    uint64            `json:"election_count"`
	CheckpointCount  uint64            `json:"checkpoint_count"`
	MemberCounters   map[string]uint64 `json:"member_counters,omitempty"`
	DurationSeconds  float64           `json:"duration_s"`
}

// PhaseSummary describes one phase.
type PhaseSummary struct {
	Name string `json:"name"`
	Figures
	Note string `json:"note,omitempty"`
	// FaultCostSeconds has one figure for each fault of the phase.
	FaultCostSeconds []float64 `json:"fault_cost_s,omitempty"`
	// The ratios are to the baseline phase, if the workload has one.
	HandoffP50Ratio float64         `json:"handoff_p50_ratio,omitempty"`
	HandoffP99Ratio float64         `json:"handoff_p99_ratio,omitempty"`
	ReadP99Ratio    float64         `json:"read_p99_ratio,omitempty"`
	SlowedSessions  *SlowedSessions `json:"slowed_sessions,omitempty"`
	HeavyUser       HeavyUser       `json:"heavy_user,omitzero"`
	// HeavyRateRatio is the heavy user's rate over its rate alone.
	HeavyRateRatio float64 `json:"heavy_rate_ratio,omitempty"`
}

// SlowedSessions describes the requests in which a session on a slowed node took part.
type SlowedSessions struct {
	HandoffP99  float64 `json:"handoff_p99_ms"`
	ReadP99     float64 `json:"read_p99_ms"`
	FailedCount int64   `json:"failed_count"`
}

// Summary is the JSON result of a run. The JSON names are stable.
type Summary struct {
	// Timeline is first, so that the end of the JSON has the figures of the whole run.
	Timeline []Interval `json:"timeline,omitempty"`
	// Failures has every failed call, the largest group first.
	Failures []*FailureGroup `json:"failures,omitempty"`
	// BrokerExchanges is set only on request.
	BrokerExchanges []BrokerExchange `json:"broker_exchanges,omitempty"`
	// ExchangeSteps has a map from the name of a step for each exchange.
	ExchangeSteps []map[string]StepTimes `json:"exchange_steps,omitempty"`
	Parameters
	Figures
	ViolationCount    int64   `json:"violation_count"`
	WarmupFailedCount int64   `json:"warmup_failed_count"`
	LoadSeconds       float64 `json:"load_s"`

	ExchangeSeconds         float64 `json:"exchange_s,omitempty"`
	ExchangeMaxSeconds      float64 `json:"exchange_max_s,omitempty"`
	ExchangeStartSeconds    float64 `json:"exchange_started_s,omitempty"`
	ExchangePublishSeconds  float64 `json:"exchange_published_s,omitempty"`
	ExchangeCompleteSeconds float64 `json:"exchange_completed_s,omitempty"`
	ExchangeReleaseSeconds  float64 `json:"exchange_released_s,omitempty"`
	ExchangeReadSeconds     float64 `json:"exchange_read_s,omitempty"`
	ExchangeDeletionSeconds float64 `json:"exchange_deletion_s,omitempty"`
	ExchangeCount           int     `json:"exchange_count,omitempty"`
	// A rank's read is timed from its release.
	RankBarrierP50 float64 `json:"rank_barrier_p50_ms,omitempty"`
	RankBarrierP99 float64 `json:"rank_barrier_p99_ms,omitempty"`
	RankReadP50    float64 `json:"rank_read_p50_ms,omitempty"`
	RankReadP99    float64 `json:"rank_read_p99_ms,omitempty"`
	// These count failed calls: the large job's, and those that other jobs scheduled during an exchange.
	RankFailedCount      *int64  `json:"rank_failed_count,omitempty"`
	OtherJobsFailedCount *int64  `json:"other_jobs_failed_count,omitempty"`
	RecoverySeconds      float64 `json:"recovery_s,omitempty"`
	MemberFetchRatio     float64 `json:"member_fetch_ratio,omitempty"`
	LatestReadRate       float64 `json:"latest_reads_per_s,omitempty"`
	CachedReadCPUSeconds float64 `json:"cached_read_cpu_s_per_million,omitempty"`

	// Phases is omitted if there is only one.
	Phases            []PhaseSummary `json:"phases,omitempty"`
	Notes             []string       `json:"notes,omitempty"`
	ViolationExamples []string       `json:"violation_examples,omitempty"`
	FailureExamples   []string       `json:"failure_examples,omitempty"`
}

// Summarize computes the report's figures.
func (r *Report) Summarize() *Summary {
	var headline, all Phase
	summary := &Summary{
		Parameters:        r.Parameters,
		ViolationCount:    r.Violations.Count,
		WarmupFailedCount: r.Unmeasured.FailedCount,
		LoadSeconds:       round(r.LoadDuration.Seconds()),
		Notes:             r.Notes,
		ViolationExamples: r.Violations.Examples,
		FailureExamples:   r.Failures.ListExamples(),
		Failures:          r.Failures.ListGroups(),
	}
	for _, phase := range r.Phases {
		all.add(phase)
		if phase.IsHeadline {
			headline.add(phase)
		}
		if len(r.Phases) > 1 {
			summary.Phases = append(summary.Phases, r.summarizePhase(phase))
		}
		if phase.SlowedTraffic != nil {
			all.Traffic.Add(phase.SlowedTraffic)
		}
		if phase.IsFault {
			for _, metric := range []Metric{MetricHandoff, MetricCommit, MetricRead} {
				longest := phase.Traffic.Latencies[metric].ComputeQuantile(1, time.Second)
				summary.RecoverySeconds = max(summary.RecoverySeconds, longest)
			}
		}
	}
	headline.Usage.MaxRSSBytes = all.Usage.MaxRSSBytes
	summary.Figures = headline.ComputeFigures()
	all.Traffic.Add(&r.Unmeasured)
	all.Traffic.Add(&r.Ranks)
	summary.FailedCount, summary.UnsentCount = all.Traffic.FailedCount, all.Traffic.UnsentCount
	summary.CheckedCount = all.Traffic.CheckedCount + all.HeavyUser.CheckedCount
	r.summarizeExchanges(summary)
	r.summarizeSaturation(summary)
	r.summarizeStorm(summary)
	return summary
}

func (r *Report) summarizePhase(phase *Phase) PhaseSummary {
	summary := PhaseSummary{Name: phase.Name, Figures: phase.ComputeFigures(), Note: phase.Note, HeavyUser: phase.HeavyUser, FaultCostSeconds: phase.FaultCostSeconds}
	if index := slices.IndexFunc(r.Phases, func(other *Phase) bool { return other.IsBaseline }); index >= 0 {
		baseline := r.Phases[index].ComputeFigures()
		summary.HandoffP50Ratio = divide(summary.HandoffP50, baseline.HandoffP50)
		summary.HandoffP99Ratio = divide(summary.HandoffP99, baseline.HandoffP99)
		summary.ReadP99Ratio = divide(summary.ReadP99, baseline.ReadP99)
	}
	if phase.SlowedTraffic != nil {
		slowed := (&Phase{Traffic: *phase.SlowedTraffic}).ComputeFigures()
		summary.SlowedSessions = &SlowedSessions{slowed.HandoffP99, slowed.ReadP99, slowed.FailedCount}
	}
	if alone := r.findPhase(phase.Name + AloneSuffix); alone != nil {
		summary.HeavyRateRatio = divide(phase.HeavyUser.Rate, alone.HeavyUser.Rate)
	}
	return summary
}

// ComputeFigures returns the phase's figures.
func (p *Phase) ComputeFigures() Figures {
	quantile := func(metric Metric, quantile float64) float64 {
		return p.Traffic.Latencies[metric].ComputeQuantile(quantile, time.Millisecond)
	}
	perSecond := func(total float64) float64 { return divide(total, p.Duration.Seconds()) }
	toMiB := func(byteCount int64) float64 { return divide(float64(byteCount), 1<<20) }
	cpu, rss := p.Usage.CPUSeconds, p.Usage.MaxRSSBytes
	return Figures{
		HandoffP50:   quantile(MetricHandoff, 0.5),
		HandoffP99:   quantile(MetricHandoff, 0.99),
		HandoffP999:  quantile(MetricHandoff, 0.999),
		HandoffMax:   quantile(MetricHandoff, 1),
		HandoffCount: p.Traffic.Latencies[MetricHandoff].Count(),
		CommitRate:   math.Round(perSecond(float64(p.Traffic.CommitCount))),
		ReadRate:     math.Round(perSecond(float64(p.Traffic.ReadCount))),
		FailedCount:  p.Traffic.FailedCount,
		UnsentCount:  p.Traffic.UnsentCount,
		CheckedCount: p.Traffic.CheckedCount,

		CommitP50:  quantile(MetricCommit, 0.5),
		CommitP99:  quantile(MetricCommit, 0.99),
		CommitMax:  quantile(MetricCommit, 1),
		ReadP50:    quantile(MetricRead, 0.5),
		ReadP99:    quantile(MetricRead, 0.99),
		ReadMax:    quantile(MetricRead, 1),
		BarrierP50: quantile(MetricBarrier, 0.5),
		BarrierP99: quantile(MetricBarrier, 0.99),
		WatchP50:   quantile(MetricWatch, 0.5),
		WatchP99:   quantile(MetricWatch, 0.99),

		JobStartP50:    quantile(MetricJobStart, 0.5),
		JobStartP99:    quantile(MetricJobStart, 0.99),
		JobLatenessP99: quantile(MetricJobLateness, 0.99),
		JobStartRate:   math.Round(perSecond(float64(p.Traffic.JobStartCount))),

		OperationP50:          quantile(MetricOperation, 0.5),
		OperationP99:          quantile(MetricOperation, 0.99),
		OperationRate:         perSecond(float64(p.Traffic.OperationCount)),
		ConflictsPerOperation: divide(float64(p.Traffic.ConflictCount), float64(p.Traffic.OperationCount)),

		LatenessP50:        quantile(MetricLateness, 0.5),
		LatenessP99:        quantile(MetricLateness, 0.99),
		LatenessMax:        max(quantile(MetricLateness, 1), quantile(MetricHandoffLateness, 1)),
		HandoffLatenessP50: quantile(MetricHandoffLateness, 0.5),
		HandoffLatenessP99: quantile(MetricHandoffLateness, 0.99),

		CPUCores:          perSecond(cpu[RoleMember] + cpu[RoleRelay] + cpu[RoleBroker]),
		MemberCPUCores:    perSecond(cpu[RoleMember]),
		BrokerCPUCores:    perSecond(cpu[RoleRelay] + cpu[RoleBroker]),
		GeneratorCPUCores: perSecond(cpu[RoleGenerator]),
		RankCPUCores:      perSecond(cpu[RoleRanks]),
		BrokerRSS:         toMiB(rss[RoleBroker]),
		RelayRSS:          toMiB(rss[RoleRelay]),
		MemberRSS:         toMiB(rss[RoleMember]),
		GeneratorRSS:      toMiB(rss[RoleGenerator]),
		MemberDisk:        toMiB(p.Usage.MemberDiskBytes),

		MemberFetchCount: p.countFetches(),
		ElectionCount:    p.Usage.Counters[counterElections],
		CheckpointCount:  p.Usage.Counters[counterCheckpoints],
		MemberCounters:   p.Usage.Counters,
		DurationSeconds:  round(p.Duration.Seconds()),
	}
}

// countFetches returns the nodes, chunks and entries that members sent.
func (p *Phase) countFetches() uint64 {
	return p.Usage.Counters[counterFetchedNodes] + p.Usage.Counters[counterReadKeys]
}

// summarizeExchanges reports the median exchange, or the slower of the two middle ones.
func (r *Report) summarizeExchanges(summary *Summary) {
	if len(r.Exchanges) == 0 {
		return
	}
	sortSeconds := func(selectStep func(Exchange) time.Duration) []float64 {
		var seconds []float64
		for _, exchange := range r.Exchanges {
			if exchange.HasFailed {
				seconds = append(seconds, Infinity)
			} else {
				seconds = append(seconds, round(selectStep(exchange).Seconds()))
			}
		}
		slices.Sort(seconds)
		return seconds
	}
	middle := len(r.Exchanges) / 2
	totals := sortSeconds(func(e Exchange) time.Duration { return e.Deleted })
	summary.ExchangeCount = len(totals)
	summary.ExchangeSeconds, summary.ExchangeMaxSeconds = totals[middle], slices.Max(totals)
	summary.ExchangePublishSeconds = sortSeconds(func(e Exchange) time.Duration { return e.Published })[middle]
	summary.ExchangeCompleteSeconds = sortSeconds(func(e Exchange) time.Duration { return e.Completed })[middle]
	summary.ExchangeReleaseSeconds = sortSeconds(func(e Exchange) time.Duration { return e.Released })[middle]
	summary.ExchangeReadSeconds = sortSeconds(func(e Exchange) time.Duration { return e.Read })[middle]
	summary.ExchangeStartSeconds = sortSeconds(func(e Exchange) time.Duration { return e.Started })[middle]
	summary.ExchangeDeletionSeconds = sortSeconds(func(e Exchange) time.Duration { return e.Deletion })[middle]
	summary.ExchangeSteps = r.summarizeSteps()
	ranks := &r.Ranks.Latencies
	summary.RankBarrierP50, summary.RankBarrierP99 = ranks[MetricBarrier].ComputeQuantile(0.5, time.Millisecond), ranks[MetricBarrier].ComputeQuantile(0.99, time.Millisecond)
	summary.RankReadP50, summary.RankReadP99 = ranks[MetricRead].ComputeQuantile(0.5, time.Millisecond), ranks[MetricRead].ComputeQuantile(0.99, time.Millisecond)
	if phase := r.findPhase(PhaseExchange); phase != nil {
		summary.RankFailedCount, summary.OtherJobsFailedCount = new(r.Ranks.FailedCount), new(phase.Traffic.FailedCount)
	}
}

// summarizeSaturation takes each rate from the phase that saturates it.
func (r *Report) summarizeSaturation(summary *Summary) {
	if phase := r.findPhase(PhaseCommits); phase != nil {
		summary.CommitRate = phase.ComputeFigures().CommitRate
	}
	if phase := r.findPhase(PhaseReads); phase != nil {
		summary.ReadRate = phase.ComputeFigures().ReadRate
	}
	if phase := r.findPhase(PhaseLatestReads); phase != nil {
		summary.LatestReadRate = phase.ComputeFigures().ReadRate
	}
	if phase := r.findPhase(PhaseCachedReads); phase != nil {
		summary.CachedReadCPUSeconds = divide(phase.Usage.BusiestBrokerCPUSeconds, float64(phase.Traffic.ReadCount)/1e6)
	}
}

// summarizeStorm compares what members send in a round that all brokers
// read with one copy, for each top-level broker, of what a single reader needs.
func (r *Report) summarizeStorm(summary *Summary) {
	single, all := r.findPhase(PhaseOneBroker), r.findPhase(PhaseAllBrokers)
	if single == nil || all == nil {
		return
	}
	// Each generator that has readers records one handoff for each round.
	countPerRound := func(phase *Phase, generatorCount int) float64 {
		handoffCount := phase.Traffic.Latencies[MetricHandoff].Count()
		return divide(float64(phase.countFetches())*float64(generatorCount), float64(handoffCount))
	}
	summary.MemberFetchRatio = divide(countPerRound(all, r.Parameters.GeneratorCount), countPerRound(single, 1)*float64(r.TopLevelBrokerCount))
}

// divide returns the rounded quotient, or 0 if the divisor is 0. Infinity stays Infinity.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	if dividend == Infinity {
		return Infinity
	}
	return round(dividend / divisor)
}

func round(value float64) float64 { return math.Round(value*1000) / 1000 }
