package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Kind names a fault.
type Kind string

// The faults of any node.
const (
	Kill            Kind = "kill"              // SIGKILL, and a restart after Duration
	Terminate       Kind = "terminate"         // SIGTERM, and a restart after Duration
	Pause           Kind = "pause"             // SIGSTOP for Duration
	Isolate         Kind = "isolate"           // no traffic to or from the target
	BlockOutput     Kind = "block-output"      // one-way partition: nothing from the target arrives
	BlockInput      Kind = "block-input"       // one-way partition: nothing reaches the target
	Split           Kind = "split"             // a partition between the target with random nodes, and the rest
	BlockLink       Kind = "block-link"        // no traffic between the target and one member
	SlowLinks       Kind = "slow-links"        // latency and a bandwidth limit on the target's links
	ResetConnection Kind = "reset-connections" // replies to the target are lost, and then its connections close
	JumpClock       Kind = "jump-clock"        // the monotonic clock jumps forward by up to a day
)

// The faults of members.
const (
	SlowDisk    Kind = "slow-disk"    // each write and sync is delayed
	FailingDisk Kind = "failing-disk" // some writes and syncs fail with EIO
	FullDisk    Kind = "full-disk"    // RLIMIT_FSIZE truncates or refuses writes
	Reboot      Kind = "reboot"       // Kill, and the witness is lost
	KillAll     Kind = "kill-all"     // Kill of every member
	RebootAll   Kind = "reboot-all"   // Reboot of every member
	// DeposeLeader partitions and pauses the leader, and resumes it once its successor has committed.
	DeposeLeader Kind = "depose-leader"
	// DamageDisk applies Fault.Damage to the target while it is down.
	DamageDisk Kind = "damage-disk"
	// DamageQuorum lets a minority lag, kills the others, and applies Fault.Damage to
	// one of them. For Duration, only that member and the minority run: a majority
	// that lacks acknowledged commits.
	DamageQuorum Kind = "damage-quorum"
	// WipeMinority empties the data directories of the largest minority.
	WipeMinority Kind = "wipe-minority"
)

// The kinds that only NewSlowPlan uses.
const (
	SlowOutput Kind = "slow-output" // all that the target sends is delayed
	// DisconnectSlowRelay repeatedly stalls the output of a relay that reaches no parent, while its children's other links are slower still.
	DisconnectSlowRelay Kind = "disconnect-slow-relay"
	LargeCommits        Kind = "large-commits" // no fault: the load also sends commits that the leader stages
)

// The kinds that only NewLeasePlan uses. The parent of a follower is the leader.
const (
	HangDisks           Kind = "hang-disks"             // no write or sync of a majority ends
	BlockToParent       Kind = "block-to-parent"        // nothing from the target reaches its parent
	BlockFromParent     Kind = "block-from-parent"      // nothing from its parent reaches the target
	DropLargePackets    Kind = "drop-large-packets"     // a wrong MTU at the target's port
	DropLargeToParent   Kind = "drop-large-to-parent"   // the same for one direction of one link
	DropLargeFromParent Kind = "drop-large-from-parent" // the same for the other direction
)

// Upgrade restarts every node from Options.Binary within about Duration. Only NewUpgradePlan uses it.
const Upgrade Kind = "upgrade"

// Target is the role of the node that a fault hits. It is resolved when the fault starts.
type Target string

// The targets.
const (
	Leader   Target = "leader"
	Follower Target = "follower"
	Relay    Target = "relay"
	Leaf     Target = "leaf"
)

// Damage is a change to a data directory.
type Damage string

// The kinds of damage.
const (
	Wipe       Damage = "wipe"
	RollBack   Damage = "roll-back"
	Truncate   Damage = "truncate-file"
	FlipBit    Damage = "flip-bit"
	RemoveFile Damage = "remove-file"
)

// Fault is one step of a Plan.
type Fault struct {
	Kind   Kind
	Target Target
	// Delay is the time from the end of the previous fault of the same sequence.
	Delay, Duration time.Duration
	// Damage and RemovesWitness apply to DamageDisk and DamageQuorum.
	Damage         Damage
	RemovesWitness bool
	// Inspect, unless nil, is called after the fault with the last status of the store.
	Inspect func(kv.Status)
}

