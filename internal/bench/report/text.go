package report

import (
	"fmt"
	"strconv"
	"strings"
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
	addLine("run", "%s at %s on %s, %.1f s", s.Workload, s.Scale, s.Target, s.DurationSeconds)
	addLine("handoff", "p50 %s ms, p99 %s ms, p99.9 %s ms (%d handoffs)",
		FormatFigure(s.HandoffP50), FormatFigure(s.HandoffP99), FormatFigure(s.HandoffP999), s.HandoffCount)
	addLatency("commit", s.CommitP50, s.CommitP99, s.CommitMax)
	addLatency("read", s.ReadP50, s.ReadP99, s.ReadMax)
	addLatency("lateness", s.LatenessP50, s.LatenessP99, s.LatenessMax)
	addLine("throughput", "%.0f commits/s, %.0f reads/s", s.CommitRate, s.ReadRate)
	addOptional("watch", "p99 %s ms", s.WatchP99)
	addOptional("exchange", "%s s", s.ExchangeSeconds)
	addOptional("recovery", "%s s", s.RecoverySeconds)
	addOptional("fetch ratio", "%s copies for each top-level broker", s.MemberFetchRatio)
	addOptional("cached read", "%s broker CPU seconds per million", s.CachedReadCPUSeconds)
	addLine("CPU cores", "members %.2f, brokers %.2f, generator %.2f", s.MemberCPUCores, s.BrokerCPUCores, s.GeneratorCPUCores)
	addLine("max RSS", "member %.0f MiB, relay %.0f MiB, broker %.0f MiB", s.MemberRSS, s.RelayRSS, s.BrokerRSS)
	addLine("members", "%d nodes and entries sent, %d elections, %d checkpoints", s.MemberFetchCount, s.ElectionCount, s.CheckpointCount)
	for _, phase := range s.Phases {
		addLine("phase", "%-20s handoff p50 %s ms, p99 %s ms, max %s ms; %.0f commits/s, %.0f reads/s, %d failed",
			phase.Name, FormatFigure(phase.HandoffP50), FormatFigure(phase.HandoffP99), FormatFigure(phase.HandoffMax),
			phase.CommitRate, phase.ReadRate, phase.FailedCount)
	}
	for _, example := range s.FailureExamples {
		addLine("failure", "%s", example)
	}
	for _, example := range s.ViolationExamples {
		addLine("VIOLATION", "%s", example)
	}
	addLine("answers", "%d checked, %d violations, %d failed (and %d in the warm-up)",
		s.CheckedCount, s.ViolationCount, s.FailedCount, s.WarmupFailedCount)
	return text.String()
}
