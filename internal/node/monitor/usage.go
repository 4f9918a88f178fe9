package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"holloway.example/rootcast/internal/server"
)

// usageSums are the metrics that are summed over a node's servers for each user.
var usageSums = []struct {
	name, help string
	getValue   func(server.Usage) uint64
}{
	{"user_requests_total", "Requests of the user's clients.", func(u server.Usage) uint64 { return u.RequestCount }},
	{"user_commits_total", "Commits among those requests.", func(u server.Usage) uint64 { return u.CommitCount }},
	{"user_received_bytes_total", "Size of the user's requests.", func(u server.Usage) uint64 { return u.ReceivedBytes }},
	{"user_sent_bytes_total", "Size of the replies to the user.", func(u server.Usage) uint64 { return u.SentBytes }},
}

func (w metricWriter) addUsageMetrics(servers []server.Stats) {
	for _, metric := range usageSums {
		sums := map[string]uint64{}
		for index := range servers {
			for user, usage := range servers[index].UsageByUser {
				sums[user] += metric.getValue(usage)
			}
		}
		for user, sum := range sums {
			w.addMetric(metric.name, metric.help, float64(sum), prometheus.Labels{"user": user})
		}
	}
}
