package promises

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
)

// partition forwards the links between members, and holds the data on those of one member.
// That member's brokers still reach it, so a deposed leader keeps getting requests.
type partition struct {
	isolated atomic.Pointer[devcluster.Node]
}

type gatedWriter struct {
	io.Writer
	isBlocked func() bool
}

func (w gatedWriter) Write(data []byte) (int, error) {
	for w.isBlocked() {
		time.Sleep(5 * time.Millisecond)
	}
	return w.Writer.Write(data)
}

// interposeLink makes source dial target through the returned listener.
func (p *partition) interposeLink(source, target *devcluster.Node) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	source.Argv = append(source.Argv, "--peer-address", target.Name+"="+listener.Addr().String())
	go runProxy(listener, func() (net.Conn, error) { return net.Dial("tcp", target.Address) },
		func() bool { return p.isolated.Load() == source || p.isolated.Load() == target })
	return listener, nil
}

// runProxy connects each connection of listener to one from dial, and holds their data while isBlocked. It returns once listener is closed.
func runProxy(listener net.Listener, dial func() (net.Conn, error), isBlocked func() bool) {
	copyStream := func(destination, origin net.Conn) {
		defer destination.Close()
		// An error is the end of the connection, which Close passes on.
		_, _ = io.Copy(gatedWriter{destination, isBlocked}, origin)
	}
	for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
		if dialed, err := dial(); err != nil {
			_ = accepted.Close()
		} else {
			go copyStream(dialed, accepted)
			go copyStream(accepted, dialed)
		}
	}
}

// interruptNode kills or pauses node for duration.
func (a *audit) interruptNode(node *devcluster.Node, shouldPause bool, duration time.Duration) error {
	interrupt, resume := node.Kill, node.Start
	if shouldPause {
		interrupt, resume = node.Pause, node.Resume
	}
	if err := interrupt(); err != nil {
		return err
	}
	time.Sleep(duration)
	return resume()
}

// injectMemberFault returns once the fault has ended and every member has recovered from it.
func (a *audit) injectMemberFault(random *rand.Rand) {
	leader, err := a.Leader(a.Ctx)
	requireNoError(a.T, err)
	target := pickElement(random, []*devcluster.Node{leader, leader, pickElement(random, a.Members)})
	duration := time.Duration(100+random.IntN(2500)) * time.Millisecond
	kind := pickElement(random, []string{"kill", "pause", "isolate", "isolate", "terminate", "kill-majority", "reboot-all", "wipe", "roll-back"})
	a.T.Logf("%s: %s %s for %s", time.Now().Format(time.StampMicro), kind, target.Name, duration)
	stopped := []*devcluster.Node{target}
	switch kind {
	case "kill", "pause":
		requireNoError(a.T, a.interruptNode(target, kind == "pause", duration))
		return
	case "isolate":
		a.partition.isolated.Store(target)
		time.Sleep(duration + time.Second)
		a.partition.isolated.Store(nil)
		return
	case "terminate":
		requireNoError(a.T, target.Signal(syscall.SIGTERM))
		requireNoError(a.T, target.Wait())
	case "kill-majority":
		stopped = slices.DeleteFunc(slices.Clone(a.Members), func(member *devcluster.Node) bool { return member == target })
		a.KillNodes(stopped...)
	case "reboot-all":
		stopped = a.Members
		a.KillNodes(stopped...)
		for _, member := range stopped {
			requireNoError(a.T, os.RemoveAll(member.WitnessDirectory))
		}
	case "wipe":
		a.KillNodes(target)
		requireNoError(a.T, os.RemoveAll(target.DataDirectory))
	default:
		a.rollBackDisk(target, random.IntN(2) == 0)
	}
	time.Sleep(duration)
	a.StartNodes(stopped...)
	a.waitUntilMembersVote()
}

// rollBackDisk leaves member stopped, with a copy of its data directory that is about a second old.
func (a *audit) rollBackDisk(member *devcluster.Node, shouldRemoveWitness bool) {
	backup := filepath.Join(a.T.TempDir(), "backup")
	a.KillNodes(member)
	requireNoError(a.T, os.CopyFS(backup, os.DirFS(member.DataDirectory)))
	a.StartNodes(member)
	time.Sleep(time.Second)
	a.KillNodes(member)
	requireNoError(a.T, os.RemoveAll(member.DataDirectory))
	requireNoError(a.T, os.Rename(backup, member.DataDirectory))
	if shouldRemoveWitness {
		requireNoError(a.T, os.RemoveAll(member.WitnessDirectory))
	}
}
