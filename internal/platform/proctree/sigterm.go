package proctree

import (
	"context"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
)

// sigtermSender sends one SIGTERM to each process of a tree, as if at one instant: it stops them all first.
// So every later process was created by one that had the signal, and is a step of its response.
type sigtermSender struct {
	tree *Tree
	// signaled has the process IDs, and the negated group IDs, that have had SIGTERM.
	signaled map[int]bool
	// hiddenCandidates is the result of getCandidates while the tree was stopped.
	hiddenCandidates map[int]bool
}

// HasSentSIGTERM changes to true while Terminate has the tree stopped, so it orders the processes' actions and their SIGTERM.
func (t *Tree) HasSentSIGTERM() bool { return t.hasSentSIGTERM.Load() }

func (s *sigtermSender) signalTree(ctx context.Context) {
	stopper := treeStopper{states: map[int]*stopState{}}
	defer stopper.continueProcesses()
	var isNested map[int]bool
	processes := stopper.stopProcesses(ctx, func() []procfs.ProcStat {
		processes := s.tree.listProcesses()
		isNested = findNestedTargets(processes)
		return slices.DeleteFunc(processes, func(process procfs.ProcStat) bool { return isNested[process.PID] })
	})
	s.hiddenCandidates = s.tree.hidden.getCandidates()
	s.tree.hasSentSIGTERM.Store(true)
	var targets []int
	for _, process := range processes {
		target := s.tree.findTarget(process)
		if isNested[target] {
			target = process.PID
		}
		if !s.signaled[target] {
			_ = syscall.Kill(target, syscall.SIGTERM)
			targets = append(targets, target)
		}
		s.signaled[target], s.signaled[process.PID] = true, true
	}
	// The job may be suspended, including its hidden processes and those that the stopper has not reached.
	stopper.order = append(targets, stopper.order...)
}

// signalRevealedProcesses takes a result of listProcesses. It signals those that existed at signalTree, but had a hidden ancestor or were hidden.
func (s *sigtermSender) signalRevealedProcesses(processes []procfs.ProcStat) {
	if len(s.hiddenCandidates) == 0 {
		return
	}
	isNested := findNestedTargets(processes)
	for _, process := range processes {
		if s.hiddenCandidates[process.PID] && !isNested[process.PID] && !s.signaled[process.PID] && !s.signaled[-process.PGRP] {
			s.signaled[process.PID] = true
			_ = syscall.Kill(process.PID, syscall.SIGTERM)
			_ = syscall.Kill(process.PID, syscall.SIGCONT)
		}
	}
}
