package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/member/frontend"
	"holloway.example/rootcast/internal/member/memory"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/node/monitor"
	"holloway.example/rootcast/internal/node/rosterfile"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// A member has one serving loop for every cpusPerFrontend CPUs. Raft, apply and TLS use the rest.
	cpusPerFrontend  = 2
	maxFrontendCount = 8
	// stopTimeout bounds a graceful stop, which a stalled disk can block. Exiting without one is safe.
	stopTimeout = 30 * time.Second
	// obsoleteHistoryName is a file that releases 0.7.0 and 0.8.0 left in the witness directory.
	obsoleteHistoryName = "stores"
)

// DefaultSpareDelay is the default of MemberOptions.SpareDelay.
const DefaultSpareDelay = member.DefaultSpareDelay

// MemberOptions configures BootstrapMember and RunMember.
type MemberOptions struct {
	Options
	DataDirectory string
	// WitnessDirectory must be memory-backed, and outside DataDirectory. The default is in /dev/shm.
	WitnessDirectory string
	// CheckpointBytes is the least size of the log that triggers a checkpoint. Zero selects the default.
	CheckpointBytes int64
	// MemoryLimitBytes is memory.Options.LimitBytes.
	MemoryLimitBytes uint64
	// SpareDelay is member.ReplicaConfig.SpareDelay.
	SpareDelay time.Duration
}

// BootstrapMember creates the initial state of a member of a new store in an empty data directory.
func BootstrapMember(options MemberOptions) error {
	cluster, err := options.loadCluster(false)
	if err != nil {
		return err
	}
	if err := cluster.ValidateNewStore(); err != nil {
		return err
	}
	replicaConfig, err := options.buildReplicaConfig(cluster)
	if err != nil {
		return err
	}
	if witnesses, err := os.ReadDir(replicaConfig.WitnessDirectory); err != nil {
		return err
	} else if slices.ContainsFunc(witnesses, func(file os.DirEntry) bool { return file.Name() != obsoleteHistoryName }) {
		return fmt.Errorf("refusing to bootstrap %q: witness directory %q shows that member %s was already bootstrapped; "+
			`start it with "member run", which recovers from its peers`,
			options.DataDirectory, replicaConfig.WitnessDirectory, options.Name)
	}
	loaded, err := options.loadCredentials(cluster, event.RoleMember)
	if err != nil {
		return err
	}
	replicaConfig.TreeSeed = loaded.DeriveTreeSeed(cluster.StoreID)
	limits := statemachine.DefaultLimits()
	limits.QuotaBytes = cmp.Or(cluster.QuotaBytes, kv.NoStoreQuota)
	waitForPredecessor(context.Background(), options.DataDirectory)
	return member.Bootstrap(replicaConfig, cluster.StoreID, limits)
}

// RunMember runs a member until ctx ends or the member fails. After a failure, the process must exit.
// It changes the settings of the process's Go runtime.
func RunMember(ctx context.Context, options MemberOptions) error {
	settings, err := options.loadSettings(false)
	if err != nil || options.ShouldOnlyCheck {
		return err
	}
	waitForPredecessor(ctx, options.DataDirectory)
	waitForAddress(ctx, settings.listenAddress)
	result := make(chan error, 1)
	governor, err := memory.StartGovernor(ctx, memory.Options{
		MemberName: options.Name, LimitBytes: options.MemoryLimitBytes, LocalMemberCount: countLocalMembers(settings.cluster.Members, options.Name),
		// A graceful stop would wait for the goroutine that has no memory. Exiting without one is safe.
		OnExhausted: func(err error) {
			result <- fmt.Errorf("member %s failed: %w", options.Name, err)
			select {}
		},
	})
	if err != nil {
		return err
	}
	go func() { result <- serveMember(ctx, options, settings, governor) }()
	return <-result
}

func serveMember(ctx context.Context, options MemberOptions, settings *memberSettings, governor *memory.Governor) error {
	rosters := newRosterKeeper(settings.credentials, 0, rosterfile.File{})
	authenticator := rosters.authenticator
	replicaConfig, err := options.buildReplicaConfig(settings.cluster)
	if err != nil {
		return err
	}
	stopPprofServer, err := options.startPprofServer()
	if err != nil {
		return err
	}
	defer stopPprofServer()
	metrics, err := options.bindMetricsAddress(DefaultMemberMetricsAddress)
	if err != nil {
		return err
	}
	defer metrics.close()
	go tuneHeap(ctx)

	failure, reportFailure := context.WithCancelCause(context.Background())
	defer reportFailure(nil)
	replicaConfig.TreeSeed = settings.credentials.DeriveTreeSeed(settings.cluster.StoreID)
	replicaConfig.OnFatal, replicaConfig.GetExpiry, replicaConfig.Memory = reportFailure, authenticator.GetExpiry, governor
	replicaConfig.OnRoster = func(roster *rosterfile.Roster) {
		rosters.updateRoster(func(*rosterfile.Roster) *rosterfile.Roster { return roster })
	}
	raftLoop, err := transport.NewLoop(authenticator, transport.DefaultLimits())
	if err != nil {
		return err
	}
	replica, err := member.OpenReplica(raftLoop, replicaConfig)
	if err != nil {
		raftLoop.Close()
		return err
	}
	// The denials in the log apply from the first connection.
	replica.GetRoster()
	rosters.applyChanges()
	governor.SetHistory(replica.History())
	raftLoop.SetWaitMode(transport.WaitPoll)
	servers := new(server.Group)
	frontendRoutes, err := startFrontends(replica, governor.GetLimit().Bytes, server.Options{Group: servers, AnnounceInterval: options.AnnounceInterval})
	for _, route := range frontendRoutes {
		defer route.Loop.Close()
	}
	if err != nil {
		return errors.Join(err, stopReplica(raftLoop, replica))
	}
	raftLoop.Post(replica.Start)
	listener, err := transport.ListenTCP(settings.listenAddress, authenticator, map[event.Service][]transport.Route{
		event.ServiceStore: frontendRoutes,
		event.ServicePeer:  {{Loop: raftLoop, Accept: replica.AcceptPeer}},
		event.ServiceAdmin: {{Loop: raftLoop, Accept: replica.AcceptAdmin}},
	})
	if err != nil {
		return errors.Join(err, stopReplica(raftLoop, replica))
	}
	defer listener.Close()
	metrics.serveNode(&monitor.Node{
		Name: options.Name, Loop: raftLoop, Replica: replica, Servers: servers, GetExpiry: authenticator.GetExpiry,
	})
	slog.Info("member started", "address", listener.Addr(), "frontend_count", len(frontendRoutes))
	running, stopRunning := context.WithCancel(failure)
	defer stopRunning()
	defer context.AfterFunc(ctx, stopRunning)()
	options.serveReloads(running, rosters, func() (*credentials.Credentials, error) { return options.reload(rosters, replica) })
	if failure.Err() != nil {
		return fmt.Errorf("member %s failed: %w", options.Name, context.Cause(failure))
	}
	slog.Info("member is stopping")
	err = stopReplica(raftLoop, replica)
	return errors.Join(err, context.Cause(failure))
}

