// Command sample records where one machine's time goes, until it receives SIGTERM. shares.py reads its output.
//
// It writes gzipped lines of JSON to standard output. Each has a source, the Unix time, and the series that have changed since the source's previous line.
package main

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"holloway.example/rootcast/internal/platform/poll"
)

// series maps a name to a counter's total, or to a gauge's value.
type series map[string]float64

// recorder is safe for concurrent use.
type recorder struct {
	mutex  sync.Mutex
	output *gzip.Writer
}

// recordPeriodically samples at the multiples of interval, so that machines with synchronized clocks sample together.
// It skips a sample that fails, since nodes are killed and restarted meanwhile.
func (r *recorder) recordPeriodically(ctx context.Context, source string, interval time.Duration, readSeries func(series) error) {
	previous := series{}
	for ; ctx.Err() == nil; poll.Sleep(ctx, time.Until(time.Now().Truncate(interval).Add(interval))) {
		sampleTime, current, changed := time.Now(), series{}, series{}
		if readSeries(current) != nil {
			continue
		}
		for name, value := range current {
			if previous[name] != value {
				changed[name] = value
			}
		}
		for name, value := range previous {
			if _, isPresent := current[name]; !isPresent && value != 0 {
				changed[name] = 0
			}
		}
		previous = current
		r.mutex.Lock()
		line := map[string]any{"source": source, "time": float64(sampleTime.UnixMilli()) / 1000, "series": changed}
		// The flush keeps the output readable if the machine's processes are killed.
		err := errors.Join(json.NewEncoder(r.output).Encode(line), r.output.Flush())
		r.mutex.Unlock()
		if err != nil {
			log.Fatal(err)
		}
	}
}

func main() {
	processes, nodes := newProcessSampler(), map[string]string{}
	flag.Func("role", "NAME=REGEXP, which selects processes by their command line; repeatable, and the first match counts", func(value string) error {
		name, expression, _ := strings.Cut(value, "=")
		pattern, err := regexp.Compile(expression)
		processes.roles = append(processes.roles, role{name, pattern})
		return err
	})
	flag.Func("metrics", "NAME=HOST:PORT of a node's metrics; repeatable", func(value string) error {
		name, address, _ := strings.Cut(value, "=")
		nodes[name] = address
		return nil
	})
	socketFilter := flag.String("sockets", "", "the filter of ss that selects TCP sockets (default: none are sampled)")
	interval := flag.Duration("interval", 250*time.Millisecond, "the time between samples of the machine and the processes")
	nodeInterval := flag.Duration("node-interval", time.Second, "the time between samples of metrics and sockets")
	includesBuckets := flag.Bool("buckets", false, "record the buckets of histograms, besides their sums and counts")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	r := &recorder{output: gzip.NewWriter(os.Stdout)}
	var samplers sync.WaitGroup
	samplers.Go(func() {
		r.recordPeriodically(ctx, "machine", *interval, func(values series) error {
			if err := readMachine(values); err != nil {
				return err
			}
			return processes.readRoles(values)
		})
	})
	for name, address := range nodes {
		samplers.Go(func() {
			r.recordPeriodically(ctx, name, *nodeInterval, func(values series) error { return readMetrics(ctx, address, *includesBuckets, values) })
		})
	}
	if *socketFilter != "" {
		samplers.Go(func() {
			r.recordPeriodically(ctx, "sockets", *nodeInterval, func(values series) error { return readSockets(ctx, *socketFilter, values) })
		})
	}
	samplers.Wait()
	if err := r.output.Close(); err != nil {
		log.Print(err)
	}
}
