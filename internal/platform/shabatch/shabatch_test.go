package shabatch

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func buildTasks(taskCount int, drawSize func() int) []Task {
	source, tasks := rand.NewChaCha8([32]byte{}), make([]Task, taskCount)
	for index := range tasks {
		tasks[index] = Task{Message: make([]byte, drawSize()), Digest: new([sha256.Size]byte)}
		_, _ = source.Read(tasks[index].Message)
	}
	return tasks
}

func TestDigestsEqualThoseOfStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, maxBytes := range []int{1, 3 * sha256.BlockSize, 2500, 20_000} {
		for _, taskCount := range []int{0, 1, minBusyLanes, laneCount - 1, laneCount, laneCount + 1, 100, maxSortedTasks, 2*maxSortedTasks + 1} {
			tasks := buildTasks(taskCount, func() int { return random.IntN(maxBytes) })
			ComputeDigests(tasks)
			for index, task := range tasks {
				if expected := sha256.Sum256(task.Message); *task.Digest != expected {
					t.Fatalf("task %d of %d has %d bytes and digest %x, expected %x", index, taskCount, len(task.Message), *task.Digest, expected)
				}
			}
		}
	}
}

// BenchmarkComputeDigests hashes messages of the sizes of the tree's leaves.
func BenchmarkComputeDigests(b *testing.B) {
	for _, taskCount := range []int{minBusyLanes - 1, 8, 16, 32, 64, 256} {
		b.Run(fmt.Sprint("tasks=", taskCount), func(b *testing.B) {
			random, totalBytes := rand.New(rand.NewPCG(1, 1)), 0
			tasks := buildTasks(taskCount, func() int { return 500 + random.IntN(1500) })
			for _, task := range tasks {
				totalBytes += len(task.Message)
			}
			b.SetBytes(int64(totalBytes))
			for b.Loop() {
				ComputeDigests(tasks)
			}
		})
	}
}
