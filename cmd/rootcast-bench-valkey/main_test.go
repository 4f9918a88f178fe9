package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/harness/bench"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

func skipWithoutServer(t *testing.T) {
	t.Helper()
	testcluster.SkipIfShort(t)
	if _, err := exec.LookPath(serverProgramName); err != nil {
		t.Skip(err)
	}
}

func runWorkload(t *testing.T, open target.Opener, workload string) (status int, summary report.Summary) {
	t.Helper()
	skipWithoutServer(t)
	var output bytes.Buffer
	program := bench.Program{TargetName: "valkey", Open: open, Output: &output, ErrorOutput: t.Output()}
	status = program.Run(t.Context(), []string{
		"run", "--json", "--workload", workload, "--sessions=40", "--keys=1000", "--commit-rate=400", "--read-rate=2000",
		"--duration=1s", "--warmup=0s", "--timeout=2m", "--deadline=5m",
	})
	testcluster.RequireNoError(t, json.Unmarshal(output.Bytes(), &summary))
	return status, summary
}

func TestWorkloadsHaveNoViolationAndNoFailure(t *testing.T) {
	for _, workload := range []string{"jobs", "zipf", "exchange", "ensemble", "storm", "saturate"} {
		t.Run(workload, func(t *testing.T) {
			if status, summary := runWorkload(t, openCluster, workload); status != 0 || summary.FailedCount != 0 || summary.ReadRate == 0 {
				t.Errorf("exit status is %d, and the summary is:\n%s", status, &summary)
			}
		})
	}
}

func TestCheckerCatchesReadsAtADetachedReplica(t *testing.T) {
	openWithStaleReads := func(ctx context.Context, options target.Options) (target.Cluster, error) {
		opened, err := openCluster(ctx, options)
		if err != nil {
			return nil, err
		}
		return staleCluster{opened.(*cluster)}, nil
	}
	status, summary := runWorkload(t, openWithStaleReads, "zipf")
	if status != bench.ExitViolation || !strings.Contains(strings.Join(summary.ViolationExamples, "\n"), "older than token") {
		t.Errorf("exit status is %d, and the summary is:\n%s", status, &summary)
	}
}

// staleCluster reads at the last replica, which it detaches from the primary.
type staleCluster struct{ *cluster }

type staleSession struct {
	session
	reader session
}

func (c staleCluster) Dial(ctx context.Context, _ int) (target.Connection, error) {
	replicas := c.clients[len(c.clients)-1:]
	err := replicas[0].Do(ctx, replicas[0].B().Replicaof().No().One().Build()).Error()
	return staleSession{session{c.cluster}, session{&cluster{clients: replicas}}}, err
}

func (s staleSession) NewSession(uint64) (target.Session, error) { return s, nil }

func (s staleSession) Read(ctx context.Context, keys []string, handedVersion uint64) ([]kv.Entry, error) {
	return s.reader.Read(ctx, keys, handedVersion)
}

func TestCommitNeedsAMajority(t *testing.T) {
	skipWithoutServer(t)
	ctx := testcluster.NewContext(t, 5*time.Minute)
	opened, err := openCluster(ctx, target.Options{Directory: t.TempDir(), MemberCount: 3})
	testcluster.RequireNoError(t, err)
	defer opened.Close()
	writer, put := session{opened.(*cluster)}, []kv.Operation{{Kind: kv.OperationPut, Key: "key"}}
	testcluster.RequireNoError(t, opened.Members()[2].Kill())
	_, err = writer.Commit(ctx, put)
	testcluster.RequireNoError(t, err)

	testcluster.RequireNoError(t, opened.Members()[1].Kill())
	if _, err := writer.Commit(testcluster.NewContext(t, time.Second), put); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a commit without a replica returned %v, expected a timeout", err)
	}
}
