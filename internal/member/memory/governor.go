package memory

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/platform/slab"
	"holloway.example/rootcast/internal/state/history"
)

// refreshInterval separates the readings of the limits, which can change while the member runs.
const refreshInterval = time.Second

// openingInterval separates the checks of the heap while the store is opened. A load of tables allocates less than a step meanwhile.
const openingInterval = 5 * time.Millisecond

// fragmentedRefreshCount separates the collections of a member whose quota fragmentation has lowered.
// Only a collection frees deleted nodes, and deletions allocate too little to start one.
const fragmentedRefreshCount = 5

// The reserve is refilled whenever the tree has grown by 1/refillDivisor.
const refillDivisor = 16

// Under an advisory limit, the last export is aborted only once a limit of the kernel has fewer than abortSteps steps free.
// The member exits below exitSteps.
const abortSteps, exitSteps = 8, 4

// A shortage advances a required export by pacingFactor steps at a time. It completes it if the slabs exceed their budget by maxExcessSteps.
const pacingFactor, maxExcessSteps = 2, 2

// Options configures a Governor.
type Options struct {
	MemberName string
	// LimitBytes is the operator's limit, or zero.
	LimitBytes uint64
	// LocalMemberCount is the number of members on this machine.
	LocalMemberCount int
	// OnExhausted is called if the current state alone does not fit. It must end the process.
	OnExhausted func(error)
}

// Governor applies the limit to the Go runtime, the slabs and the history. A process has one. It is safe for concurrent use.
//
// The quota leaves spare room for nodes. Whatever retains old ones is given up when they pass
// their budget: first garbage, then the history, and then the newest export. A required export is advanced instead.
type Governor struct {
	options Options
	// maxHeapBytes is GOMEMLIMIT.
	maxHeapBytes uint64
	current      atomic.Pointer[assessment]
	history      atomic.Pointer[history.History]

	// checkedBytes is the size of the slabs at the last check for exhaustion, and peakBytes the largest at any shortage. They belong to relieveShortage.
	checkedBytes, peakBytes uint64

	exports exportList
}

// assessment is the result of one reading of the limits.
type assessment struct {
	budget
	selected limit
	limit    kv.MemoryLimit
}

func (a *assessment) isFragmented() bool { return a.limit.QuotaBytes < a.computeQuota(0) }

// StartGovernor returns a Governor that follows the limits until ctx ends.
func StartGovernor(ctx context.Context, options Options) (*Governor, error) {
	limits, err := readLimits()
	if len(limits) == 0 {
		return nil, fmt.Errorf("read the memory limit: %w", err)
	} else if err != nil {
		slog.Warn("a memory limit is unreadable; set --memory-limit if it is the smallest", "error", err)
	}
	g := &Governor{options: options, maxHeapBytes: uint64(debug.SetMemoryLimit(-1))}
	g.applyLimits(limits)
	go g.followLimits(ctx, err != nil)
	go g.maintainReserve(ctx)
	go g.followOpening(ctx)
	return g, nil
}

func (g *Governor) followLimits(ctx context.Context, hasStartedWithError bool) {
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for refreshCount := 1; ctx.Err() == nil; refreshCount++ {
		if refreshCount%fragmentedRefreshCount == 0 && g.current.Load().isFragmented() {
			tree.Reclaim()
		}
		// A new error, such as a lack of file descriptors, must not lift a limit.
		if limits, err := readLimits(); err == nil || hasStartedWithError && len(limits) > 0 {
			g.applyLimits(limits)
		}
		<-ticker.C
	}
}

// followOpening runs until SetHistory. The quotas may have followed a higher limit, so a checkpoint or a log may have more leases than fit.
func (g *Governor) followOpening(ctx context.Context) {
	ticker := time.NewTicker(openingInterval)
	defer ticker.Stop()
	for ; ctx.Err() == nil && g.history.Load() == nil; <-ticker.C {
		g.checkOpening(g.current.Load())
	}
}

// checkOpening ends the member if the heap and the slabs together exceed their budget, and a limit of the kernel has less than a step free.
func (g *Governor) checkOpening(current *assessment) {
	liveBytes := readLiveHeapBytes()
	usedBytes := liveBytes + slab.ReadUsage().OccupiedBytes
	// relieveShortage decides for a store whose heap is of an ordinary size.
	if liveBytes <= current.heapBytes/2 || current.hasRoomForTables() {
		return
	}
	if short, isShort := findShortLimit(current.stepBytes); isShort {
		g.reportExhaustion(usedBytes, short)
	}
}

