package operations

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/scheduler"
)

// measureAtRate calls operation rate times a second for 10 s, and reports the latencies from the intended start times.
func measureAtRate(b *testing.B, group *errgroup.Group, name string, rate int, operation func(index int) error) (report func()) {
	latencies, startTime := make([]time.Duration, 10*rate), time.Now()
	group.Go(func() error {
		for index := range latencies {
			dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))
			time.Sleep(time.Until(dueTime))
			group.Go(func() error {
				err := operation(index)
				latencies[index] = time.Since(dueTime)
				return err
			})
		}
		return nil
	})
	return func() {
		slices.Sort(latencies)
		for _, percentile := range []int{50, 99} {
			b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
		}
	}
}

// BenchmarkHandoffBesideJobTurnover measures handoffs between two leaves while 10,000 jobs run: first alone, and then
// while 100 jobs start and 100 end each second. Use -benchtime 1x.
func BenchmarkHandoffBesideJobTurnover(b *testing.B) {
	const runningCount, jobRate, handoffRate = 10_000, 100, 490
	cluster, ctx := testcluster.Start(b, devcluster.Options{MemberCount: 3, BrokerCount: 12, Fanout: 3}), testcluster.NewContext(b, 5*time.Minute)
	jobs, err := scheduler.NewClient(cluster.ClusterFile, credentials.Path(config.CredentialsDirectory(cluster.ClusterFile), credentials.AdminName))
	requireNoError(b, err)
	formatPrefix := func(index int) string { return fmt.Sprintf("job/%d/0/", index) }
	startJob := func(index int) error {
		_, err := jobs.StartJob(ctx, scheduler.Job{Prefix: formatPrefix(index), User: uint32(1000 + index%100), QuotaBytes: 1 << 30})
		return err
	}
	var setup, load errgroup.Group
	setup.SetLimit(4)
	for index := range runningCount {
		setup.Go(func() error { return startJob(index) })
	}
	requireNoError(b, setup.Wait())
	writer, reader := testcluster.Dial(b, cluster.Brokers[3]).NewSession(), testcluster.Dial(b, cluster.Brokers[11]).NewSession()
	runHandoff := func(index int) error {
		key := fmt.Sprint(formatPrefix(runningCount-1), index)
		token, err := writer.Put(ctx, key, nil)
		if err == nil {
			_, err = reader.Get(ctx, key, client.AtLeast(token))
		}
		return err
	}
	defer measureAtRate(b, &load, "alone", handoffRate, runHandoff)()
	requireNoError(b, load.Wait())
	defer measureAtRate(b, &load, "beside", handoffRate, runHandoff)()
	defer measureAtRate(b, &load, "job", jobRate, func(index int) error {
		err := startJob(runningCount + index)
		if err == nil {
			_, err = writer.Put(ctx, formatPrefix(runningCount+index)+"key", nil)
		}
		if err == nil {
			_, err = jobs.EndJob(ctx, formatPrefix(index))
		}
		return err
	})()
	requireNoError(b, load.Wait())
}
