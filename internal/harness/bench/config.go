package bench

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"holloway.example/rootcast/internal/harness/bench/keyspace"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
)

const (
	minDefaultFanout = 64
	// minSessionCount is the fewest sessions of one generator with which every workload can form its jobs.
	minSessionCount = 20
	maxRate         = 1e9
	// maxRankProcessCount keeps the write IDs of all rank processes distinct.
	maxRankProcessCount = 1024
)

// scaleDefaults maps each scale to the flags that it sets.
var scaleDefaults = map[string]map[string]string{
	"small": {
		"members": "3", "brokers": "8", "sessions": "500", "keys": "100000",
		"commit-rate": "1000", "read-rate": "20000", "duration": "10s", "warmup": "2s", "job-rate": "100",
	},
	"local": {
		"members": "3", "brokers": "64", "sessions": "4000", "keys": "2000000",
		"commit-rate": "10000", "read-rate": "100000", "duration": "30s", "warmup": "5s",
	},
	"dense": {
		"members": "3", "brokers": "16", "sessions": "250000", "connections": "4", "keys": "50000000",
		"commit-rate": "40000", "read-rate": "2000000", "duration": "30s", "warmup": "10s",
	},
	"wide": {
		"members": "5", "brokers": "4000", "sessions": "16000", "connections": "1", "keys": "2000000",
		"commit-rate": "2000", "read-rate": "20000", "duration": "30s", "warmup": "10s",
	},
	"full": {
		"members": "5", "brokers": "4000", "sessions": "250000", "keys": "50000000",
		"commit-rate": "40000", "read-rate": "2000000", "duration": "60s", "warmup": "10s", "metrics-interval": "10s",
	},
	"exascale": {
		"members": "5", "brokers": "12000", "sessions": "1000000", "keys": "200000000",
		"commit-rate": "160000", "read-rate": "8000000", "duration": "60s", "warmup": "10s", "metrics-interval": "10s",
	},
}

// config holds the flags of the run command. Flags keep their names and meanings,
// so that one command line measures any two builds.
type config struct {
	report.Parameters
	cluster target.Options

	duration, warmup, timeout, hopDelay      time.Duration
	connectionsPerBroker, concurrency        int
	generatorIndex                           int
	watchCount, leaseCount                   int
	leaseTTL                                 time.Duration
	startTime                                time.Time
	outputPath, profileDirectory             string
	summaryPath                              string
	phases, metricsEndpoints                 []string
	metricsInterval                          time.Duration
	heavyConnectionCount                     int
	hasOtherUser                             bool
	reusesKeys                               bool
	deadline                                 time.Duration
	queueLength, workerCount, contenderCount int
	exchangePlacement, heavyPlacement        string
	rankProcessCount, allgatherCallerCount   int
}

