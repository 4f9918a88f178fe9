// Package rootcast is the benchmark's target for Rootcast, which it drives through the public client.
package rootcast

import (
	"context"
	"errors"
	"fmt"
	"os"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

type cluster struct {
	// launched is nil for an attached cluster.
	launched         *devcluster.Cluster
	members, brokers []*devcluster.Node
	endpoints        []string
	store            kv.StoreID
	statusClient     *client.Client
}

// Open implements target.Opener. Without options.Binary, the current executable
// must run the commands "member" and "broker" as rootcast does.
func Open(ctx context.Context, options target.Options) (target.Cluster, error) {
	c := &cluster{endpoints: options.Endpoints}
	if len(c.endpoints) == 0 {
		if err := c.launch(ctx, options); err != nil {
			return nil, err
		}
	}
	var err error
	c.statusClient, err = client.Dial(ctx, c.endpoints[0])
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	reader := c.statusClient.NewSession()
	if _, err := reader.GetMany(ctx, []string{"bench/ready"}, client.Latest()); err != nil {
		return nil, errors.Join(fmt.Errorf("read through endpoint %q: %w", c.endpoints[0], err), c.Close())
	}
	c.store = reader.Token().Store
	return c, nil
}

func (c *cluster) launch(ctx context.Context, options target.Options) (err error) {
	if options.Binary == "" {
		options.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	c.launched, err = devcluster.Start(ctx, devcluster.Options{
		Binary: options.Binary, Directory: options.Directory,
		MemberCount: options.MemberCount, BrokerCount: options.BrokerCount, Fanout: options.Fanout,
		ExtraMemberArguments: options.MemberArguments, ExtraBrokerArguments: options.BrokerArguments,
		EnablePprof: options.EnablePprof, EnableParentMetrics: true, BeforeStart: options.BeforeStart,
	})
	if err != nil {
		return err
	}
	c.members, c.brokers = c.launched.Members, c.launched.Brokers
	for _, broker := range c.brokers {
		c.endpoints = append(c.endpoints, broker.Endpoint)
	}
	return nil
}

func (c *cluster) Members() []*devcluster.Node { return c.members }
func (c *cluster) Brokers() []*devcluster.Node { return c.brokers }
func (c *cluster) EndpointCount() int          { return len(c.endpoints) }

func (*cluster) DescribeEmulation(target.Call) string { return "" }

func (c *cluster) FetchStatus(ctx context.Context) (kv.Status, error) {
	return c.statusClient.Status(ctx)
}

func (c *cluster) Close() (err error) {
	if c.statusClient != nil {
		err = c.statusClient.Close()
	}
	if c.launched != nil {
		err = errors.Join(err, c.launched.Stop())
	}
	return err
}

// Dial gives the connection no fallback endpoint, as a job process has only its node's broker.
func (c *cluster) Dial(ctx context.Context, endpointIndex int) (target.Connection, error) {
	return c.DialAsUser(ctx, endpointIndex, 0)
}

type connection struct {
	*client.Client
	store kv.StoreID
}

func (c connection) NewSession(version uint64) (target.Session, error) {
	created := session{c.Client.NewSession()}
	return created, created.inner.Observe(client.Token{Store: c.store, Version: version})
}

// session is only a pointer, so that an interface holds it without a second allocation.
type session struct{ inner *client.Session }

// requireVersion returns the option that hands the session a version of its store.
func (s session) requireVersion(version uint64) client.ReadOption {
	if version == target.Latest {
		return client.Latest()
	}
	return client.AtLeast(client.Token{Store: s.inner.Token().Store, Version: version})
}

func (s session) Commit(ctx context.Context, operations []kv.Operation) (uint64, error) {
	result, err := s.inner.Commit(ctx, client.Txn{Operations: operations})
	return result.Token.Version, err
}

func (s session) Read(ctx context.Context, keys []string, handedVersion uint64) ([]kv.Entry, error) {
	if handedVersion == 0 {
		return s.inner.GetMany(ctx, keys)
	}
	return s.inner.GetMany(ctx, keys, s.requireVersion(handedVersion))
}

func (s session) List(ctx context.Context, prefix string, handedVersion uint64) ([]kv.Entry, error) {
	var entries []kv.Entry
	for entry, err := range s.inner.List(ctx, prefix, s.requireVersion(handedVersion)) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (s session) Barrier(ctx context.Context, name string, rank, size int) (uint64, error) {
	token, err := s.inner.Barrier(ctx, name, rank, size)
	return token.Version, err
}

func (s session) Fence(ctx context.Context, name string, rank, size int, operations []kv.Operation) (uint64, error) {
	token, err := s.inner.Fence(ctx, name, rank, size, operations...)
	return token.Version, err
}

func (s session) Allgather(ctx context.Context, name string, rank, size int, value []byte) ([][]byte, error) {
	return s.inner.Allgather(ctx, name, rank, size, value)
}
