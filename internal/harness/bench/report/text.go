package report

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
)

// FormatFigure formats a latency or a duration that may be Infinity.
func FormatFigure(value float64) string {
	if value == Infinity {
		return "inf"
	}
	return strconv.FormatFloat(value, 'f', 2, 64)
}

// String returns the summary for a terminal.
func (s *Summary) String() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-12s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLatency := func(label string, p50, p99, maximum float64) {
		addLine(label, "p50 %s ms, p99 %s ms, max %s ms", FormatFigure(p50), FormatFigure(p99), FormatFigure(maximum))
	}
	addOptional := func(label, format string, value float64) {
		if value != 0 {
			addLine(label, format, FormatFigure(value))
		}
	}
	writeTable(&text, intervalHeader, s.Timeline)
	addLine("run", "%s at %s on %s, %.1f s", s.Workload, s.Scale, s.Target, s.DurationSeconds)
	addLine("handoff", "p50 %s ms, p99 %s ms, p99.9 %s ms (%d handoffs)",
		FormatFigure(s.HandoffP50), FormatFigure(s.HandoffP99), FormatFigure(s.HandoffP999), s.HandoffCount)
	addLatency("commit", s.CommitP50, s.CommitP99, s.CommitMax)
	addLatency("read", s.ReadP50, s.ReadP99, s.ReadMax)
	addLatency("lateness", s.LatenessP50, s.LatenessP99, s.LatenessMax)
	addLine("throughput", "%.0f commits/s, %.0f reads/s", s.CommitRate, s.ReadRate)
	addOptional("Latest", "%s reads/s", s.LatestReadRate)
	addOptional("watch", "p99 %s ms", s.WatchP99)
	if s.RankFailedCount != nil && s.OtherJobsFailedCount != nil {
		addLine("exchange", "%s s (max %s s) for %d ranks with %s; %d of their calls failed",
			FormatFigure(s.ExchangeSeconds), FormatFigure(s.ExchangeMaxSeconds), s.RankCount, s.ExchangeMode, *s.RankFailedCount)
		addOptional("  started", "after %s s", s.ExchangeStartSeconds)
		addOptional("  published", "after %s s", s.ExchangePublishSeconds)
		addOptional("  completed", "after %s s", s.ExchangeCompleteSeconds)
		addOptional("  released", "after %s s", s.ExchangeReleaseSeconds)
		addOptional("  read", "after %s s", s.ExchangeReadSeconds)
		addOptional("  deletion", "took %s s", s.ExchangeDeletionSeconds)
		addLine("other jobs", "handoff p99 %s ms, its lateness p99 %s ms; %d calls failed during the exchanges",
			FormatFigure(s.HandoffP99), FormatFigure(s.HandoffLatenessP99), *s.OtherJobsFailedCount)
	}
	if s.JobStartP50 != 0 {
		addLine("job start", "p50 %s ms, p99 %s ms, lateness p99 %s ms, %.0f jobs/s",
			FormatFigure(s.JobStartP50), FormatFigure(s.JobStartP99), FormatFigure(s.JobLatenessP99), s.JobStartRate)
	}
	if len(s.Phases) == 0 && s.OperationP50 != 0 {
		addLine("operation", "%s", s.formatOperations())
	}
	addOptional("recovery", "%s s", s.RecoverySeconds)
	addOptional("fetch ratio", "%s copies for each top-level broker", s.MemberFetchRatio)
	addOptional("cached read", "%s broker CPU seconds per million", s.CachedReadCPUSeconds)
	addLine("CPU cores", "members %.2f, brokers %.2f, generator %.2f", s.MemberCPUCores, s.BrokerCPUCores, s.GeneratorCPUCores)
	addOptional("", "rank processes %s", s.RankCPUCores)
	addLine("max RSS", "member %.0f MiB, relay %.0f MiB, broker %.0f MiB", s.MemberRSS, s.RelayRSS, s.BrokerRSS)
	addLine("members", "%d nodes and entries sent, %d elections, %d checkpoints", s.MemberFetchCount, s.ElectionCount, s.CheckpointCount)
	writeTable(&text, phaseHeader, s.Phases)
	for _, note := range s.Notes {
		addLine("NOTE", "%s", note)
	}
	for _, group := range s.Failures[:min(len(s.Failures), maxPrintedCount)] {
		addLine("failure", "%s", group)
	}
	for _, example := range s.ViolationExamples {
		addLine("VIOLATION", "%s", example)
	}
	addLine("answers", "%d checked, %d violations, %d failed (%d of them in the warm-up)",
		s.CheckedCount, s.ViolationCount, s.FailedCount, s.WarmupFailedCount)
	return text.String()
}