func (c *config) addFlags(flags *pflag.FlagSet, defaultTarget string) {
	flags.StringVar(&c.Workload, "workload", "jobs", fmt.Sprint("traffic, one of ", slices.Sorted(maps.Keys(workloads))))
	flags.StringVar(&c.Scale, "scale", "small", fmt.Sprint("sizes and rates, one of ", slices.Sorted(maps.Keys(scaleDefaults))))
	flags.StringVar(&c.Target, "target", defaultTarget, "store to measure: rootcast, etcd or valkey")
	flags.Uint64Var(&c.Seed, "seed", 1, "seed of the values and the request schedule")
	flags.IntVar(&c.KeyCount, "keys", 0, "keys to load (default: the scale's)")
	flags.DurationVar(&c.duration, "duration", 0, "measured time, or that of each of --phases (default: the workload's or the scale's)")
	flags.StringSliceVar(&c.phases, "phases", nil, "parts of degraded, noisy, scheduler or start-faults, by name or by one word of it, such as leader_delay,relay,cpu (default: all)")
	flags.DurationVar(&c.warmup, "warmup", 0, "unmeasured time before it (default: the scale's)")
	flags.DurationVar(&c.timeout, "timeout", 10*time.Second, "time after which a request fails")
	flags.DurationVar(&c.deadline, "deadline", 0, "time after which the whole run writes all stacks and fails (default: 20m, plus a multiple of --duration)")

	flags.IntVar(&c.MemberCount, "members", 0, "members (default: the scale's)")
	flags.IntVar(&c.BrokerCount, "brokers", 0, "brokers (default: the scale's)")
	flags.IntVar(&c.Fanout, "fanout", 0, "children of a relay (default: the square root of --brokers, and at least 64 unless the workload then lacks relays)")
	flags.IntVar(&c.SessionCount, "sessions", 0, "sessions (default: the scale's)")
	flags.IntVar(&c.connectionsPerBroker, "connections", 0, "connections to each broker, or 0 for one for each session (default: the scale's)")
	flags.Float64Var(&c.OfferedCommitRate, "commit-rate", 0, "commits a second (default: the scale's)")
	flags.Float64Var(&c.OfferedReadRate, "read-rate", 0, "keys read a second (default: the scale's)")
	flags.IntVar(&c.concurrency, "concurrency", 0, "requests in flight from each generator in saturate (default: its sessions, up to 4096), or small commits in noisy (default 2048)")
	flags.Float64Var(&c.OfferedJobRate, "job-rate", 2000, "job starts a second in ensemble; 100 at small")
	flags.StringVar(&c.ExchangeMode, "exchange-mode", string(modePut), "calls with which ranks publish their addresses: put, fence or allgather")
	flags.IntVar(&c.RankCount, "ranks", 0, "ranks of the large job in exchange and restart-job (default: 80% of --sessions)")
	flags.StringVar(&c.ExchangeReads, "exchange-reads", readsSparse, "its reads: sparse (16 peers for each rank), or all (every address, once on each broker)")
	flags.StringVar(&c.exchangePlacement, "exchange-placement", placementAll, "its brokers: all, or relay (the children of the first relay)")
	flags.IntVar(&c.allgatherCallerCount, "allgather-callers", 1, "its callers of allgather on each broker, each for an equal share of the ranks")
	flags.IntVar(&c.rankProcessCount, "rank-processes", automaticProcessCount, "its processes, at most one for each broker; 0 for the generator's own, or -1 for one for each 12,500 ranks")
	flags.IntVar(&c.queueLength, "queue-length", 100_000, "jobs in the queue of scheduler")
	flags.IntVar(&c.workerCount, "workers", 200, "workers that claim them")
	flags.IntVar(&c.contenderCount, "contenders", 1000, "contenders for the lock in its phase lock_many")
	flags.IntVar(&c.heavyConnectionCount, "heavy-connections", 200, "connections that send the largest commits in noisy")
	flags.StringVar(&c.heavyPlacement, "heavy-placement", placementAll, "brokers of the small commits in noisy: all, one, or apart (a half that has no other jobs)")
	flags.BoolVar(&c.hasOtherUser, "other-user", false, "add a second Unix user who commits 100 times a second, so that the workload is no lone user")
	flags.DurationVar(&c.hopDelay, "hop-delay", 50*time.Millisecond, "delay that lag and restart inject at each hop")
	flags.IntVar(&c.watchCount, "watches", 100_000, "idle watches in the second half of watch")
	flags.IntVar(&c.leaseCount, "leases", 250_000, "live leases in the second half of lease")
	flags.DurationVar(&c.leaseTTL, "lease-ttl", 10*time.Second, "TTL of those leases")

	flags.StringVar(&c.cluster.Binary, "rootcast-binary", "", "rootcast executable that runs the nodes (default: this program's own build)")
	flags.StringArrayVar(&c.cluster.MemberArguments, "member-arg", nil, "extra argument of each member; repeatable")
	flags.StringArrayVar(&c.cluster.BrokerArguments, "broker-arg", nil, "extra argument of each broker; repeatable")
	flags.StringVar(&c.cluster.Directory, "directory", "", "directory for the nodes' data and logs, which is kept (default: a temporary one)")
	flags.StringVar(&c.profileDirectory, "profile-directory", "", "write CPU profiles of the nodes and the generator to this directory")

	flags.StringSliceVar(&c.cluster.Endpoints, "endpoints", nil, "drive a running cluster through these sockets; glob patterns are expanded")
	flags.BoolVar(&c.reusesKeys, "reuse-keys", false, "skip the bulk load: an earlier run with the same --seed loaded at least --keys keys")
	flags.IntVar(&c.GeneratorCount, "generator-count", 1, "generator processes that share the sessions and the rates")
	flags.IntVar(&c.generatorIndex, "generator-index", 0, "index of this generator, from 0")
	flags.TimeVar(&c.startTime, "start-time", time.Time{}, []string{time.RFC3339},
		"RFC 3339 time at which the warm-up starts (default: when all generators are ready)")
	flags.StringVar(&c.outputPath, "output", "", "write a result file for the merge command")
	flags.StringVar(&c.summaryPath, "output-summary", "", "write a small result file, with which merge checks only a sample of the shared keys against other generators' writes")
	flags.StringSliceVar(&c.metricsEndpoints, "metrics-endpoints", nil, "HOST:PORT of each node whose metrics this generator adds to the timeline (default: the members and relays that it starts)")
	flags.DurationVar(&c.metricsInterval, "metrics-interval", time.Second, "time between scrapes of a node's metrics; 10s at full and exascale")
}

