package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// clientCount is the number of gRPC connections to each member. One connection has one writer goroutine, which limits it.
	clientCount         = 8
	maxMessageBytes     = 16 << 20
	memberStatusTimeout = 500 * time.Millisecond
	logTailLineCount    = 10
)

// serverArguments lifts the limits that the workloads would hit, and leaves durability and timing at their defaults.
var serverArguments = []string{
	"--client-cert-auth", "--peer-client-cert-auth", "--log-level=error",
	fmt.Sprint("--quota-backend-bytes=", int64(64)<<30),
	fmt.Sprint("--max-request-bytes=", maxMessageBytes/2),
	"--max-txn-ops=10000", "--auto-compaction-retention=5m",
}

// cluster is an etcd cluster on loopback. It has no brokers: every endpoint is
// one of a few clients, each of which balances its requests over all members.
type cluster struct {
	members       []*devcluster.Node
	clients       []*clientv3.Client
	endpointCount int
	dialCount     atomic.Uint64
}

func openCluster(ctx context.Context, options target.Options) (target.Cluster, error) {
	if len(options.Endpoints) > 0 || options.Binary != "" || len(options.BrokerArguments) > 0 {
		return nil, errors.New("--target etcd does not support --endpoints, --rootcast-binary or --broker-arg")
	}
	c := &cluster{endpointCount: options.BrokerCount}
	if err := c.start(ctx, options); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *cluster) start(ctx context.Context, options target.Options) error {
	// One self-signed certificate is the authority, and the identity of every member and client.
	identity, err := transport.SelfCert(zap.NewNop(), filepath.Join(options.Directory, "credentials"),
		[]string{"127.0.0.1:0"}, 1, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return fmt.Errorf("create a certificate: %w", err)
	}
	identity.TrustedCAFile = identity.CertFile
	if err := c.describeMembers(options, identity); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var endpoints []string
	for _, member := range c.members {
		if err := member.Start(); err != nil {
			return err
		}
		go func() {
			err := member.Wait()
			cancel(errors.Join(fmt.Errorf("%s exited; its log ends with:\n%s", member.Name, member.ReadLogTail(logTailLineCount)), err))
		}()
		endpoints = append(endpoints, member.Address)
	}
	tlsConfig, err := identity.ClientConfig()
	if err != nil {
		return err
	}
	for range clientCount {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: endpoints, TLS: tlsConfig, Logger: zap.NewNop(), MaxCallSendMsgSize: maxMessageBytes,
		})
		if err != nil {
			return err
		}
		c.clients = append(c.clients, client)
		if _, err := (session{client: client}).execute(ctx, clientv3.OpGet("bench/ready")); err != nil {
			return fmt.Errorf("wait for etcd: %w", errors.Join(err, context.Cause(ctx)))
		}
	}
	return nil
}

func (c *cluster) describeMembers(options target.Options, identity transport.TLSInfo) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	const portsPerMember = 3
	addresses, err := findFreeAddresses(portsPerMember * options.MemberCount)
	if err != nil {
		return err
	}
	var peers []string
	for own := range slices.Chunk(addresses, portsPerMember) {
		name := fmt.Sprint("member", len(c.members)+1)
		clientURL, peerURL := "https://"+own[0], "https://"+own[1]
		member := &devcluster.Node{
			Name: name, Address: own[0], PprofAddress: own[2],
			DataDirectory: filepath.Join(options.Directory, name), LogPath: filepath.Join(options.Directory, name+".log"),
			// etcd's heap is small beside its rate of garbage, so the default of 100 spends much of its CPU on collection.
			Environment: []string{"GOGC=400"},
		}
		member.Argv = []string{
			executable, serverCommand, "--name", name, "--data-dir", member.DataDirectory,
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			// Without a port for HTTP, etcd serves gRPC over TLS through net/http, which is slower.
			"--listen-client-http-urls", "http://" + member.PprofAddress, fmt.Sprint("--enable-pprof=", options.EnablePprof),
		}
		for _, prefix := range []string{"--", "--peer-"} {
			member.Argv = append(member.Argv,
				prefix+"cert-file", identity.CertFile, prefix+"key-file", identity.KeyFile, prefix+"trusted-ca-file", identity.CertFile)
		}
		c.members, peers = append(c.members, member), append(peers, name+"="+peerURL)
	}
	for _, member := range c.members {
		member.Argv = slices.Concat(member.Argv, []string{"--initial-cluster", strings.Join(peers, ",")}, serverArguments, options.MemberArguments)
	}
	return nil
}

func findFreeAddresses(count int) ([]string, error) {
	var addresses []string
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		// Each stays open until the return, so that the ports are distinct.
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func (c *cluster) Members() []*devcluster.Node { return c.members }
func (c *cluster) Brokers() []*devcluster.Node { return nil }
func (c *cluster) EndpointCount() int          { return c.endpointCount }

func (c *cluster) Dial(context.Context, int) (target.Connection, error) {
	return session{client: c.clients[c.dialCount.Add(1)%clientCount]}, nil
}

var emulations = map[target.Call]string{
	target.CallFence:      target.FenceEmulation,
	target.CallAllgather:  target.AllgatherEmulation,
	target.CallMoveFirst:  "a range and nested conditional transactions, repeated if all their keys are gone",
	target.CallMovePrefix: "a listing and a transaction that compares the whole prefix, repeated after each conflict",
}

func (*cluster) DescribeEmulation(call target.Call) string { return emulations[call] }

func (c *cluster) FetchStatus(ctx context.Context) (kv.Status, error) {
	var status kv.Status
	for _, member := range c.members {
		described := kv.MemberStatus{Name: member.Name, Role: kv.RoleUnreachable}
		memberContext, cancel := context.WithTimeout(ctx, memberStatusTimeout)
		if reply, err := c.clients[0].Status(memberContext, member.Address); err == nil {
			described.Role, described.Version = kv.RoleFollower, uint64(reply.Header.Revision)
			if reply.Leader == reply.Header.MemberId {
				described.Role = kv.RoleLeader
			}
		}
		cancel()
		status.Version, status.Members = max(status.Version, described.Version), append(status.Members, described)
	}
	return status, ctx.Err()
}

func (c *cluster) Close() (err error) {
	for _, client := range c.clients {
		// Its error is always the cancellation of its own context.
		_ = client.Close()
	}
	for _, member := range c.members {
		err = errors.Join(err, member.Kill())
	}
	return err
}
