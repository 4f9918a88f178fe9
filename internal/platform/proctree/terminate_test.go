package proctree

import (
	"bufio"
	"context"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
)

// getTree returns the process's one Tree. It reaps all children, so the package's tests start theirs only through it.
var getTree = sync.OnceValues(New)

// openTree returns the Tree, and undoes an earlier test's Terminate.
func openTree(t *testing.T) *Tree {
	tree, err := getTree()
	if err != nil {
		t.Fatal(err)
	}
	tree.startMutex.Lock()
	defer tree.startMutex.Unlock()
	tree.isTerminating = false
	return tree
}

// startShell runs script, which ignores SIGTERM, and returns once that has printed a line.
func startShell(t *testing.T, script string) (tree *Tree, pid int, exited <-chan Exit) {
	tree = openTree(t)
	socket, childSocket, err := CreateSocketPair()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = socket.Close(), childSocket.Close() }()
	command := exec.CommandContext(context.WithoutCancel(t.Context()), "sh", "-c", "trap '' TERM; "+script)
	command.Stdout = childSocket
	if pid, exited, err = tree.Start(command); err == nil {
		t.Cleanup(tree.killProcesses)
		_, err = bufio.NewReader(socket).ReadString('\n')
	}
	if err != nil {
		t.Fatal(err)
	}
	return tree, pid, exited
}

func TestWalkVisitsParentsBeforeListingChildren(t *testing.T) {
	tree, pid, _ := startShell(t, `sh -c 'sleep 600 & sleep 600 & echo; wait'; :`)
	var levelSizes []int
	tree.walk(func(level []process) []process {
		levelSizes = append(levelSizes, len(level))
		return level
	})
	if !slices.Equal(levelSizes, []int{1, 1, 2}) {
		t.Errorf("the levels have %v processes, expected 1, 1 and 2", levelSizes)
	}
	var lister childLister
	if children := lister.listChildren(pid); len(children) != 1 || lister.visibleChildren != nil {
		t.Errorf("found the children %v after scanning %d other parents, expected one child and no scan", children, len(lister.visibleChildren))
	}
}

// A blocked onSent stands for a read of /proc that does not return.
func TestKillDoesNotWaitForSIGTERMPass(t *testing.T) {
	tree, _, exited := startShell(t, "echo; exec sleep 600")
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	tree.Terminate(ctx, func() {
		kill()
		<-t.Context().Done()
	})
	if exit := <-exited; exit.Signal() != syscall.SIGKILL {
		t.Errorf("the program ended with %s, expected SIGKILL", exit)
	}
}