// resolve gives the flags that were not set their defaults for the scale and the workload, and validates the result.
func (c *config) resolve(flags *pflag.FlagSet) error {
	defaults, selected := maps.Clone(scaleDefaults[c.Scale]), workloads[c.Workload]
	if defaults == nil {
		return fmt.Errorf("--scale is %q: expected one of %q", c.Scale, slices.Sorted(maps.Keys(scaleDefaults)))
	}
	if selected.run == nil {
		return fmt.Errorf("--workload is %q: expected one of %q", c.Workload, slices.Sorted(maps.Keys(workloads)))
	}
	maps.Copy(defaults, selected.flagDefaults)
	if err := c.expandEndpoints(); err != nil {
		return err
	}
	if c.isAttached() {
		defaults["brokers"] = fmt.Sprint(len(c.cluster.Endpoints) * c.GeneratorCount)
	}
	for name, value := range defaults {
		if flag := flags.Lookup(name); !flag.Changed {
			if err := flag.Value.Set(value); err != nil {
				return err
			}
		}
	}
	if !flags.Changed("fanout") {
		c.Fanout = int(math.Ceil(math.Sqrt(float64(c.BrokerCount))))
		if !selected.needsRelays || c.BrokerCount > minDefaultFanout {
			c.Fanout = max(c.Fanout, minDefaultFanout)
		}
	}
	c.cluster.MemberCount, c.cluster.BrokerCount, c.cluster.Fanout = c.MemberCount, c.BrokerCount, c.Fanout
	c.cluster.EnablePprof = c.profileDirectory != ""
	if !flags.Changed("deadline") {
		c.deadline = c.computeDefaultDeadline(selected)
	}
	if err := c.validate(selected); err != nil {
		return err
	}
	return c.resolveExchangeFlags(flags, selected)
}

// resolveExchangeFlags validates the flags of address exchanges, and clears the parameters that the workload does not have.
func (c *config) resolveExchangeFlags(flags *pflag.FlagSet, selected workload) error {
	for name, isUsed := range map[string]bool{
		"exchange-mode": selected.exchangesAddresses, "ranks": selected.hasLargeJob, "exchange-reads": selected.hasLargeJob,
		"job-rate":           c.Workload == "ensemble",
		"exchange-placement": selected.hasLargeJob, "allgather-callers": selected.hasLargeJob, "rank-processes": selected.hasLargeJob,
	} {
		if !isUsed && flags.Changed(name) {
			return fmt.Errorf("--workload %s does not take --%s", c.Workload, name)
		}
	}
	if !flags.Changed("ranks") {
		c.RankCount = c.getSessionShare() * exchangeSessionPercent / 100 * c.GeneratorCount
	}
	err := errors.Join(
		checkChoice("exchange-mode", exchangeMode(c.ExchangeMode), modePut, modeFence, modeAllgather),
		checkChoice("exchange-reads", c.ExchangeReads, readsSparse, readsAll),
		checkChoice("exchange-placement", c.exchangePlacement, placementAll, placementRelay),
		checkRange("job-rate", c.OfferedJobRate, 1, maxPacerRate),
		checkRange("ranks", c.RankCount, 2*c.GeneratorCount, keyspace.RankLimit),
		checkRange("allgather-callers", c.allgatherCallerCount, 1, keyspace.RankLimit),
		checkRange("rank-processes", c.rankProcessCount, automaticProcessCount, maxRankProcessCount),
	)
	if exchangeMode(c.ExchangeMode) == modeAllgather {
		c.ExchangeReads = readsAll
	}
	if !selected.hasLargeJob {
		c.RankCount, c.ExchangeReads = 0, ""
	}
	if c.Workload != "ensemble" {
		c.OfferedJobRate = 0
	}
	if !selected.exchangesAddresses {
		c.ExchangeMode = ""
	}
	return err
}

func (c *config) expandEndpoints() error {
	var endpoints []string
	for _, pattern := range c.cluster.Endpoints {
		matches, err := filepath.Glob(pattern)
		if err != nil {
			return fmt.Errorf("--endpoints has %q: %w", pattern, err)
		}
		if len(matches) == 0 {
			matches = []string{pattern}
		}
		endpoints = append(endpoints, matches...)
	}
	c.cluster.Endpoints = endpoints
	return nil
}

func (c *config) isAttached() bool { return len(c.cluster.Endpoints) > 0 }

