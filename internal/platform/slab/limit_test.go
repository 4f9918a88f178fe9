package slab

import "testing"

func TestLimitCallbackCanStopGrowth(t *testing.T) {
	const stepBytes = 4 * slabBytes
	var blocks []Block
	freeBlocks := func() {
		for _, block := range blocks {
			Free(block)
		}
		blocks = nil
	}
	limitBytes, callCount := ReadUsage().OccupiedBytes+20*slabBytes, 0
	SetLimit(&Limit{Bytes: limitBytes, StepBytes: stepBytes, OnExceeded: func() {
		if occupiedBytes := ReadUsage().OccupiedBytes; occupiedBytes < limitBytes {
			t.Errorf("the callback ran at %d bytes, within the limit of %d", occupiedBytes, limitBytes)
		}
		callCount++
		freeBlocks()
	}})
	defer SetLimit(nil)
	defer freeBlocks()
	for range 1000 {
		_, block := allocateBlock(MaxBytes)
		blocks = append(blocks, block)
		if occupiedBytes := ReadUsage().OccupiedBytes; occupiedBytes > limitBytes+stepBytes {
			t.Fatalf("%d bytes are occupied, expected at most %d", occupiedBytes, limitBytes+stepBytes)
		}
	}
	if callCount < 5 || callCount > 15 {
		t.Errorf("the callback ran %d times, expected about once for every 20 of 250 slabs", callCount)
	}
}

// The callback leaves a block in each slab, and so empties no slab.
func TestScatteredFreesStopGrowthPastTheLimit(t *testing.T) {
	const stepBytes, size = 4 * slabBytes, 1024
	var retained, garbage []Block
	freeGarbage := func() {
		for _, block := range garbage {
			Free(block)
		}
		garbage = nil
	}
	defer func() {
		garbage = append(garbage, retained...)
		freeGarbage()
	}()
	initialBytes := ReadUsage().OccupiedBytes
	SetLimit(&Limit{StepBytes: stepBytes, OnExceeded: freeGarbage})
	defer SetLimit(nil)
	for index := range 100 * stepBytes / size {
		if _, block := allocateBlock(size); index%100 == 0 {
			retained = append(retained, block)
		} else {
			garbage = append(garbage, block)
		}
	}
	// The retained blocks take one step.
	if addedBytes := ReadUsage().OccupiedBytes - initialBytes; addedBytes > 3*stepBytes {
		t.Errorf("the slabs grew by %d bytes, expected at most %d", addedBytes, 3*stepBytes)
	}
}

func TestStrandedBytesExcludeSlotsForACopy(t *testing.T) {
	const size, count = 1024, 32 * slabBytes / 1024
	for keepInterval, expectedBytes := range map[int]int{1: 0, 2: 0, 4: count * size / 2} {
		initialBytes, blocks := int(MeasureStrandedBytes(2)), make([]Block, count)
		for index := range blocks {
			_, blocks[index] = allocateBlock(size)
		}
		for index, block := range blocks {
			if index%keepInterval != 0 {
				Free(block)
			}
		}
		if addedBytes := int(MeasureStrandedBytes(2)) - initialBytes; max(addedBytes-expectedBytes, expectedBytes-addedBytes) > 2*slabBytes {
			t.Errorf("keeping one block in %d strands %d bytes, expected about %d", keepInterval, addedBytes, expectedBytes)
		}
		for index := 0; index < count; index += keepInterval {
			Free(blocks[index])
		}
	}
}
