package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/platform/poll"
)

// scrapeSpacing separates the scrapes of different nodes. Together they would occupy all cores, and set the p99 (journal/wide-tail.md).
const scrapeSpacing = 10 * time.Millisecond

// scrapeClient ignores the environment's HTTP proxy.
var scrapeClient = &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: 5 * time.Second}

// listScrapedNodes returns the members and relays that the benchmark started.
func (g *generator) listScrapedNodes() []*devcluster.Node {
	return slices.DeleteFunc(slices.Concat(g.cluster.Members(), g.cluster.Brokers()), func(node *devcluster.Node) bool {
		return node.MetricsAddress == ""
	})
}

// sampleNode returns the change of a node's metrics in each --metrics-interval, and up to the end of ctx.
// Each scrape is late by delay, which is below a second. The change that a failed scrape misses counts in the next sample.
func (g *generator) sampleNode(ctx context.Context, address string, delay time.Duration) (samples []report.NodeSample) {
	var previous *report.NodeSample
	var warning sync.Once
	for second := 0; ; second = g.waitForIntervalEnd(ctx, g.config.metricsInterval) {
		_ = sleep(ctx, delay)
		if current, err := scrapeMetrics(context.WithoutCancel(ctx), address); err != nil {
			warning.Do(func() { g.logger.Warn("a scrape failed, so the timeline has a gap", "address", address, "error", err) })
		} else {
			current.Second = second
			if previous != nil {
				samples = append(samples, current.Subtract(previous))
			}
			previous = current
		}
		if ctx.Err() != nil {
			return samples
		}
	}
}

// measureMetrics returns the change of a node's metrics during wait. It retries scrapes, which fail in an overloaded node.
func measureMetrics(ctx context.Context, address string, wait func()) (report.NodeSample, error) {
	scrapeWithRetries := func() (sample *report.NodeSample, err error) {
		ctx, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		err = poll.Until(ctx, statusPollInterval, func() (err error) {
			sample, err = scrapeMetrics(ctx, address)
			return err
		})
		return sample, err
	}
	before, beforeErr := scrapeWithRetries()
	wait()
	after, err := scrapeWithRetries()
	if err := cmp.Or(beforeErr, err); err != nil {
		return report.NodeSample{}, err
	}
	return after.Subtract(before), nil
}

// scrapeMetrics returns the totals of all of a node's rootcast_* series, without that prefix.
func scrapeMetrics(ctx context.Context, address string) (*report.NodeSample, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", http.NoBody)
	if err != nil {
		return nil, err
	}
	response, err := scrapeClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s returned status %q", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	sample := report.NewNodeSample(address)
	for fullName, family := range families {
		if name, isOwn := strings.CutPrefix(fullName, "rootcast_"); isOwn {
			for _, metric := range family.GetMetric() {
				addSeries(sample, name, metric)
			}
		}
	}
	return sample, err
}

func addSeries(sample *report.NodeSample, name string, metric *dto.Metric) {
	var labels []string
	for _, label := range metric.GetLabel() {
		labels = append(labels, label.GetName()+"="+label.GetValue())
		switch {
		case name == "info" && label.GetName() == "node":
			sample.Node = label.GetValue()
		case name == "broker_parent_info" && label.GetName() == "parent":
			sample.Parent = label.GetValue()
		}
	}
	if len(labels) > 0 {
		name += "{" + strings.Join(labels, ",") + "}"
	}
	switch {
	case metric.GetCounter() != nil:
		sample.Counters[name] = metric.GetCounter().GetValue()
	case metric.GetGauge() != nil:
		sample.Gauges[name] = metric.GetGauge().GetValue()
	case metric.GetHistogram() != nil:
		histogram := report.NodeHistogram{Sum: metric.GetHistogram().GetSampleSum(), Counts: map[float64]uint64{}}
		var total uint64
		for _, bucket := range metric.GetHistogram().GetBucket() {
			histogram.Counts[min(bucket.GetUpperBound(), report.Infinity)] = bucket.GetCumulativeCount() - total
			total = bucket.GetCumulativeCount()
		}
		sample.Histograms[name] = histogram
	}
}