// String describes the fault in one line.
func (f Fault) String() string {
	text := fmt.Sprintf("%s of a %s for %v", f.Kind, f.Target, f.Duration)
	if f.Damage != "" {
		text += fmt.Sprintf(" (%s, removes witness: %t)", f.Damage, f.RemovesWitness)
	}
	return text
}

// Plan describes a run. It fixes the cluster and the faults, but not the scheduling of the processes.
type Plan struct {
	// Seed selects the workload, and the details of each fault.
	Seed                             uint64
	MemberCount, BrokerCount, Fanout int
	SpareCount                       int
	// MemberProcCount is the members' GOMAXPROCS, which sets their number of serving loops.
	MemberProcCount int
	MemberArguments []string
	// BrokerArguments has an element for each of the first brokers.
	BrokerArguments [][]string
	// Sequences run concurrently, and the faults of each run in order.
	Sequences [][]Fault
	// StartsOnPreviousRelease runs each node from Options.PreviousBinary until an Upgrade.
	StartsOnPreviousRelease bool
	// AbandonsArrivals is that of LoadConfig.
	AbandonsArrivals bool
	// ChecksLeases requires that a lease on each broker outlasts each fault. See checkLeases.
	ChecksLeases bool
	// IsQuiet starts the load only after the faults.
	IsQuiet bool
}

// String describes the plan in several lines.
func (p Plan) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %d members %q with GOMAXPROCS=%d; %d brokers %q with fanout %d\n",
		p.Seed, p.MemberCount, p.MemberArguments, p.MemberProcCount, p.BrokerCount, p.BrokerArguments, p.Fanout)
	if p.IsQuiet {
		text.WriteString("the load starts after the faults\n")
	}
	for index, sequence := range p.Sequences {
		for _, fault := range sequence {
			fmt.Fprintf(&text, "sequence %d: after %v, %v\n", index, fault.Delay, fault)
		}
	}
	return text.String()
}

// sequenceDuration is the planned length of a sequence, without waits for nodes and for recovery.
const sequenceDuration = 5 * time.Second

// A kind that is listed twice is drawn twice as often.
var (
	nodeKinds = []Kind{
		Kill, Kill, Terminate, Pause, Pause, Isolate, BlockOutput, BlockInput, Split, BlockLink, SlowLinks, ResetConnection, JumpClock,
	}
	memberKinds = []Kind{
		SlowDisk, FailingDisk, FullDisk, Reboot, KillAll, RebootAll, DeposeLeader, DamageDisk, DamageDisk, DamageDisk, DamageQuorum, WipeMinority,
	}
	damages = []Damage{Wipe, RollBack, RollBack, Truncate, FlipBit, RemoveFile}
)

// NewPlan returns the plan of seed. Even seeds have 3 members, and odd seeds have 5.
func NewPlan(seed uint64) Plan {
	random := rand.New(rand.NewPCG(seed, 0))
	// The trees have 2, 2, 3 and 3 levels of brokers.
	shape := drawElement(random, []struct{ brokerCount, fanout int }{{5, 3}, {4, 2}, {3, 1}, {7, 2}})
	plan := Plan{
		Seed: seed, MemberCount: 3 + 2*int(seed%2), BrokerCount: shape.brokerCount, Fanout: shape.fanout,
		MemberProcCount: drawElement(random, []int{2, 8}),
		MemberArguments: []string{fmt.Sprint("--checkpoint-bytes=", drawElement(random, []int{8 << 10, 64 << 10, 512 << 10, 0}))},
	}
	for range plan.BrokerCount {
		plan.BrokerArguments = append(plan.BrokerArguments, drawBrokerArguments(random))
	}
	plan.Sequences = [][]Fault{
		drawSequence(random, memberKinds, []Target{Leader, Follower}),
		drawSequence(random, nodeKinds, []Target{Leader, Leader, Follower}),
		drawSequence(random, nodeKinds, []Target{Relay, Leaf}),
	}
	return plan
}

