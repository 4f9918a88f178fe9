package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/valkey-io/valkey-go"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	serverProgramName = "valkey-server"
	identityName      = "valkey"
	// readConnectionBits is the base 2 logarithm of the number of connections on which all sessions' reads are pipelined.
	readConnectionBits = 3
	// The primary has an I/O thread for each coresPerIOThread cores, up to maxIOThreadCount.
	coresPerIOThread = 4
	maxIOThreadCount = 8
	startTimeout     = time.Minute
	pollInterval     = 20 * time.Millisecond
	logTailLineCount = 10
)

// serverArguments makes a write durable before its reply, and turns off the limits that a peak load would hit.
var serverArguments = []string{
	"--bind", "127.0.0.1", "--port", "0", "--tls-replication", "yes", "--tls-auth-clients", "yes", "--tls-protocols", "TLSv1.3",
	"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--repl-diskless-sync-delay", "0",
	// An idle server notices the timeout of WAITAOF only this often.
	"--hz", "500",
	"--client-output-buffer-limit", "replica 0 0 0", "--client-output-buffer-limit", "pubsub 0 0 0",
}

// cluster is a primary, which is the first member, and its replicas on loopback. It has no brokers and no
// failover.
type cluster struct {
	members       []*devcluster.Node
	portLocks     []io.Closer
	endpointCount int
	// clients is parallel to members.
	clients []valkey.Client

	committer committer
	barriers  barrierTable
	// stop ends the goroutines of background.
	stop       context.CancelFunc
	background sync.WaitGroup
}

func openCluster(ctx context.Context, options target.Options) (target.Cluster, error) {
	if len(options.Endpoints) > 0 || options.Binary != "" || len(options.BrokerArguments) > 0 || options.EnablePprof {
		return nil, errors.New("--target valkey does not support --endpoints, --rootcast-binary, --broker-arg or --profile-directory")
	}
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	c := &cluster{endpointCount: options.BrokerCount, stop: stop}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := c.startMembers(ctx, options)
	if err == nil {
		c.committer.start(running, &c.background, c.clients[0], len(c.members)/2)
		err = c.barriers.subscribe(ctx, c.clients[0])
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// issueCredentials returns the PEM file and the configuration of the one identity that all members and clients have.
func issueCredentials(directory string) (path string, config *tls.Config, err error) {
	authority, err := credentials.NewAuthority()
	if err != nil {
		return "", nil, err
	}
	issued, err := authority.Issue(identityName, event.RoleMember, 0)
	if err != nil {
		return "", nil, err
	}
	config = issued.TLSConfig()
	config.ServerName = identityName
	return credentials.Path(directory, identityName), config, issued.Save(directory)
}

func (c *cluster) startMembers(ctx context.Context, options target.Options) error {
	program, err := exec.LookPath(serverProgramName)
	if err != nil {
		return fmt.Errorf("--target valkey needs a build of Valkey 8 or later with TLS: %w", err)
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return err
	}
	credentialsPath, tlsConfig, err := issueCredentials(filepath.Join(directory, "credentials"))
	if err != nil {
		return fmt.Errorf("create a certificate: %w", err)
	}
	roleArguments := []string{"--io-threads", fmt.Sprint(min(max(1, runtime.NumCPU()/coresPerIOThread), maxIOThreadCount))}
	for index := range options.MemberCount {
		port, lock, err := devcluster.ReservePort()
		if err != nil {
			return err
		}
		name := fmt.Sprint("member", index+1)
		member := &devcluster.Node{
			Name: name, Address: net.JoinHostPort("127.0.0.1", fmt.Sprint(port)),
			DataDirectory: filepath.Join(directory, name), LogPath: filepath.Join(directory, name+".log"),
		}
		member.Argv = slices.Concat([]string{
			program, "--tls-port", fmt.Sprint(port), "--dir", member.DataDirectory,
			"--tls-cert-file", credentialsPath, "--tls-key-file", credentialsPath, "--tls-ca-cert-file", credentialsPath,
		}, serverArguments, roleArguments, options.MemberArguments)
		if index == 0 {
			roleArguments = []string{"--replicaof", "127.0.0.1", fmt.Sprint(port)}
		}
		c.members, c.portLocks = append(c.members, member), append(c.portLocks, lock)
		if err := c.startMember(ctx, member, tlsConfig); err != nil {
			return fmt.Errorf("start %s: %w; its log ends with:\n%s", name, err, member.ReadLogTail(logTailLineCount))
		}
	}
	return c.waitForReplicas(ctx)
}

func (c *cluster) startMember(ctx context.Context, member *devcluster.Node, tlsConfig *tls.Config) error {
	if err := errors.Join(os.MkdirAll(member.DataDirectory, 0o700), member.Start()); err != nil {
		return err
	}
	return poll.Until(ctx, pollInterval, func() error {
		client, err := valkey.NewClient(valkey.ClientOption{
			InitAddress: []string{member.Address}, TLSConfig: tlsConfig, ForceSingleClient: true, DisableCache: true,
			AlwaysPipelining: true, PipelineMultiplex: readConnectionBits, YieldBeforeFlush: true,
		})
		if err == nil {
			c.clients = append(c.clients, client)
		}
		return err
	})
}

// waitForReplicas returns when all replicas have synced a write.
func (c *cluster) waitForReplicas(ctx context.Context) error {
	return c.clients[0].Dedicated(func(connection valkey.DedicatedClient) error {
		if err := connection.Do(ctx, connection.B().Incr().Key(versionKey).Build()).Error(); err != nil {
			return err
		}
		return waitForSyncs(ctx, connection, len(c.members)-1)
	})
}

func (c *cluster) Members() []*devcluster.Node { return c.members }
func (c *cluster) Brokers() []*devcluster.Node { return nil }
func (c *cluster) EndpointCount() int          { return c.endpointCount }

func (c *cluster) Dial(context.Context, int) (target.Connection, error) { return session{c}, nil }

func (*cluster) DescribeEmulation(call target.Call) string {
	return map[target.Call]string{target.CallFence: target.FenceEmulation, target.CallAllgather: target.AllgatherEmulation}[call]
}

func (c *cluster) FetchStatus(ctx context.Context) (kv.Status, error) {
	var status kv.Status
	for index, client := range c.clients {
		described := kv.MemberStatus{Name: c.members[index].Name, Role: kv.RoleUnreachable}
		if version, err := client.Do(ctx, client.B().Get().Key(versionKey).Build()).AsUint64(); err == nil {
			described.Role, described.Version = kv.RoleFollower, version
			if index == 0 {
				described.Role = kv.RoleLeader
			}
		}
		status.Version, status.Members = max(status.Version, described.Version), append(status.Members, described)
	}
	return status, ctx.Err()
}

func (c *cluster) Close() (err error) {
	c.stop()
	c.background.Wait()
	for _, client := range c.clients {
		client.Close()
	}
	for index, member := range c.members {
		err = errors.Join(err, member.Kill(), c.portLocks[index].Close())
	}
	return err
}
