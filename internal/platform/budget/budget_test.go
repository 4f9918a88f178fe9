package budget

import (
	"sync"
	"testing"
	"time"
)

// recordingParts is a Loop and a Broker that records what the memory budget asks of them.
type recordingParts struct {
	requestBytes, spareShrinkBytes, cacheShrinkBytes int
	allocations                                      []int
}

func (*recordingParts) PostAndWait(callback func()) { callback() }
func (p *recordingParts) ShrinkBuffers(byteCount int) {
	p.allocations = append(p.allocations, byteCount)
}
func (p *recordingParts) CountRequestBytes() int           { return p.requestBytes }
func (p *recordingParts) ShrinkSpareEntries(byteCount int) { p.spareShrinkBytes = byteCount }
func (p *recordingParts) ShrinkCaches(byteCount int)       { p.cacheShrinkBytes = byteCount }

func newLeafMemoryBudget() (*MemoryBudget, *recordingParts) {
	parts := new(recordingParts)
	a := New(parts)
	a.SetLimits(BrokerLimits(false))
	a.AttachBroker(parts)
	return a, parts
}

func TestEveryPartShrinksForTheGatewayAndRecovers(t *testing.T) {
	a, parts := newLeafMemoryBudget()
	parts.requestBytes = 1 << 20
	// The sizes are in MiB.
	type shares struct {
		requestLimit, bufferLimit, spareShrink, cacheShrink int
		isEntryCacheMinimal                                 bool
	}
	for _, test := range []struct {
		gatewayMebibytes int
		expected         shares
	}{
		{9, shares{20, 44, 24, 10, false}},
		{30, shares{10, 38, 87, 31, true}},
		{50, shares{5, 31, 147, 51, true}},
		{0, shares{20, 53, 0, 1, false}},
	} {
		a.AddGatewayBytes(test.gatewayMebibytes<<20 - a.GetGatewayBytes())
		a.Rebalance(0)
		limitBytes := a.SetBufferBytes(2 << 20)
		actual := shares{a.GetRequestLimit(0) >> 20, limitBytes >> 20, parts.spareShrinkBytes >> 20, parts.cacheShrinkBytes >> 20, a.NeedsMinimalEntryCache()}
		if actual != test.expected {
			t.Errorf("beside a gateway of %d MiB the shares are %+v, expected %+v", test.gatewayMebibytes, actual, test.expected)
		}
	}
}

func TestGatewayLeavesMemoryBesidesTheAdmittedRequests(t *testing.T) {
	a, parts := newLeafMemoryBudget()
	expectLimit := func(expectedMebibytes int) {
		t.Helper()
		if actual := a.GetRequestLimit(0) >> 20; actual != expectedMebibytes {
			t.Fatalf("the request limit is %d MiB, expected %d", actual, expectedMebibytes)
		}
	}
	parts.requestBytes = 10 << 20
	// Requests that take the remaining memory do not raise the limit at the gateway's next change.
	for _, addedBytes := range []int{38 << 20, 2 << 20, -2 << 20, 2 << 20} {
		a.AddGatewayBytes(addedBytes)
		a.Rebalance(0)
		expectLimit(14)
		parts.requestBytes = 14 << 20
	}
	a.SetRequestBytes(0)
	expectLimit(4)
}

func TestBuffersShrinkBelowOneFrameOnlyUnderOverload(t *testing.T) {
	limits := BrokerLimits(false)
	for _, test := range []struct{ gatewayBytes, largeCommandBytes, expectedBytes int }{
		{limits.OverloadBytes, 0, limits.ForwardBytes},
		{limits.OverloadBytes + 1000, 0, limits.ForwardBytes - 1000},
		{limits.OverloadBytes + 1000, 1000, limits.ForwardBytes},
		{10 * limits.OverloadBytes, 0, limits.ForwardBytes / 4},
	} {
		a, _ := newLeafMemoryBudget()
		a.AddGatewayBytes(test.gatewayBytes)
		a.SetLargeCommandBytes(test.largeCommandBytes)
		a.Rebalance(0)
		if limitBytes := a.SetBufferBytes(0); limitBytes != test.expectedBytes {
			t.Errorf("%+v: the buffers have %d bytes", test, limitBytes)
		}
	}
}

func TestWaitingCallersShareARebalance(t *testing.T) {
	a, parts := newLeafMemoryBudget()
	a.gateway.rebalanceMutex.Lock()
	a.AddGatewayBytes(stepBytes)
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() { a.Rebalance(0) })
	}
	// The sleep only makes the callers likely to wait together.
	time.Sleep(10 * time.Millisecond)
	a.gateway.rebalanceMutex.Unlock()
	callers.Wait()
	if len(parts.allocations) != 1 {
		t.Errorf("one change caused %d runs, expected 1", len(parts.allocations))
	}
}

func TestTurnsMeasureTheHeapOnlyAtStepsOrUnderPressure(t *testing.T) {
	const turnCount = 4 * measurementStepBytes / turnBytes
	for _, test := range []struct{ bufferBytes, inputBytes, expectedCount int }{
		{0, 100, 4}, {0, measurementStepBytes, turnCount}, {minPressureBytes, 100, turnCount},
	} {
		a, _ := newLeafMemoryBudget()
		measurementCount := 0
		for range turnCount {
			if a.CountTurn(test.bufferBytes, test.inputBytes); a.grownBytes == 0 {
				measurementCount++
			}
		}
		if measurementCount != test.expectedCount {
			t.Errorf("%+v: %d turns made %d measurements", test, turnCount, measurementCount)
		}
	}
}
