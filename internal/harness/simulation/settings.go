package simulation

import (
	"cmp"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/statemachine"
)

// settings is the configuration of one schedule.
type settings struct {
	VoterCount, LearnerCount, FrontendCount int
	// TreeDepth is the number of levels of brokers.
	TreeDepth          int
	CheckpointLogBytes int64
	Limits             statemachine.Limits
	FirstLevel         statemachine.FeatureLevel
	AnnounceInterval   time.Duration
	// SpareDelay is zero unless the operator adds spares.
	SpareDelay time.Duration
	// GrantRate, unless it is zero, is that of limitedUser.
	GrantRate uint64
	// ReadPaths holds the read paths from which each broker draws one.
	ReadPaths                []server.ReadPath
	AnnounceDelay, LinkDelay transport.Delay

	MaxNetworkLatency, MaxWorkLatency time.Duration
	// BurstInterval separates the times at which all idle clients start to call.
	BurstInterval time.Duration
	// FirstAttemptTimeout is shorter than the real client's in most schedules, which causes more retries.
	FirstAttemptTimeout time.Duration
	// MaxIndexAge is the clients' wire.Commit.MaxIndexAge.
	MaxIndexAge uint64
	// CancelsRetries ends half of the calls after a failed attempt during the faults, so that the checker sees its error.
	CancelsRetries bool

	FaultDuration time.Duration
	// MaxFaultInterval and MaxOutage bound the time between two faults, and the length of one.
	MaxFaultInterval, MaxOutage time.Duration
}

func drawSettings(seed uint64, random *rand.Rand) settings {
	const millisecond = time.Millisecond
	entries, tree, audit := server.ReadPathEntries, server.ReadPathTree, server.ReadPathAudit
	drawn := settings{
		VoterCount: 3 + 2*int(seed%2), LearnerCount: choose(random, 0, 0, 0, 0, 1), FrontendCount: choose(random, 1, 2),
		TreeDepth:          choose(random, 1, 2, 2, 3),
		CheckpointLogBytes: choose[int64](random, 2<<10, 2<<10, 8<<10, 32<<10, 64<<10),
		Limits: statemachine.Limits{
			CommitRecordCount: choose[uint64](random, 0, 0, 32), OutcomeCount: choose[uint64](random, 0, 0, 2),
		},
		FirstLevel:       selectFirstLevel(seed),
		AnnounceInterval: choose(random, 0, millisecond, 200*millisecond),
		ReadPaths:        choose(random, [][]server.ReadPath{{entries}, {entries}, {tree}, {audit}, {entries, tree, audit}}...),
		AnnounceDelay: choose(random, []transport.Delay{
			{}, {}, {Base: 200 * millisecond}, {Base: 5 * millisecond, Jitter: 100 * millisecond}, {Base: 2 * time.Second},
		}...),
		LinkDelay: choose(random, []transport.Delay{
			{}, {}, {}, {}, {Jitter: 5 * millisecond}, {Base: 20 * millisecond, Jitter: 20 * millisecond},
		}...),
		MaxNetworkLatency:   choose(random, millisecond/5, millisecond, 10*millisecond),
		MaxWorkLatency:      choose(random, millisecond/5, 2*millisecond, 20*millisecond),
		BurstInterval:       choose(random, 100*millisecond, 200*millisecond, 400*millisecond),
		FirstAttemptTimeout: choose(random, 50*millisecond, 300*millisecond, retry.FirstAttemptTimeout),
		FaultDuration:       choose(random, 2*time.Second, 4*time.Second, 8*time.Second),
		MaxFaultInterval:    choose(random, 200*millisecond, 600*millisecond, 1500*millisecond),
		MaxOutage:           choose(random, 200*millisecond, time.Second, 3*time.Second),
	}
	// A few schedules outlast the history window, the pins and the timeouts of silent links.
	if random.IntN(20) == 0 {
		drawn.FaultDuration, drawn.MaxFaultInterval, drawn.MaxOutage = 25*time.Second, 4*time.Second, 20*time.Second
	}
	drawn.MaxIndexAge = cmp.Or(drawn.Limits.CommitRecordCount/8, retry.MaxIndexAge)
	return drawn
}

// drawBrokerConfig returns the options of one run of a broker, so a restart may change them.
func (s *settings) drawBrokerConfig(random *rand.Rand, isRelay bool) broker.Config {
	config := broker.Config{
		Server:              server.Options{AnnounceInterval: s.AnnounceInterval, ReadPath: choose(random, s.ReadPaths...)},
		MinCommitWindow:     choose(random, 1, 4, 0),
		Random:              random,
		CacheBytes:          choose(random, 32<<10, 128<<10, 512<<10),
		AnnounceDelay:       choose(random, s.AnnounceDelay, s.AnnounceDelay, transport.Delay{}),
		LinkDelay:           choose(random, s.LinkDelay, s.LinkDelay, transport.Delay{}),
		FilterAnnouncements: random.IntN(2) == 0,
	}
	// The role is independent of the broker's depth, and a relay may have no children, so every tree exercises the send windows.
	config.Role = role.Select(isRelay || !config.FilterAnnouncements && random.IntN(2) == 0, choose(random, 1, 1, 2))
	config.FilterGrants = true
	return config
}
