package proctree

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// process is a descendant of the caller, as a walk found it.
type process struct{ pid, parentPID int }

// walk calls visit for each level of the tree, parents first, and continues below the processes that it returns.
//
// Children are listed after their parent's visit. A process that is orphaned meanwhile is missed, but an ancestor of it is
// not: the first level includes zombies, and is complete.
func (t *Tree) walk(visit func(level []process) (parents []process)) {
	var lister childLister
	for level := t.listOwnChildren(&lister); len(level) > 0; {
		parents := visit(level)
		level = nil
		for _, parent := range parents {
			level = append(level, lister.listChildren(parent.pid)...)
		}
	}
}

// listProcesses returns parents before their children.
func (t *Tree) listProcesses() (processes []process) {
	t.walk(func(level []process) []process {
		processes = append(processes, level...)
		return level
	})
	return processes
}

// listOwnChildren misses no child. A thread's list can omit one only if another is reaped meanwhile, or if a thread
// with children exits. The lock prevents the first, and the Go runtime ends only threads that a goroutine leaves locked.
func (t *Tree) listOwnChildren(lister *childLister) []process {
	t.startMutex.RLock()
	defer t.startMutex.RUnlock()
	if !hasChildren() {
		return nil
	}
	return slices.DeleteFunc(lister.listChildren(os.Getpid()), t.isUnrelatedChild)
}

// childLister lists children for one walk. It reads no process outside the tree, unless /proc lacks a
// parent's list of children: the mount option hidepid hides the parent, or the kernel has no CONFIG_PROC_CHILDREN.
type childLister struct {
	// visibleChildren is indexed by the parent's ID. It is nil until such a parent needs it.
	visibleChildren map[int][]process
}

func (l *childLister) listChildren(parentPID int) (children []process) {
	directory := formatProcPath(parentPID, "task/")
	threads, _ := os.ReadDir(directory)
	isListed := false
	for _, thread := range threads {
		// The read fails for a thread that has exited.
		contents, err := os.ReadFile(directory + thread.Name() + "/children")
		isListed = isListed || err == nil
		for field := range strings.FieldsSeq(string(contents)) {
			if pid, err := strconv.Atoi(field); err == nil {
				children = append(children, process{pid: pid, parentPID: parentPID})
			}
		}
	}
	if isListed || isReaped(parentPID) {
		return children
	}
	if l.visibleChildren == nil {
		l.visibleChildren = scanVisibleProcesses()
	}
	return l.visibleChildren[parentPID]
}

func scanVisibleProcesses() (childrenByParent map[int][]process) {
	childrenByParent = map[int][]process{}
	processes, _ := procfs.AllProcs()
	for _, visible := range processes {
		if stat, err := visible.Stat(); err == nil {
			childrenByParent[stat.PPID] = append(childrenByParent[stat.PPID], process{pid: stat.PID, parentPID: stat.PPID})
		}
	}
	return childrenByParent
}

func formatProcPath(pid int, name string) string { return "/proc/" + strconv.Itoa(pid) + "/" + name }

func isReaped(pid int) bool { return syscall.Kill(pid, 0) == syscall.ESRCH }

// readStat fails for a process that is hidden or has been reaped.
func readStat(pid int) (procfs.ProcStat, error) {
	visible, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return visible.Stat()
}