func (c *config) validate(selected workload) error {
	err := errors.Join(
		checkRange("generator-count", c.GeneratorCount, 1, keyspace.GeneratorLimit),
		checkRange("generator-index", c.generatorIndex, 0, c.GeneratorCount-1),
		checkRange("keys", c.KeyCount, 1000, keyspace.IndexLimit),
		checkRange("members", c.MemberCount, 1, math.MaxInt32),
		checkRange("brokers", c.BrokerCount, 2, math.MaxInt32),
		checkRange("fanout", c.Fanout, 1, math.MaxInt32),
		checkRange("sessions", c.SessionCount, minSessionCount*c.GeneratorCount, keyspace.RankLimit),
		checkRange("connections", c.connectionsPerBroker, 0, keyspace.RankLimit),
		checkRange("concurrency", c.concurrency, 0, maxInFlightCount),
		checkRange("commit-rate", c.OfferedCommitRate, 1, maxRate),
		checkRange("read-rate", c.OfferedReadRate, 0, maxRate),
		checkRange("duration", c.duration, 100*time.Millisecond, 1000*time.Hour),
		checkRange("warmup", c.warmup, 0, time.Hour),
		checkRange("timeout", c.timeout, time.Millisecond, report.MaxLatency),
		checkRange("deadline", c.deadline, time.Millisecond, math.MaxInt64),
		checkRange("queue-length", c.queueLength, newestJobCount, keyspace.IndexLimit),
		checkRange("workers", c.workerCount, 1, maxInFlightCount),
		checkRange("contenders", c.contenderCount, 1, maxInFlightCount),
		checkRange("watches", c.watchCount, 0, keyspace.IndexLimit),
		checkRange("leases", c.leaseCount, 0, keyspace.IndexLimit),
		checkRange("heavy-connections", c.heavyConnectionCount, 1, maxInFlightCount),
		checkChoice("heavy-placement", c.heavyPlacement, placementAll, placementOne, placementApart),
		checkRange("metrics-interval", c.metricsInterval, time.Second, time.Hour),
		c.checkPhases(selected.phaseNames),
		checkRange("hop-delay", c.hopDelay, 0, time.Minute),
	)
	switch {
	case err != nil:
		return err
	case len(c.cluster.Endpoints) == 1:
		return fmt.Errorf("--endpoints has only %q: a handoff needs two brokers", c.cluster.Endpoints[0])
	case c.isAttached() && selected.controlsProcesses:
		return fmt.Errorf("--workload %s stops and starts nodes, so it cannot use --endpoints", c.Workload)
	case !c.isAttached() && (c.Scale == "full" || c.Scale == "exascale"):
		return fmt.Errorf("--scale %s needs --endpoints of a cluster on many machines", c.Scale)
	case c.GeneratorCount > 1 && c.Workload == "scheduler":
		return errors.New("--workload scheduler checks its claims and locks in one process, so it needs --generator-count 1")
	case c.GeneratorCount > 1 && (!c.isAttached() || c.outputPath+c.summaryPath == ""):
		return fmt.Errorf("--generator-count %d needs --endpoints and --output or --output-summary", c.GeneratorCount)
	case c.outputPath != "" && c.outputPath == c.summaryPath:
		return fmt.Errorf("--output and --output-summary are both %q", c.outputPath)
	}
	return nil
}

func matchPhase(selector, name string) bool {
	return selector == name || slices.Contains(strings.Split(name, "_"), selector)
}

func (c *config) checkPhases(names []string) error {
	for _, selector := range c.phases {
		if !slices.ContainsFunc(names, func(name string) bool { return matchPhase(selector, name) }) {
			return fmt.Errorf("--phases has %q: --workload %s selects from %q", selector, c.Workload, names)
		}
	}
	return nil
}

// selectPhases returns those of names that --phases selects.
func (c *config) selectPhases(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return len(c.phases) > 0 && !slices.ContainsFunc(c.phases, func(selector string) bool { return matchPhase(selector, name) })
	})
}

func checkChoice[Name ~string](flagName string, value Name, choices ...Name) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("--%s is %q: expected one of %q", flagName, value, choices)
}

func checkRange[Number int | float64 | time.Duration](flagName string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s is %v: expected %v to %v", flagName, value, minimum, maximum)
}

// The next three methods return this generator's share.

func (c *config) getSessionShare() int    { return c.SessionCount / c.GeneratorCount }
func (c *config) getCommitShare() float64 { return c.OfferedCommitRate / float64(c.GeneratorCount) }
func (c *config) getReadShare() float64   { return c.OfferedReadRate / float64(c.GeneratorCount) }