// NewSlowPlan returns a plan that causes hedges, moves, a handover and held appends, while commits are staged.
// Each slowdown lasts for duration.
func NewSlowPlan(seed uint64, duration time.Duration) Plan {
	const delay = time.Second
	return Plan{
		Seed: seed, MemberCount: 3 + 2*int(seed%2), BrokerCount: 4, Fanout: 2, MemberProcCount: 2,
		Sequences: [][]Fault{
			{
				{Kind: SlowOutput, Target: Relay, Delay: delay, Duration: duration},
				{Kind: SlowOutput, Target: Leader, Duration: duration},
				{Kind: Pause, Target: Follower, Duration: delay},
				{Kind: DisconnectSlowRelay, Target: Relay, Duration: delay},
				{Kind: Kill, Target: Leader, Duration: delay},
			},
			{{Kind: LargeCommits, Target: Leader, Duration: 2*duration + 4*delay}},
		},
	}
}

// NewSparePlan is NewPlan with a spare, and with a sequence of faults that outlast the delay of its promotion.
// It omits the faults that take every member for a voter.
func NewSparePlan(seed uint64) Plan {
	const spareDelay = time.Second
	plan, random := NewPlan(seed), rand.New(rand.NewPCG(seed, 1))
	plan.SpareCount, plan.MemberArguments = 1, append(plan.MemberArguments, fmt.Sprint("--spare-delay=", spareDelay))
	plan.Sequences[0] = nil
	for range 3 {
		fault := Fault{
			Kind: drawElement(random, []Kind{Kill, Pause, Isolate, BlockInput, Reboot, DamageDisk}), Target: drawElement(random, []Target{Leader, Follower}),
			Delay: drawDuration(random, spareDelay), Duration: spareDelay + drawDuration(random, 2*spareDelay),
		}
		if fault.Kind == DamageDisk {
			fault.Damage, fault.RemovesWitness = drawElement(random, damages), random.IntN(2) == 0
		}
		plan.Sequences[0] = append(plan.Sequences[0], fault)
	}
	return plan
}

func drawBrokerArguments(random *rand.Rand) []string {
	var arguments []string
	for _, choices := range [][]string{
		{"--read-path=audit", "--read-path=tree"},
		{"--filter-announcements=false"},
		{""}, {""}, // These two draws keep the plans of the fixed and recorded seeds unchanged.
		{"--cache-bytes=65536", "--cache-bytes=1048576"},
		{"--announce-delay=20ms+20ms", "--announce-delay=200ms"},
		{"--link-delay=1ms+2ms", "--link-delay=10ms+10ms"},
	} {
		if random.IntN(5) == 0 {
			arguments = append(arguments, drawElement(random, choices))
		}
	}
	return slices.DeleteFunc(arguments, func(argument string) bool { return argument == "" })
}

func drawSequence(random *rand.Rand, kinds []Kind, targets []Target) []Fault {
	var sequence []Fault
	for elapsed := time.Duration(0); elapsed < sequenceDuration; {
		fault := Fault{
			Kind: drawElement(random, kinds), Target: drawElement(random, targets),
			Delay: drawDuration(random, 1500*time.Millisecond),
			// Short faults end before an election, and long ones after the brokers have changed parents.
			Duration: drawDuration(random, drawElement(random, []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second})),
		}
		if fault.Kind == DamageDisk || fault.Kind == DamageQuorum {
			fault.Damage, fault.RemovesWitness = drawElement(random, damages), random.IntN(2) == 0
		}
		if fault.Kind == DamageQuorum || fault.Kind == DeposeLeader {
			// These test nothing without an election.
			fault.Target, fault.Duration = Leader, max(fault.Duration, 1500*time.Millisecond)
		}
		sequence = append(sequence, fault)
		elapsed += fault.Delay + fault.Duration
	}
	return sequence
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// drawDuration returns whole milliseconds, from 1 ms to limit.
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(1+random.Int64N(limit.Milliseconds())) * time.Millisecond
}