// maintainReserve makes the pages that a peak needs at once resident before it, since their first use is slow on a new virtual machine.
// It follows only the growth of the tree, so a peak that takes the reserve does not refill it. See journal/cold-memory.md.
func (g *Governor) maintainReserve(ctx context.Context) {
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for filledTreeBytes := uint64(0); ctx.Err() == nil; <-ticker.C {
		snapshots := g.history.Load()
		if snapshots == nil {
			continue
		}
		if treeBytes := snapshots.MeasureNewestTree(); treeBytes > filledTreeBytes+filledTreeBytes/refillDivisor {
			filledTreeBytes = treeBytes
			slab.FillReserve(g.current.Load().computeReserve(treeBytes, slab.ReadUsage().OccupiedBytes))
		}
	}
}

func (g *Governor) applyLimits(limits []limit) {
	selected := selectLimit(limits, g.options)
	// Threads come and go, and each change of the quota takes a log entry.
	availableBytes := selected.getAvailableBytes()
	next := &assessment{selected: selected, budget: divideLimit(availableBytes - availableBytes%max(selected.totalBytes/64, 1))}
	next.limit = kv.MemoryLimit{
		Member: g.options.MemberName, Cause: selected.cause, Bytes: max(selected.totalBytes, 1),
		QuotaBytes: next.computeQuota(slab.MeasureStrandedBytes(next.computeGrowthFactor())), LeaseQuotaBytes: next.leaseQuotaBytes,
	}
	if next.isFragmented() {
		next.limit.Cause += ", partly lost to fragmentation, which a restart ends"
	}
	if previous := g.current.Swap(next); previous == nil || previous.limit.Bytes != next.limit.Bytes {
		slog.Info("found the memory limit", "bytes", next.limit.Bytes, "cause", selected.cause, "quota_bytes", next.limit.QuotaBytes)
		if next.limit.Bytes < MinLimitBytes {
			slog.Warn("the memory limit is too small for large commits and for heavy load", "bytes", next.limit.Bytes, "min_bytes", MinLimitBytes)
		}
	}
	g.limitHeap(next)
	slab.SetLimit(&slab.Limit{Bytes: next.nodeBytes + next.stepBytes, StepBytes: next.stepBytes, OnExceeded: g.relieveShortage})
	if snapshots := g.history.Load(); snapshots != nil {
		snapshots.SetMemory(next.describeHistoryMemory())
	}
}

// limitHeap makes the heap yield to a store that is larger than the quota, so that it can still be opened and reduced.
func (g *Governor) limitHeap(current *assessment) {
	usage := slab.ReadUsage()
	slabBytes := usage.OccupiedBytes
	if current.selected.isRlimit {
		slabBytes = usage.MappedBytes
	}
	excessBytes := slabBytes - min(current.nodeBytes, slabBytes)
	if current.selected.isRlimit && g.history.Load() == nil {
		// The size of a store that is being opened is unknown, and what its replay maps for the heap never serves the slabs.
		excessBytes = current.heapBytes
	}
	heapBytes := current.heapBytes - min(excessBytes, current.heapBytes*3/4)
	// The runtime's limit is soft, and large objects fragment its address space. An rlimit counts all of that, which large commits
	// raise to 1.7 times the heap's peak. So the limit is then halved, but stays a quarter above the live heap.
	if current.selected.isRlimit && g.history.Load() != nil {
		heapBytes = min(heapBytes, max(current.heapBytes/2, readLiveHeapBytes()*5/3))
	}
	debug.SetMemoryLimit(int64(min(heapBytes*3/4, g.maxHeapBytes)))
}

// SetHistory names the history to bound, once the store is open.
func (g *Governor) SetHistory(snapshots *history.History) {
	current := g.current.Load()
	snapshots.SetMemory(current.describeHistoryMemory())
	g.history.Store(snapshots)
	g.limitHeap(current)
}

// GetLimit implements member.Memory.
func (g *Governor) GetLimit() kv.MemoryLimit { return g.current.Load().limit }

// CheckImport implements member.Memory.
func (g *Governor) CheckImport() error {
	current := g.current.Load()
	if !current.hasRoomForImport() {
		if tree.Reclaim(); !current.hasRoomForImport() {
			return fmt.Errorf("the data does not fit: %s, which has room for %d MiB", current.limit, current.nodeBytes>>20)
		}
	}
	return nil
}

