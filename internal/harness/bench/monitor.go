package bench

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/target"
)

const (
	statusTimeout = 2 * time.Second
	// samplePeriodPerProcess bounds the cost of sampling thousands of brokers.
	samplePeriodPerProcess = 2 * time.Millisecond
	minSamplePeriod        = 250 * time.Millisecond
)

// monitor samples the processes' CPU time and memory, and the members' counters.
// It accumulates increases, so a process may restart between samples.
type monitor struct {
	cluster target.Cluster
	logger  *slog.Logger
	// collectsCounters is true in one generator of a run, so that merged results count each increase once.
	collectsCounters bool
	// counters holds each member's last values. It belongs to the caller of takeUsage.
	counters map[string]map[string]uint64

	mutex     sync.Mutex
	processes []monitoredProcess
	usage     report.Usage
}

type monitoredProcess struct {
	role   report.Role
	getPID func() int
	// lastPID and lastCPUSeconds are from the last sample.
	lastPID        int
	lastCPUSeconds float64
	// cpuSeconds is the increase since takeUsage.
	cpuSeconds float64
}

func newMonitor(collectsCounters bool, logger *slog.Logger) *monitor {
	m := &monitor{logger: logger, collectsCounters: collectsCounters, counters: map[string]map[string]uint64{}}
	m.addProcess(report.RoleGenerator, os.Getpid)
	return m
}

// addCluster must precede the first sample.
func (m *monitor) addCluster(cluster target.Cluster) {
	m.cluster = cluster
	for _, member := range cluster.Members() {
		m.addProcess(report.RoleMember, member.PID)
	}
	for _, broker := range cluster.Brokers() {
		role := report.RoleBroker
		if broker.IsRelay {
			role = report.RoleRelay
		}
		m.addProcess(role, broker.PID)
	}
}

func (m *monitor) addProcess(role report.Role, getPID func() int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.processes = append(m.processes, monitoredProcess{role: role, getPID: getPID})
}

// signalChildren signals the monitored processes that are still children of this one.
func (m *monitor) signalChildren(signal syscall.Signal) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, process := range m.processes {
		if stat, err := readProcessStat(process.getPID()); err == nil && stat.PPID == os.Getpid() {
			// It fails only if the process has exited since.
			_ = syscall.Kill(stat.PID, signal)
		}
	}
}

func (m *monitor) samplePeriodically(ctx context.Context) {
	for period := minSamplePeriod; sleep(ctx, period) == nil; {
		m.mutex.Lock()
		period = max(minSamplePeriod, time.Duration(len(m.processes))*samplePeriodPerProcess)
		m.sampleProcesses()
		m.mutex.Unlock()
	}
}

// sampleProcesses requires the mutex.
func (m *monitor) sampleProcesses() {
	for index := range m.processes {
		process := &m.processes[index]
		stat, err := readProcessStat(process.getPID())
		if err != nil {
			continue // it was killed
		}
		if stat.PID != process.lastPID {
			process.lastPID, process.lastCPUSeconds = stat.PID, 0
		}
		process.cpuSeconds += stat.CPUTime() - process.lastCPUSeconds
		process.lastCPUSeconds = stat.CPUTime()
		m.usage.MaxRSSBytes[process.role] = max(m.usage.MaxRSSBytes[process.role], int64(stat.ResidentMemory()))
	}
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// takeUsage returns the usage since its previous call.
func (m *monitor) takeUsage(ctx context.Context) report.Usage {
	m.mutex.Lock()
	m.sampleProcesses()
	usage := m.usage
	m.usage = report.Usage{}
	for index := range m.processes {
		process := &m.processes[index]
		usage.CPUSeconds[process.role] += process.cpuSeconds
		if process.role == report.RoleBroker || process.role == report.RoleRelay {
			usage.BusiestBrokerCPUSeconds = max(usage.BusiestBrokerCPUSeconds, process.cpuSeconds)
		}
		process.cpuSeconds = 0
	}
	m.mutex.Unlock()

	for _, member := range m.cluster.Members() {
		usage.MemberDiskBytes = max(usage.MemberDiskBytes, measureDirectory(member.DataDirectory))
	}
	if m.collectsCounters {
		usage.Counters = m.takeCounters(ctx)
	}
	return usage
}

func (m *monitor) takeCounters(ctx context.Context) map[string]uint64 {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := m.cluster.FetchStatus(ctx)
	if err != nil {
		m.logger.Warn("no status, so this phase's member counters count in the next one", "error", err)
		return nil
	}
	increases := map[string]uint64{}
	for _, member := range status.Members {
		if member.Counters == nil {
			continue // it is unreachable
		}
		for name, value := range member.Counters {
			// A counter that decreased was reset by a restart.
			if previous := m.counters[member.Name][name]; previous <= value {
				value -= previous
			}
			increases[name] += value
		}
		m.counters[member.Name] = member.Counters
	}
	return increases
}

// measureDirectory returns the total size of the files in a directory, less any that are deleted meanwhile.
func measureDirectory(directory string) (totalBytes int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				totalBytes += info.Size()
			}
		}
		return nil
	})
	return totalBytes
}