// Latencies are in milliseconds.
const (
	phaseHeader    = "phase\thandoff p50\tp99\tmax\tread p99\tcommits/s\treads/s\tfailed\t"
	intervalHeader = "second\tphase\thandoff p50/p99\tcommit\tread\tlate p99\tfailed\tsteal\tleader\t"
)

// writeTable aligns the tab-separated cells of rows, if there are any.
func writeTable[Row interface{ formatRow() string }](text *strings.Builder, header string, rows []Row) {
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		fmt.Fprintln(table, row.formatRow())
	}
	// A strings.Builder does not fail.
	_ = table.Flush()
}

func formatWithRatio(value, ratio float64) string {
	if ratio == 0 || value == Infinity {
		return FormatFigure(value)
	}
	return fmt.Sprintf("%s (%.1fx)", FormatFigure(value), ratio)
}

func (f *Figures) formatOperations() string {
	text := fmt.Sprintf("%.0f operations/s, p50 %s ms, p99 %s ms", f.OperationRate, FormatFigure(f.OperationP50), FormatFigure(f.OperationP99))
	if f.ConflictsPerOperation != 0 {
		text += fmt.Sprintf(", %.1f conflicts each", f.ConflictsPerOperation)
	}
	if f.WatchP99 != 0 {
		text += fmt.Sprintf(", delivery p99 %s ms", FormatFigure(f.WatchP99))
	}
	return text
}

func (p PhaseSummary) formatRow() string {
	var details []string
	if p.Note != "" {
		details = append(details, p.Note)
	}
	for _, seconds := range p.FaultCostSeconds {
		details = append(details, FormatFigure(seconds)+" s")
	}
	if p.OperationP50 != 0 {
		details = append(details, p.formatOperations())
	}
	if slowed := p.SlowedSessions; slowed != nil {
		details = append(details, fmt.Sprintf("its sessions: handoff p99 %s, read p99 %s, %d failed",
			FormatFigure(slowed.HandoffP99), FormatFigure(slowed.ReadP99), slowed.FailedCount))
	}
	if heavy := p.HeavyUser; heavy.Unit != "" {
		details = append(details, fmt.Sprintf("heavy user: %.1f %s/s, %d failed", heavy.Rate, heavy.Unit, heavy.FailedCount))
	}
	if p.HeavyRateRatio != 0 {
		details = append(details, fmt.Sprintf("%.0f%% of its rate alone", 100*p.HeavyRateRatio))
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%.0f\t%.0f\t%d\t%s", p.Name,
		formatWithRatio(p.HandoffP50, p.HandoffP50Ratio), formatWithRatio(p.HandoffP99, p.HandoffP99Ratio), FormatFigure(p.HandoffMax),
		formatWithRatio(p.ReadP99, p.ReadP99Ratio), p.CommitRate, p.ReadRate, p.FailedCount, strings.Join(details, "; "))
}

func (i Interval) formatRow() string {
	const maxPrintedChangeCount = 4
	var details []string
	if worst := i.WorstGenerator; worst != nil {
		details = append(details, fmt.Sprintf("generator %d p99 %s late %s steal %.0f%%",
			worst.Index, FormatFigure(worst.HandoffP99), FormatFigure(worst.LatenessP99), worst.StealPercent))
	}
	details = append(details, i.Changes[:min(len(i.Changes), maxPrintedChangeCount)]...)
	if len(i.Changes) > maxPrintedChangeCount {
		details = append(details, fmt.Sprint(len(i.Changes)-maxPrintedChangeCount, " more changes"))
	}
	shortener := strings.NewReplacer("_duration_seconds", "", "_seconds", "")
	for _, worst := range i.WorstHistograms {
		details = append(details, fmt.Sprintf("%s %s p99 %s", worst.Node, shortener.Replace(worst.Series), FormatFigure(worst.P99)))
	}
	formatPair := func(p50, p99 float64) string { return FormatFigure(p50) + "/" + FormatFigure(p99) }
	return fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%s\t%d\t%.0f%%\t%s\t%s", i.StartSecond, i.Phase,
		formatPair(i.HandoffP50, i.HandoffP99), formatPair(i.CommitP50, i.CommitP99), formatPair(i.ReadP50, i.ReadP99),
		FormatFigure(i.LatenessP99), i.FailedCount, i.StealPercent, i.Leader, strings.Join(details, "; "))
}
