package base

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// Defaults of Config.
const (
	DefaultTickInterval             = 50 * time.Millisecond
	DefaultSpareDelay               = time.Minute
	DefaultCheckpointLogBytes       = 64 << 20
	DefaultCheckpointBytesPerSecond = 64 << 20
)

// Timeouts are counted in ticks, so that a paused process does not time out its peers when it resumes.
const (
	// ElectionTicks is the leader's lease. A follower campaigns after one to two times as long.
	ElectionTicks = 8
	// RetryTicks separates attempts to reopen the disk, write a checkpoint or transfer one.
	RetryTicks = 20
)

// MaxMemberCount bounds the voters and learners of a store.
const MaxMemberCount = 64

// Peer is a member in the cluster file.
type Peer struct {
	Name    string
	Address string
	// IsLearner makes the member replicate and serve without voting.
	IsLearner bool
	// IsSpare implies IsLearner.
	IsSpare bool
}

// Config configures a member.
type Config struct {
	Name string
	// Members lists the members in the cluster file, this one included. Bootstrap makes them the
	// first membership. Later they only supply its addresses, and say whom an empty member asks first.
	Members []Peer
	// StoreGeneration is that of the cluster file. The member serves no lower one.
	StoreGeneration uint64
	// FileDenials holds those of the cluster file. The member passes them on in its roster, and does not log them.
	FileDenials wire.Denials
	// DialAddresses overrides, by name, the addresses at which this member dials its peers.
	DialAddresses map[string]string

	FS            vfs.FS
	DataDirectory string
	// WitnessFS must survive a restart of the process, and must not survive a reboot.
	WitnessFS        vfs.FS
	WitnessDirectory string

	// Random belongs to the member's loop. It supplies request IDs, so its
	// sequence must differ between restarts of a member.
	Random *rand.Rand
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// OnFatal is called once, on the loop, after the member has stopped serving permanently.
	OnFatal func(error)
	// OnRoster, if set, receives each new roster, whose denials the process must enforce. It must not block.
	OnRoster func(*wire.Roster)
	// GetExpiry, if set, describes the member's credentials for its status.
	GetExpiry func() kv.Expiry
	// Memory defaults to UnlimitedMemory.
	Memory Memory
	// ReadWallClock defaults to time.Now. It only chooses the first version of a store and the generation of a bootstrap, and is compared with the peers'.
	ReadWallClock func() time.Time

	// TickInterval is the heartbeat interval. The election timeout is 8 to 16 ticks.
	TickInterval time.Duration
	// SpareDelay is the time for which a voter must have been failing before this member, as the leader, promotes a spare.
	SpareDelay time.Duration
	// CheckpointLogBytes is the least log growth, in size or in work, that triggers a checkpoint. A larger
	// store waits longer. The in-memory log, log files, checkpoint parts and
	// transfer chunks scale down with it, so a small value exercises every path.
	CheckpointLogBytes int64
	// CheckpointBytesPerSecond paces checkpoints, so that they do not delay log syncs. One that
	// would take more than about a minute is written faster.
	CheckpointBytesPerSecond int64
	// TreeSeed is that of a bootstrap, for which zero selects the store's ID. A user who knows it can make the tree deep.
	// A running member passes it to statemachine.Snapshot.AppendRise.
	TreeSeed uint64
}

// Resolve validates the configuration and fills in defaults.
func (c *Config) Resolve() error {
	if len(c.Members) > MaxMemberCount {
		return fmt.Errorf("member count is %d, and the limit is %d", len(c.Members), MaxMemberCount)
	}
	c.Members = slices.SortedFunc(slices.Values(c.Members), func(a, b Peer) int { return cmp.Compare(a.Name, b.Name) })
	for index := 1; index < len(c.Members); index++ {
		if c.Members[index].Name == c.Members[index-1].Name {
			return fmt.Errorf("member name %q is listed twice", c.Members[index].Name)
		}
	}
	if !slices.ContainsFunc(c.Members, func(peer Peer) bool { return peer.Name == c.Name }) {
		return fmt.Errorf("name %q is not in the member list", c.Name)
	}
	if !slices.ContainsFunc(c.Members, func(peer Peer) bool { return !peer.IsLearner }) {
		return fmt.Errorf("all %d members are learners: expected at least one voter", len(c.Members))
	}
	if c.ReadWallClock == nil {
		c.ReadWallClock = time.Now
	}
	c.Memory = cmp.Or[Memory](c.Memory, UnlimitedMemory{})
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.TickInterval = cmp.Or(c.TickInterval, DefaultTickInterval)
	c.SpareDelay = cmp.Or(c.SpareDelay, DefaultSpareDelay)
	c.CheckpointLogBytes = cmp.Or(c.CheckpointLogBytes, DefaultCheckpointLogBytes)
	c.CheckpointBytesPerSecond = cmp.Or(c.CheckpointBytesPerSecond, DefaultCheckpointBytesPerSecond)
	return nil
}

// FindPeer returns the member of the cluster file with name, or the zero value.
func (c *Config) FindPeer(name string) Peer {
	if index := slices.IndexFunc(c.Members, func(peer Peer) bool { return peer.Name == name }); index >= 0 {
		return c.Members[index]
	}
	return Peer{}
}

// BuildStorageOptions locates the data directory and the witness.
func (c *Config) BuildStorageOptions() storage.Options {
	options := storage.Options{
		FS: c.FS, Directory: c.DataDirectory, MemberName: c.Name,
		WitnessFS: c.WitnessFS, WitnessDirectory: c.WitnessDirectory,
	}
	if c.CheckpointLogBytes < DefaultCheckpointLogBytes {
		options.SegmentBytes = max(c.CheckpointLogBytes, 16<<10)
	}
	return options
}

// GetElectionTimeout returns ElectionTicks as a duration.
func (c *Config) GetElectionTimeout() time.Duration { return ElectionTicks * c.TickInterval }

// GetChunkBytes is the size of one step of writing or transferring a checkpoint.
func (c *Config) GetChunkBytes() int { return int(min(c.CheckpointLogBytes/4+1, 1<<20)) }

// GetMaxUnappliedBytes is the apply backlog, in size or in work, at which a follower stops taking entries. Small commits of that size take
// about 0.1 s to apply. So while a majority is short of CPU, commits slow down, and fresh reads wait little longer than that.
func (c *Config) GetMaxUnappliedBytes() int {
	return int(min(2*c.CheckpointLogBytes, 8*MaxEntryBytes))
}

// GetTailBytes is the least size of the applied entries that stay in memory.
func (c *Config) GetTailBytes() int { return int(min(c.CheckpointLogBytes/4+1, 16<<20)) }
