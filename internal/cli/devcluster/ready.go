package devcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// maxConcurrentStarts bounds the nodes that have a process and do not serve yet.
	maxConcurrentStarts = 256
	pollInterval        = 20 * time.Millisecond
	// statusTimeout limits a status request, so that a paused broker is skipped.
	statusTimeout = 5 * time.Second
	// maxQuorumAge is below the age at which a broker leaves its parent.
	maxQuorumAge      = time.Second
	readinessKey      = "rootcast-dev/ready"
	errorLogLineCount = 10
	// forcedRecoveryDelay spares an ordinary start the refused requests.
	forcedRecoveryDelay = 2 * time.Second
)

// startLevels starts the nodes in order of depth, so that each broker finds its
// preferred parent healthy, and the tree has its configured shape from the start.
func (c *Cluster) startLevels(ctx context.Context) error {
	// A member that exits during startup is an error, also while the brokers are the ones awaited.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for nodes := c.Nodes(); len(nodes) > 0; {
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentStarts)
		for depth := nodes[0].Depth; len(nodes) > 0 && nodes[0].Depth == depth; nodes = nodes[1:] {
			node := nodes[0]
			group.Go(func() error {
				if groupContext.Err() != nil {
					return context.Cause(groupContext)
				}
				if err := node.Start(); err != nil {
					return err
				}
				go node.cancelOnExit(ctx, cancel)
				if node.Depth == 0 {
					return c.waitForQuorum(groupContext, node)
				}
				return c.WaitUntilReady(groupContext, node)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilReady waits until a broker serves eventual reads, or a member accepts
// connections. It fails as soon as the node's process exits.
func (c *Cluster) WaitUntilReady(ctx context.Context, node *Node) error {
	return pollNode(ctx, node, func(ctx context.Context) error {
		if node.Endpoint != "" {
			return readReadinessKey(ctx, node)
		}
		_, err := c.fetchWelcome(ctx, node)
		return err
	})
}

// pollNode calls check until it succeeds, ctx ends or node exits.
func pollNode(ctx context.Context, node *Node, check func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go node.cancelOnExit(ctx, cancel)
	err := poll.Until(ctx, pollInterval, func() error { return check(ctx) })
	if err == nil {
		return nil
	}
	if cause := context.Cause(ctx); !errors.Is(cause, ctx.Err()) {
		return cause
	}
	return fmt.Errorf("%s is not ready (see %q): %w: %w", node.Name, node.LogPath, ctx.Err(), err)
}

// cancelOnExit calls cancel if the node's process exits before ctx ends.
func (n *Node) cancelOnExit(ctx context.Context, cancel context.CancelCauseFunc) {
	current := n.getProcess()
	if current == nil {
		cancel(fmt.Errorf("%s was not started", n.Name))
		return
	}
	select {
	case <-current.exited:
		cancel(errors.Join(fmt.Errorf("%s exited; %q ends with:\n%s", n.Name, n.LogPath, n.ReadLogTail(errorLogLineCount)), current.err))
	case <-ctx.Done():
	}
}

func readReadinessKey(ctx context.Context, broker *Node) error {
	connection, err := client.Dial(ctx, broker.Endpoint)
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = connection.NewSession().GetMany(ctx, []string{readinessKey}, client.Eventual())
	return err
}

// waitForQuorum waits until member serves and is in contact with a majority.
func (c *Cluster) waitForQuorum(ctx context.Context, member *Node) error {
	startTime := time.Now()
	return pollNode(ctx, member, func(ctx context.Context) error {
		welcome, err := c.fetchWelcome(ctx, member)
		if err == nil && (welcome.Store == 0 || welcome.Head.QuorumAge > maxQuorumAge) {
			err = errors.New("the member is not serving, or has no contact with a majority")
			if len(c.Members) == 1 && time.Since(startTime) > forcedRecoveryDelay {
				err = errors.Join(err, c.forceRecovery(ctx))
			}
		}
		return err
	})
}

// forceRecovery resumes a single member whose witness a reboot has removed. A member that needs no recovery refuses.
func (c *Cluster) forceRecovery(ctx context.Context) error {
	command := exec.CommandContext(ctx, c.binary, "member", "force-recover", "--cluster", c.ClusterFile, "--credentials", c.getAdminCredentialsPath())
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("force-recover: %w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

func (c *Cluster) getAdminCredentialsPath() string {
	return credentials.Path(config.CredentialsDirectory(c.ClusterFile), credentials.AdminName)
}

// fetchWelcome opens a connection to member as the administrator, and returns its first message.
func (c *Cluster) fetchWelcome(ctx context.Context, member *Node) (welcome wire.Welcome, err error) {
	admin, err := credentials.Load(c.getAdminCredentialsPath())
	if err != nil {
		return welcome, err
	}
	dialer := tls.Dialer{Config: admin.TLSConfig()}
	dialer.Config.ServerName, dialer.Config.NextProtos = member.Name, []string{string(event.ServiceStore)}
	connection, err := dialer.DialContext(ctx, "tcp", member.Address)
	if err != nil {
		return welcome, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var codec wire.Codec
	hello := codec.AppendFrame(nil, wire.Revision, &wire.Hello{Protocol: wire.ProtocolVersion})
	if _, err := connection.Write(wire.AppendWithLength(nil, hello)); err != nil {
		return welcome, err
	}
	frame, err := wire.NewFrameReader(connection).ReadFrame()
	if err != nil {
		return welcome, err
	}
	messageType, _, body, err := wire.SplitFrame(frame)
	if err != nil || messageType != wire.TypeWelcome {
		return welcome, fmt.Errorf("expected a Welcome frame, received %q", frame)
	}
	err = codec.Parse(body, &welcome)
	return welcome, err
}

// Leader waits until a broker's status names a running member as the leader, and returns that member.
func (c *Cluster) Leader(ctx context.Context) (*Node, error) {
	err := errors.New("no broker is running")
	for attempt := 0; ; attempt++ {
		if broker := c.Brokers[attempt%len(c.Brokers)]; broker.IsRunning() {
			var leader *Node
			if leader, err = c.queryLeader(ctx, broker); err == nil {
				return leader, nil
			}
		}
		if !poll.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("find the leader: %w: %w", ctx.Err(), err)
		}
	}
}

func (c *Cluster) queryLeader(ctx context.Context, broker *Node) (*Node, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	connection, err := client.Dial(ctx, broker.Endpoint)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	status, err := connection.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range status.Members {
		if node := c.FindNode(member.Name); member.Role == kv.RoleLeader && node != nil && node.IsRunning() {
			return node, nil
		}
	}
	return nil, fmt.Errorf("status from %s names no running leader", broker.Name)
}
