package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// parentPIDShell prints its parent's process ID, and exits with 0 on SIGUSR1 or SIGTERM.
const parentPIDShell = `trap 'exit 0' USR1 TERM; echo "$PPID;"; ` + idleShell

// exitProxy is one launcher's endpoint. Once armed, it blocks all requests from the commit of pmi/exit on, until resumed is closed.
// That commit shows that the launcher has processed the exits of its ranks.
type exitProxy struct {
	endpoint           string
	isArmed, isBlocked atomic.Bool
	resumed            <-chan struct{}
}

func (f *fixture) startExitProxy(resumed <-chan struct{}) *exitProxy {
	proxy := &exitProxy{endpoint: filepath.Join(testcluster.CreateDirectory(f.T), "proxy.sock"), resumed: resumed}
	listener, err := net.Listen("unix", proxy.endpoint)
	requireNoError(f.T, err)
	f.T.Cleanup(func() { _ = listener.Close() })
	go func() {
		for launcher, err := listener.Accept(); err == nil; launcher, err = listener.Accept() {
			go proxy.forwardConnection(launcher, f.getBroker(1).Endpoint)
		}
	}()
	return proxy
}

func (p *exitProxy) forwardConnection(launcher net.Conn, brokerEndpoint string) {
	defer launcher.Close()
	broker, err := net.Dial("unix", brokerEndpoint)
	if err != nil {
		return
	}
	defer broker.Close()
	go func() { _, _ = io.Copy(launcher, broker) }()
	var requests []byte
	buffer := make([]byte, 4096)
	for byteCount, err := launcher.Read(buffer); err == nil; byteCount, err = launcher.Read(buffer) {
		if p.isArmed.Load() {
			requests = append(requests, buffer[:byteCount]...)
		}
		if p.isBlocked.Load() || bytes.Contains(requests, []byte("pmi/exit")) {
			p.isBlocked.Store(true)
			<-p.resumed
		}
		_, _ = broker.Write(buffer[:byteCount])
	}
}

// startProxiedLaunchers returns once every node runs one rank of parentPIDShell. resume ends the outage of all proxies.
func (f *fixture) startProxiedLaunchers(nodeCount int, prefix string) (launchers []*program, proxies []*exitProxy, resume func()) {
	outage, resume := context.WithCancel(f.Ctx)
	f.T.Cleanup(resume)
	for index := range nodeCount {
		proxies = append(proxies, f.startExitProxy(outage.Done()))
		launchers = append(launchers, f.startProgram(1, "rootcast", "exec", "--endpoint", proxies[index].endpoint, "--prefix", prefix,
			"--node-index", fmt.Sprint(index), "-n", fmt.Sprint(nodeCount), "--ranks-per-node", "1", "sh", "-c", parentPIDShell))
	}
	for _, launcher := range launchers {
		launcher.waitForOutput(";")
	}
	return launchers, proxies, resume
}

