package main

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// discoveryInterval limits the scans for new threads, which cost more than a sample. A thread's first sample includes its earlier time.
const discoveryInterval = time.Second

type role struct {
	name    string
	pattern *regexp.Regexp
}

// thread keeps its schedstat file open, since a machine has over a thousand.
type thread struct {
	roleName string
	file     *os.File
	// nanoseconds holds its time on a CPU, and its time in a run queue.
	nanoseconds [2]float64
}

// processSampler sums the scheduler's times of each role's threads. Exited threads stay in the totals.
type processSampler struct {
	roles         []role
	threads       map[int]*thread
	totals        series
	discoveryTime time.Time
}

func newProcessSampler() *processSampler {
	return &processSampler{threads: map[int]*thread{}, totals: series{}}
}

func (s *processSampler) discoverThreads() error {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if roleName := s.findRole(process); roleName != "" {
			// The process may have exited.
			threads, _ := procfs.AllThreads(process.PID)
			for _, found := range threads {
				if s.threads[found.PID] != nil {
					continue
				}
				if file, err := os.Open(fmt.Sprintf("/proc/%d/task/%d/schedstat", process.PID, found.PID)); err == nil {
					s.threads[found.PID] = &thread{roleName: roleName, file: file}
				}
			}
		}
	}
	return err
}

// findRole returns "" for a process without a role.
func (s *processSampler) findRole(process procfs.Proc) string {
	if mainThread := s.threads[process.PID]; mainThread != nil {
		return mainThread.roleName
	}
	if process.PID == os.Getpid() {
		return "sampler"
	}
	arguments, _ := process.CmdLine() // An exited process matches no role.
	for _, candidate := range s.roles {
		if candidate.pattern.MatchString(strings.Join(arguments, " ")) {
			return candidate.name
		}
	}
	return ""
}

// readRoles adds run/ROLE and queue/ROLE, in milliseconds.
func (s *processSampler) readRoles(values series) (err error) {
	if time.Since(s.discoveryTime) >= discoveryInterval {
		s.discoveryTime, err = time.Now(), s.discoverThreads()
	}
	var buffer [128]byte
	for id, sampled := range s.threads {
		length, _ := sampled.file.ReadAt(buffer[:], 0) // The read of a live thread ends with io.EOF.
		fields := strings.Fields(string(buffer[:length]))
		if len(fields) < len(sampled.nanoseconds) {
			_ = sampled.file.Close()
			delete(s.threads, id)
			continue
		}
		for index, prefix := range []string{"run/", "queue/"} {
			nanoseconds, _ := strconv.ParseFloat(fields[index], 64)
			s.totals[prefix+sampled.roleName] += nanoseconds - sampled.nanoseconds[index]
			sampled.nanoseconds[index] = nanoseconds
		}
	}
	for name, nanoseconds := range s.totals {
		values[name] = math.Round(nanoseconds / 1e6)
	}
	return err
}
