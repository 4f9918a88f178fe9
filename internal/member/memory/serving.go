package memory

import "holloway.example/rootcast/internal/model/kv"

const (
	// Each serving loop can hold a largest frame and its copy, whatever its budgets. So there is one for each bytesPerLoop above MinLimitBytes, and one more.
	bytesPerLoop = 512 << 20
	// The input budgets of all loops take 1/inputDivisor of the limit above MinLimitBytes, and their requests 1/pendingDivisor more than minPendingBytes.
	inputDivisor, pendingDivisor = 16, 2
	// These are the bounds of a leaf, which serves the largest commit too.
	minInputBytes, minPendingBytes = 2 << 20, kv.MaxCommitBytes + 8<<20
)

// ServingLimits bounds the heap that the serving loops of a member take for requests. The loops' defaults apply if they are lower.
type ServingLimits struct {
	LoopCount int
	// InputBytes bounds the partly received requests of each loop, and PendingBytes its unanswered ones.
	InputBytes, PendingBytes int
}

// PlanServing returns the limits for at most maxLoopCount loops of a member with limitBytes of memory.
func PlanServing(limitBytes uint64, maxLoopCount int) ServingLimits {
	extraBytes := int(limitBytes - min(limitBytes, MinLimitBytes))
	loopCount := min(1+extraBytes/bytesPerLoop, maxLoopCount)
	return ServingLimits{
		LoopCount: loopCount, InputBytes: max(extraBytes/inputDivisor/loopCount, minInputBytes), PendingBytes: minPendingBytes + extraBytes/pendingDivisor/loopCount,
	}
}
