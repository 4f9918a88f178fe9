package bench_test

import (
	"slices"
	"testing"
)

func TestEnsemble(t *testing.T) {
	common := []string{startCluster(t), "--workload=ensemble", "--sessions=100", "--job-rate=100"}
	for mode, test := range map[string]struct {
		expected string
		fault    fault
	}{
		"put":       {"before a participant's write", releaseEarly},
		"fence":     {"before a participant's write", releaseEarly},
		"allgather": {"address of rank 0", fault{alterGather: slices.Reverse[[][]byte]}},
	} {
		t.Run(mode, func(t *testing.T) {
			arguments := slices.Concat(common, []string{"--exchange-mode", mode})
			if summary := runCorrectly(t, arguments...); summary.JobStartP50 == 0 || summary.JobStartP99 < summary.JobLatenessP99 {
				t.Errorf("the latency of job starts is missing or below their lateness in:\n%s", &summary)
			}
			status, summary := runCommand(t, test.fault.open, slices.Concat(lightArguments, arguments)...)
			expectViolation(t, status, summary, test.expected)
		})
	}
}
