// Package monitor serves a node's Prometheus metrics, health and readiness over HTTP.
//
// Nodes count in plain fields that their loops own. A request copies those on the loops, so a
// node that nobody scrapes does no work here. Nothing that is served contains keys or values.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
)

const (
	// loopTimeout is the time after which a loop that has not answered counts as stalled.
	loopTimeout = 3 * time.Second
	// Any local user can connect, so these bound the memory and the time of HTTP clients.
	maxConnections        = 32
	maxConcurrentScrapes  = 4
	maxHeaderBytes        = 8 << 10
	httpTimeout           = 10 * time.Second
	minCollectionInterval = 5 * time.Second
)

// Node is what a monitor reports on.
type Node struct {
	Name string
	// A broker sets Brokers, with one for each of its loops. A member sets Replica, which Loop owns.
	Brokers []*broker.Broker
	Loop    event.Loop
	Replica *member.Replica
	Servers *server.Group
	// GetExpiry is called from any goroutine.
	GetExpiry func() kv.Expiry
}

// Serve answers requests on listener until stop is called, which also closes listener.
func Serve(listener net.Listener, node *Node) (stop func()) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{node}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	handler := http.NewServeMux()
	// A compressor takes 1 MiB of an idle broker's 20.
	handler.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes, DisableCompression: true}))
	handler.Handle("GET /healthz", node.newCheckHandler(func(*nodeStats) error { return nil }))
	handler.Handle("GET /readyz", node.newCheckHandler((*nodeStats).checkReadiness))
	httpServer := &http.Server{
		Handler: node.collectGarbageAfter(handler), ReadTimeout: httpTimeout, WriteTimeout: httpTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	go func() {
		if err := httpServer.Serve(netutil.LimitListener(listener, maxConnections)); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("metrics server failed", "error", err)
		}
	}()
	slog.Info("serving metrics", "url", "http://"+listener.Addr().String()+"/metrics")
	return func() { _ = httpServer.Close() }
}

// collectGarbageAfter keeps an idle broker small. Its untouched cache counts as live heap,
// so the runtime would let 14 MiB of garbage from requests become resident before it collects.
func (n *Node) collectGarbageAfter(handler http.Handler) http.Handler {
	if n.Replica != nil {
		return handler
	}
	limiter := &rate.Sometimes{Interval: minCollectionInterval}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(response, request)
		limiter.Do(runtime.GC)
	})
}

// newCheckHandler answers 503 if a loop is stalled or check fails. The body names the node, since many can share a machine.
func (n *Node) newCheckHandler(check func(*nodeStats) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		stats, err := n.collectStats(request.Context())
		if err == nil {
			err = check(stats)
		}
		if err != nil {
			http.Error(response, n.Name+": "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(response, n.Name+": ok")
	}
}

// nodeStats is the state of a node's loops. Exactly one of broker, the sum over its loops, and member is set.
type nodeStats struct {
	servers []server.Stats
	broker  *broker.Stats
	member  *member.Stats
}

func (n *Node) collectStats(ctx context.Context) (*nodeStats, error) {
	ctx, cancel := context.WithTimeout(ctx, loopTimeout)
	defer cancel()
	memberResult, brokerResults := make(chan member.Stats, 1), make(chan broker.Stats, len(n.Brokers))
	serverResults := make(chan server.Stats, n.Servers.Size())
	resultCount := len(n.Brokers) + n.Servers.Size()
	if n.Replica != nil {
		resultCount++
		n.Loop.Post(func() { memberResult <- n.Replica.GetStats() })
	}
	for _, b := range n.Brokers {
		b.PostStats(brokerResults)
	}
	n.Servers.VisitServers(func(s *server.Server) { serverResults <- s.GetStats() })
	stats := new(nodeStats)
	for range resultCount {
		select {
		case memberStats := <-memberResult:
			stats.member = &memberStats
		case brokerStats := <-brokerResults:
			if stats.broker != nil {
				brokerStats.Add(stats.broker)
			}
			stats.broker = &brokerStats
		case serverStats := <-serverResults:
			stats.servers = append(stats.servers, serverStats)
		case <-ctx.Done():
			return nil, fmt.Errorf("an event loop did not answer within %s", loopTimeout)
		}
	}
	return stats, nil
}

// checkReadiness returns why the node cannot serve Latest reads, or nil. It ignores stalled commits, since reads then still work.
func (s *nodeStats) checkReadiness() error {
	if s.broker != nil && s.broker.ParentName == "" {
		return errors.New("the broker has no parent")
	}
	for index := range s.servers {
		if stats := &s.servers[index]; !stats.HasStore {
			return errors.New("the member is recovering")
		} else if stats.QuorumAge > upstream.MaxQuorumAge {
			return fmt.Errorf("no contact with a majority within %s", upstream.MaxQuorumAge)
		}
	}
	return nil
}
