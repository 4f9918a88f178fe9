package proctree

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// pidLimit is the kernel's upper bound on pid_max.
const pidLimit = 1 << 22

// hiddenProcesses finds the children that the mount option hidepid omits from /proc: those that are not dumpable.
//
// It probes process IDs with kill(2) and waitid(2), which hidepid does not restrict. Probing all IDs
// can take a second, so a scan probes only those that the kernel has allocated since the previous one.
// A nil *hiddenProcesses finds nothing. It is safe for concurrent use.
type hiddenProcesses struct {
	mutex sync.Mutex
	// candidates has the probed IDs that the caller could signal at the last scan.
	candidates map[int]bool
	allocator  pidAllocator
}

// pidAllocator is the state of the kernel's cyclic allocation of process IDs. lastPID is 0 if it is unknown.
type pidAllocator struct {
	lastPID, pidMax int
	forkCount       uint64
}

// newHiddenProcesses returns nil if /proc shows every process.
func newHiddenProcesses() *hiddenProcesses {
	mounts, err := procfs.GetMounts()
	if err == nil && !slices.ContainsFunc(mounts, func(mount *procfs.MountInfo) bool {
		return mount.MountPoint == procfs.DefaultMountPoint && mount.SuperOptions["hidepid"] != ""
	}) {
		return nil
	}
	allocator := readPIDAllocator()
	if hasChildren() {
		allocator.lastPID = os.Getpid() // The first scan must cover their IDs, which follow that of the caller.
	}
	return &hiddenProcesses{candidates: map[int]bool{}, allocator: allocator}
}

func readPIDAllocator() pidAllocator {
	filesystem, err := procfs.NewDefaultFS()
	var stat procfs.Stat
	if err == nil {
		stat, err = filesystem.Stat()
	}
	allocator := pidAllocator{lastPID: readLastPID(), pidMax: readLastField("/proc/sys/kernel/pid_max"), forkCount: stat.ProcessCreated}
	if err != nil || allocator.pidMax == 0 {
		return pidAllocator{pidMax: pidLimit}
	}
	return allocator
}

// readLastField returns the integer at the end of a file, or 0.
func readLastField(path string) int {
	contents, _ := os.ReadFile(path)
	text := strings.TrimSpace(string(contents))
	value, _ := strconv.Atoi(text[strings.LastIndexByte(text, ' ')+1:])
	return value
}

// countAllocatedPIDs returns how many IDs after previous.lastPID, in cyclic order, may have been allocated since previous.
func (a pidAllocator) countAllocatedPIDs(previous pidAllocator) int {
	// A cycle takes fewer than pidMax forks, because it skips the IDs that are in use.
	if a.lastPID == 0 || previous.lastPID == 0 || a.pidMax != previous.pidMax || a.forkCount-previous.forkCount > uint64(a.pidMax/8) {
		return a.pidMax
	}
	return (a.lastPID - previous.lastPID + a.pidMax) % a.pidMax
}

// listChildren returns the children that are not in isVisible. Only their PID, PPID and PGRP are set.
func (h *hiddenProcesses) listChildren(isVisible map[int]bool) (children []procfs.ProcStat) {
	if h == nil {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.allocator
	h.allocator = readPIDAllocator()
	// The kernel allocates an ID before the process can be signaled, so the previous scan's last IDs are probed again.
	const overlapCount = 1024
	for offset := range min(h.allocator.countAllocatedPIDs(previous)+overlapCount, h.allocator.pidMax) {
		pid := (h.allocator.lastPID - offset + h.allocator.pidMax) % h.allocator.pidMax
		if pid > 0 && syscall.Kill(pid, 0) == nil {
			h.candidates[pid] = true
		}
	}
	for pid := range h.candidates {
		groupID, err := syscall.Getpgid(pid)
		if err != nil {
			delete(h.candidates, pid)
		} else if !isVisible[pid] && matchesChild(unix.P_PID, pid) {
			children = append(children, procfs.ProcStat{PID: pid, PPID: os.Getpid(), PGRP: groupID})
		}
	}
	return children
}

// getCandidates returns a superset of the IDs of the descendants at the last scan.
func (h *hiddenProcesses) getCandidates() map[int]bool {
	if h == nil {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return maps.Clone(h.candidates)
}
