package costs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/report"
)

// handoffInterval is the time between the starts of two handoffs, however long they take.
const handoffInterval = 2 * time.Millisecond

// usage is the processor time and the peak resident memory of one node or of the largest in a group.
type usage struct {
	processorTime time.Duration
	peakKibibytes int
}

// measurement sums the iterations of a benchmark.
type measurement struct {
	elapsed       time.Duration
	member, leaf  usage
	handoffs      report.Latency
	handoffsMutex sync.Mutex
}

func (m *measurement) reportMetrics(b *testing.B) {
	divisor := float64(b.N) * float64(time.Millisecond)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(m.elapsed)/divisor, "ms/op")
	for role, used := range map[string]usage{"member": m.member, "leaf": m.leaf} {
		b.ReportMetric(float64(used.processorTime)/divisor, role+"-cpu-ms/op")
		b.ReportMetric(float64(used.peakKibibytes)/kibibyte, role+"-growth-MiB")
	}
	b.ReportMetric(m.handoffs.ComputeQuantile(0.99, time.Millisecond), "handoff-p99-ms")
}

// measureOperation runs operation beside the handoffs of another job, and adds its costs to total.
// The costs, but not the time, include the work that the members do after their reply.
func (f *fixture) measureOperation(ctx context.Context, operation func() error, total *measurement) error {
	if err := f.runHandoff(ctx, 0); err != nil {
		return err
	}
	finishMembers, membersErr := startUsage(f.cluster.Members, &total.member)
	finishLeaves, leavesErr := startUsage(f.cluster.Brokers[len(f.cluster.Brokers)-2:], &total.leaf)
	if err := errors.Join(membersErr, leavesErr); err != nil {
		return err
	}
	stopHandoffs := f.startHandoffs(ctx, total)
	startTime := time.Now()
	err := operation()
	total.elapsed += time.Since(startTime)
	return errors.Join(err, f.runHandoff(ctx, 0), stopHandoffs(), finishMembers(), finishLeaves())
}

// runHandoff writes a key through one leaf, and reads it with the token through the other.
func (f *fixture) runHandoff(ctx context.Context, number int) error {
	key := fmt.Sprint("other/", number)
	token, err := f.handoffClients[number%2].NewSession().Put(ctx, key, smallValue)
	if err == nil {
		_, err = f.handoffClients[1-number%2].NewSession().Get(ctx, key, client.AtLeast(token))
	}
	return err
}

func (f *fixture) startHandoffs(ctx context.Context, total *measurement) (stop func() error) {
	var group errgroup.Group
	stopped := make(chan struct{})
	group.Go(func() error {
		for number, startTime := 1, time.Now(); ; number++ {
			group.Go(func() error {
				callTime := time.Now()
				err := f.runHandoff(ctx, number)
				total.handoffsMutex.Lock()
				defer total.handoffsMutex.Unlock()
				total.handoffs.Record(time.Since(callTime))
				return err
			})
			select {
			case <-stopped:
				return nil
			case <-time.After(time.Until(startTime.Add(time.Duration(number) * handoffInterval))):
			}
		}
	})
	return func() error {
		close(stopped)
		return group.Wait()
	}
}

// startUsage returns a function that adds to total the largest growth of any node's usage since this call.
func startUsage(nodes []*devcluster.Node, total *usage) (finish func() error, err error) {
	initial := make([]usage, len(nodes))
	for index, node := range nodes {
		// "5" resets the peak to the current resident size.
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID()), []byte("5"), 0); err != nil {
			return nil, err
		}
		if initial[index], err = readUsage(node.PID()); err != nil {
			return nil, err
		}
	}
	return func() error {
		var maxTime time.Duration
		for index, node := range nodes {
			final, err := readUsage(node.PID())
			if err != nil {
				return err
			}
			maxTime = max(maxTime, final.processorTime-initial[index].processorTime)
			total.peakKibibytes = max(total.peakKibibytes, final.peakKibibytes-initial[index].peakKibibytes)
		}
		total.processorTime += maxTime
		return nil
	}, nil
}

func readUsage(pid int) (usage, error) {
	// Linux encodes the clock of a process's exact processor time in this way.
	var clock unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|2), &clock); err != nil {
		return usage{}, fmt.Errorf("processor time of process %d: %w", pid, err)
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage{}, err
	}
	status, err := process.NewStatus()
	if err == nil && status.VmHWM == 0 {
		err = fmt.Errorf("process %d reports no peak memory", pid)
	}
	return usage{time.Duration(clock.Nano()), int(status.VmHWM >> 10)}, err
}
