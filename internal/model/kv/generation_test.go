package kv

import (
	"testing"
	"time"
)

func TestNextGenerationExceedsPreviousWithAnyClock(t *testing.T) {
	for milliseconds, expected := range map[int64]uint64{-5: 101, 100: 101, 500: 500} {
		if actual := ComputeNextGeneration(100, time.UnixMilli(milliseconds)); actual != expected {
			t.Errorf("at time %d the generation is %d, expected %d", milliseconds, actual, expected)
		}
	}
}