// memberSettings is what a member reads from the cluster file and its credentials.
type memberSettings struct {
	cluster       *config.Cluster
	credentials   *credentials.Credentials
	listenAddress string
}

func (o *MemberOptions) loadSettings(isReload bool) (*memberSettings, error) {
	cluster, err := o.loadCluster(isReload)
	if err != nil {
		return nil, err
	}
	self, err := cluster.FindMember(o.Name)
	if err != nil {
		return nil, err
	}
	loaded, err := o.loadCredentials(cluster, event.RoleMember)
	return &memberSettings{cluster: cluster, credentials: loaded, listenAddress: o.getListenAddress(self.Address)}, err
}

func (o *MemberOptions) reload(rosters *rosterKeeper, replica *member.Replica) (*credentials.Credentials, error) {
	settings, err := o.loadSettings(true)
	if err != nil {
		return nil, err
	}
	rosters.setCredentials(settings.credentials, 0)
	replica.SetFileDenials(settings.cluster.ListDenials())
	replica.SetStoreGeneration(settings.cluster.StoreGeneration)
	return settings.credentials, nil
}

// startFrontends also returns the started frontends if it fails.
func startFrontends(replica *member.Replica, limitBytes uint64, options server.Options) ([]transport.Route, error) {
	limits := memory.PlanServing(limitBytes, min(maxFrontendCount, max(1, runtime.GOMAXPROCS(0)/cpusPerFrontend)))
	options.PendingBytes = min(limits.PendingBytes, server.DefaultPendingBytes)
	routes := make([]transport.Route, limits.LoopCount)
	for index := range routes {
		loop, err := transport.NewLoop(nil, transport.DefaultLimits().WithInputBudget(limits.InputBytes))
		if err != nil {
			return routes[:index], err
		}
		routes[index] = transport.Route{Loop: loop, Accept: frontend.New(loop, replica, options, newRandom()).Accept}
	}
	return routes, nil
}

// stopReplica hands over leadership, closes the storage, and then closes loop.
func stopReplica(loop *transport.Loop, replica *member.Replica) error {
	stopped := make(chan struct{})
	loop.Post(func() { replica.Stop(func() { close(stopped) }) })
	select {
	case <-stopped:
		loop.Close()
		return nil
	case <-time.After(stopTimeout):
		return fmt.Errorf("member did not stop within %s", stopTimeout)
	}
}

// buildReplicaConfig also creates the witness directory, and sets the umask of the process.
func (o *MemberOptions) buildReplicaConfig(cluster *config.Cluster) (member.ReplicaConfig, error) {
	if _, err := cluster.FindMember(o.Name); err != nil {
		return member.ReplicaConfig{}, err
	}
	// The data directory may be open to other users, as a mount point is, and vfs creates files with mode 0666.
	syscall.Umask(0o077)
	witnessDirectory := cmp.Or(o.WitnessDirectory, fmt.Sprintf(defaultWitnessFormat, cluster.StoreID, o.Name))
	if err := createWitnessDirectory(witnessDirectory, o.DataDirectory); err != nil {
		return member.ReplicaConfig{}, fmt.Errorf("witness directory %q: %w", witnessDirectory, err)
	}
	peers := make([]member.Peer, len(cluster.Members))
	for index, peer := range cluster.Members {
		peers[index] = member.Peer{Name: peer.Name, Address: peer.Address, IsLearner: peer.IsLearner, IsSpare: peer.IsSpare}
	}
	return member.ReplicaConfig{
		Name: o.Name, Members: peers, DialAddresses: o.PeerAddresses, Random: newRandom(), Logger: slog.Default(),
		FS: newDataFS(), DataDirectory: o.DataDirectory,
		WitnessFS: vfs.Default, WitnessDirectory: witnessDirectory,
		CheckpointLogBytes: o.CheckpointBytes, StoreGeneration: cluster.StoreGeneration, FileDenials: cluster.ListDenials(), SpareDelay: o.SpareDelay,
	}, nil
}
