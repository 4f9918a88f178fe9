package main

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"holloway.example/rootcast/internal/harness/bench"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// TestMain lets the test executable act as the etcd servers that it starts.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == serverCommand {
		main()
		return
	}
	m.Run()
}

func TestWorkloadsHaveNoViolation(t *testing.T) {
	testcluster.SkipIfShort(t)
	for _, workload := range []string{"jobs", "exchange", "ensemble", "scheduler", "storm", "saturate"} {
		t.Run(workload, func(t *testing.T) {
			var output bytes.Buffer
			program := bench.Program{TargetName: "etcd", Open: openCluster, Output: &output, ErrorOutput: t.Output()}
			status := program.Run(t.Context(), []string{
				"run", "--json", "--workload", workload, "--brokers=2", "--sessions=40", "--keys=1000",
				"--commit-rate=100", "--read-rate=500", "--duration=1s", "--warmup=0s", "--timeout=2m", "--deadline=5m",
				"--queue-length=200", "--workers=80", "--contenders=20",
			})
			var summary report.Summary
			if err := json.Unmarshal(output.Bytes(), &summary); err != nil || status != 0 || summary.ReadRate == 0 {
				t.Errorf("exit status is %d, and the output is %q: %v", status, output.String(), err)
			}
		})
	}
}