func readLiveHeapBytes() uint64 { return readRuntimeMetric("/gc/heap/live:bytes") }

func (b budget) hasRoomForImport() bool {
	return slab.ReadUsage().OccupiedBytes <= b.nodeBytes && b.hasRoomForTables()
}

// hasRoomForTables lets the heap, which has the leases and their keys, use what the nodes leave free. It needs a quarter more than is live.
func (b budget) hasRoomForTables() bool {
	return slab.ReadUsage().OccupiedBytes+readLiveHeapBytes()*5/4 <= b.nodeBytes+b.heapBytes
}

func (b budget) fitsAfterCollection() bool {
	tree.Reclaim()
	return slab.ReadUsage().OccupiedBytes <= b.nodeBytes
}

// relieveShortage runs within the allocation of a node, one call at a time.
func (g *Governor) relieveShortage() {
	current := g.current.Load()
	if current.fitsAfterCollection() {
		return
	}
	if snapshots := g.history.Load(); snapshots != nil &&
		(snapshots.ReleaseWindow() && current.fitsAfterCollection() || snapshots.ReleaseSnapshots() && current.fitsAfterCollection()) {
		return
	}
	// The oldest export continues while it can, so that exports do not starve each other.
	for g.exports.abortNewest(1) {
		if current.fitsAfterCollection() {
			return
		}
	}
	g.limitHeap(current)
	short, isShort := findShortLimit(abortSteps * current.stepBytes)
	if !isShort && current.selected.isAdvisory {
		g.exports.advanceRequired(1, int(current.stepBytes)*pacingFactor)
	} else if !g.exports.abortNewest(0) || !current.fitsAfterCollection() {
		g.advanceExports(current)
	}
	// An rlimit has counted the slabs since their first use, so a tree that replaces a dropped one needs nothing up to that size.
	if isGrowing := g.recordPeak(slab.ReadUsage().OccupiedBytes); isShort && (isGrowing || !short.isRlimit) {
		g.checkExhaustion(current)
	}
}

// advanceExports advances the required exports until they have freed enough nodes for the allocations up to the next
// shortage. So commits slow down to the pace of the disk, in short waits. Scattered frees empty no slab, so it counts the nodes.
func (g *Governor) advanceExports(current *assessment) {
	startBytes := slab.ReadStats().LiveBytes
	for g.exports.advanceRequired(0, int(current.stepBytes)*pacingFactor) {
		tree.Reclaim()
		if slab.ReadStats().LiveBytes+current.stepBytes <= startBytes && slab.ReadUsage().OccupiedBytes <= current.nodeBytes+maxExcessSteps*current.stepBytes {
			return
		}
	}
}

// recordPeak reports whether occupiedBytes exceeds every earlier argument.
func (g *Governor) recordPeak(occupiedBytes uint64) (isNew bool) {
	isNew, g.peakBytes = occupiedBytes > g.peakBytes, max(g.peakBytes, occupiedBytes)
	return isNew
}

// checkExhaustion ends the member if its slabs still grow near a limit of the kernel. Reusing their slots needs no memory.
func (g *Governor) checkExhaustion(current *assessment) {
	occupiedBytes := slab.ReadUsage().OccupiedBytes
	if g.checkedBytes = min(g.checkedBytes, occupiedBytes); occupiedBytes < g.checkedBytes+current.stepBytes/2 {
		return
	}
	g.checkedBytes = occupiedBytes
	debug.FreeOSMemory()
	if short, isShort := findShortLimit(exitSteps * current.stepBytes); isShort {
		g.reportExhaustion(occupiedBytes, short)
	}
}

func (g *Governor) reportExhaustion(dataBytes uint64, short limit) {
	g.options.OnExhausted(fmt.Errorf("out of memory: the store's data has taken %d MiB so far, and %s. Nothing was lost: "+
		"start the member with a higher limit. If the other members serve, you can instead delete data, "+
		"and start it with an empty data directory", dataBytes>>20,
		kv.MemoryLimit{Member: g.options.MemberName, Cause: short.cause, Bytes: short.totalBytes}))
}

// findShortLimit returns a limit of the kernel that has less than freeBytes free.
func findShortLimit(freeBytes uint64) (limit, bool) {
	limits, _ := readLimits()
	for _, candidate := range limits {
		if candidate.usedBytes+freeBytes > candidate.totalBytes {
			return candidate, true
		}
	}
	return limit{}, false
}