func TestSIGTERMAfterLastExitKeepsStatus(t *testing.T) {
	shared := startFixture(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	for name, nodeCount := range map[string]int{"one node": 1, "two nodes": 2} {
		t.Run(name, func(t *testing.T) { checkLateSIGTERMToLaunchers(shared.newSubtestFixture(t), nodeCount) })
	}
	t.Run("lease run", func(t *testing.T) { checkLateSIGTERMToLeaseRun(shared.newSubtestFixture(t)) })
}

func checkLateSIGTERMToLaunchers(f *fixture, nodeCount int) {
	prefix := fmt.Sprintf("late/%d/", nodeCount)
	launchers, proxies, resume := f.startProxiedLaunchers(nodeCount, prefix)
	for index, launcher := range launchers {
		proxies[index].isArmed.Store(true)
		launcher.sendSignal(syscall.SIGUSR1)
		waitUntil(f.Ctx, f.T, func() error {
			if !proxies[index].isBlocked.Load() {
				return errors.New("the launcher has not sent the commit of pmi/exit")
			}
			return nil
		})
		launcher.sendSignal(syscall.SIGTERM)
	}
	time.Sleep(time.Second) // The signal should be handled during the outage. A later one must not change the status either.
	resume()
	for _, launcher := range launchers {
		launcher.requireExit(0)
	}
	f.requireNoKeys(prefix)
}

func checkLateSIGTERMToLeaseRun(f *fixture) {
	command := f.startProgram(1, "rootcast", "lease", "run", "--ttl", "1m", "--timeout", "1m", "sh", "-c", parentPIDShell)
	command.waitForOutput(";")
	supervisorPID, _, _ := strings.Cut(command.getOutput(), ";")
	requireNoError(f.T, f.getBroker(1).Pause())
	requireNoError(f.T, command.command.Process.Signal(syscall.SIGUSR1))
	waitUntil(f.Ctx, f.T, func() error { return checkRemoved("/proc/" + supervisorPID) })
	command.sendSignal(syscall.SIGTERM)
	time.Sleep(time.Second) // The signal should be handled during the outage.
	requireNoError(f.T, f.getBroker(1).Resume())
	command.requireExit(0)
}

// signalExitedNode ends the launcher's rank of parentPIDShell, and sends SIGTERM once the launcher has committed that exit.
func (f *fixture) signalExitedNode(launcher *program, prefix string) {
	launcher.waitForOutput(";")
	launcher.sendSignal(syscall.SIGUSR1)
	f.waitForValue(prefix+"pmi/exit", "0")
	launcher.sendSignal(syscall.SIGTERM)
}

func checkExitedNodePreemptsOthers(f *fixture) {
	launchers := f.startLaunchers(2, "exited/1/", "-n", "2", "--ranks-per-node", "1", "--timeout", "1h", "sh", "-c", parentPIDShell)
	launchers[0].waitForOutput(";")
	f.signalExitedNode(launchers[1], "exited/1/")
	for _, launcher := range launchers {
		launcher.requireExit(2, "terminated signal received")
	}
	f.requireNoKeys("exited/")
}

// checkExitedNodePreemptsEarlierLauncher makes node 0 like a launcher of 0.7.0: it has no key in pmi/watcher/, and does not act on the request.
func checkExitedNodePreemptsEarlierLauncher(f *fixture) {
	launchers := f.startLaunchers(2, "earlier/1/", "-n", "2", "--ranks-per-node", "1", "--timeout", "1h", "--ttl", "1h", "sh", "-c", parentPIDShell)
	launchers[0].waitForOutput(";")
	launchers[0].sendSignal(syscall.SIGSTOP)
	session := f.openSession(1)
	_, err := session.Delete(f.Ctx, "earlier/1/pmi/watcher/0")
	requireNoError(f.T, err)
	f.signalExitedNode(launchers[1], "earlier/1/")
	_, err = session.WaitForKey(f.Ctx, "earlier/1/pmi/abort")
	requireNoError(f.T, err)
	launchers[0].sendSignal(syscall.SIGCONT)
	for _, launcher := range launchers {
		launcher.requireExit(2, "terminated signal received")
	}
	f.requireNoKeys("earlier/")
}

// checkInterruptAfterPreemptionRequest sends SIGINT before node 0 can publish the requested preemption. That must remain the first failure.
func checkInterruptAfterPreemptionRequest(f *fixture) {
	launchers := f.startLaunchers(2, "requested/1/", "-n", "2", "--ranks-per-node", "1", "--grace-period", "1h", "--ttl", "1h",
		"sh", "-c", `trap 'exit 0' USR1; trap '' TERM; echo ";"; `+idleShell)
	launchers[0].waitForOutput(";")
	launchers[0].sendSignal(syscall.SIGSTOP)
	f.signalExitedNode(launchers[1], "requested/1/")
	f.waitForValue("requested/1/pmi/reserve", "preempt:")
	launchers[1].sendSignal(syscall.SIGINT)
	launchers[1].waitForExit()
	launchers[0].sendSignal(syscall.SIGCONT)
	launchers[1].requireExit(2, "terminated signal received")
	launchers[0].requireExit(2)
}

// waitForValue returns once the value of key contains fragment.
func (f *fixture) waitForValue(key, fragment string) {
	session := f.openSession(1)
	waitUntil(f.Ctx, f.T, func() error {
		if entry, err := session.Get(f.Ctx, key); !strings.Contains(string(entry.Value), fragment) {
			return errors.Join(err, fmt.Errorf("key %q has the value %q: expected %q in it", key, entry.Value, fragment))
		}
		return nil
	})
}
