package history

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statetest"
)

func requirePinCode(t *testing.T, history *History, version uint64, now time.Duration, expected kv.Code) {
	t.Helper()
	_, err := history.Pin(version, now)
	statetest.RequireEqual(t, fmt.Sprintf("code of Pin(%d)", version), kv.CodeOf(err), expected)
}

func isRetained(history *History, version uint64) bool {
	_, ok := history.Lookup(version)
	return ok
}

func TestSnapshotAgesFromWhenItWasSuperseded(t *testing.T) {
	d, history := newDriver(), New(Limits{})
	requirePinCode(t, history, 0, 0, kv.CodeNotFresh)
	history.Add(d.applyOperations(buildPut("a", "1")), 0)
	history.Expire(time.Hour)
	history.Add(d.applyOperations(buildPut("a", "2")), time.Hour)
	history.Expire(time.Hour + 9*time.Second)
	statetest.RequireEqual(t, "version 1 is retained inside the window", isRetained(history, 1), true)
	history.Expire(time.Hour + 10*time.Second)
	requirePinCode(t, history, 1, 2*time.Hour, kv.CodeSnapshotExpired)
	requirePinCode(t, history, 2, 2*time.Hour, kv.CodeOK)
	requirePinCode(t, history, 3, 2*time.Hour, kv.CodeNotFresh)
}

func TestPinLastsUntilItIsNotRenewed(t *testing.T) {
	d, history := newDriver(), New(Limits{WindowBytes: 1})
	history.Add(d.applyOperations(buildPut("a", "1")), 0)
	requirePinCode(t, history, 1, 0, kv.CodeOK)
	history.Add(d.applyOperations(buildPut("a", "2")), 0)
	history.Add(d.applyOperations(buildPut("a", "3")), 0)
	statetest.RequireEqual(t, "version 2 is retained past WindowBytes", isRetained(history, 2), false)
	requirePinCode(t, history, 1, time.Second, kv.CodeOK)
	history.Expire(wire.PinDuration)
	statetest.RequireEqual(t, "renewed pin is retained", isRetained(history, 1), true)
	history.Expire(wire.PinDuration + time.Second)
	statetest.RequireEqual(t, "expired pin is retained", isRetained(history, 1), false)
}

func TestProtectedVersionsOutlastWindowBytes(t *testing.T) {
	d, history := newDriver(), New(Limits{WindowBytes: 1})
	history.Add(d.applyOperations(buildPut("a", "1")), 0)
	update := d.applyCommits([]kv.Operation{buildPut("b/1", "2")}, []kv.Operation{buildPut("b/2", "3")}, []kv.Operation{buildPrefixDeletion("b/")})
	update.IsProtected = true
	history.Add(update, 0)
	history.Add(d.applyCommits([]kv.Operation{buildPut("a", "5")}, []kv.Operation{buildPut("a", "6")}), 0)
	history.Expire(9 * time.Second)
	content, err := history.Pin(3, 9*time.Second)
	statetest.RequireEqual(t, "error of the pin", err, nil)
	statetest.RequireEqual(t, "key count", content.KeyCount(), 3)
	requirePinCode(t, history, 5, 9*time.Second, kv.CodeSnapshotExpired)
	history.Expire(10 * time.Second)
	requirePinCode(t, history, 2, 10*time.Second, kv.CodeSnapshotExpired)
}

func TestDeletionDoesNotLowerThePinBytes(t *testing.T) {
	d, history := newDriver(), New(Limits{})
	history.Add(d.applyOperations(buildPut("a/1", strings.Repeat("v", 1<<20))), 0)
	requirePinCode(t, history, 1, 0, kv.CodeOK)
	expectedBytes := history.computeLimits().PinBytes
	history.Add(d.applyOperations(buildPrefixDeletion("a/")), 0)
	history.Expire(0)
	statetest.RequireEqual(t, "PinBytes", history.computeLimits().PinBytes, expectedBytes)
}

func TestAdoptedPinNeverDisplacesARequestedOne(t *testing.T) {
	d, history := newDriver(), New(Limits{PinCount: 2})
	for range 4 {
		history.Add(d.applyOperations(buildPut("a", "1")), 0)
	}
	requirePinCode(t, history, 1, 0, kv.CodeOK)
	history.AdoptPins(history.ExtendPins([]PinStatus{{Version: 2, RequestedFor: wire.PinDuration}}, time.Second), time.Second)
	statetest.RequireEqual(t, "pins after the adoption", fmt.Sprint(history.ListPins(time.Second)), "[{1 14s false 0 true} {2 0s false 0 false}]")
	requirePinCode(t, history, 3, time.Second, kv.CodeOK)
	statetest.RequireEqual(t, "pins past PinCount", fmt.Sprint(history.ListPins(time.Second)), "[{1 14s false 0 true} {3 15s false 0 true}]")
}

func TestPinIsChargedForWhatItRetains(t *testing.T) {
	const keyCount = 20_000
	value := strings.Repeat("v", 150)
	formatKey := func(index int) string { return fmt.Sprintf("key/%02d/%05d", index/400, index) }
	tests := map[string]struct {
		buildOperation func(step int) kv.Operation
		isRetained     bool
	}{
		"hot keys":        {func(step int) kv.Operation { return buildPut(formatKey(step%8*2000), value) }, true},
		"hot large value": {func(int) kv.Operation { return buildPut("large", strings.Repeat("x", 20_000)) }, true},
		"new keys":        {func(step int) kv.Operation { return buildPut(fmt.Sprint("new/", step), value) }, true},
		"all keys":        {func(step int) kv.Operation { return buildPut(formatKey(step*10), value) }, false},
		"deletions":       {func(step int) kv.Operation { return buildPrefixDeletion(fmt.Sprintf("key/%02d/", step%50)) }, false},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			d, history := newDriver(), New(Limits{WindowBytes: 1, PinBytes: 1 << 20})
			var operations []kv.Operation
			for index := range keyCount {
				operations = append(operations, buildPut(formatKey(index), value))
			}
			history.Add(d.applyOperations(operations...), 0)
			requirePinCode(t, history, 1, 0, kv.CodeOK)
			for step := range 2000 {
				history.Add(d.applyOperations(test.buildOperation(step)), 0)
			}
			statetest.RequireEqual(t, "pin is retained", isRetained(history, 1), test.isRetained)
		})
	}
}

func TestPinCountIsBounded(t *testing.T) {
	d, history := newDriver(), New(Limits{WindowBytes: 1, PinCount: 8})
	for version := uint64(1); version <= 9; version++ {
		history.Add(d.applyOperations(buildAdd("counter", 1)), time.Duration(version))
		requirePinCode(t, history, version, time.Duration(version), kv.CodeOK)
	}
	statetest.RequireEqual(t, "versions 1 and 2 are retained", []bool{isRetained(history, 1), isRetained(history, 2)}, []bool{false, true})
}

func TestExactVersionsDuringAdd(t *testing.T) {
	d, history := newDriver(), New(Limits{})
	history.Add(d.applyCommits(), 0)
	var readers sync.WaitGroup
	for range 100 {
		update := d.applyCommits(slices.Repeat([][]kv.Operation{{buildAdd("counter", 1)}}, 3)...)
		history.Add(update, 0)
		for range 2 {
			readers.Go(func() {
				pinned, err := history.Pin(update.Version-1, 0)
				if err != nil {
					t.Error(err)
				} else if value, _ := pinned.Value([]byte("counter")); string(value) != fmt.Sprint(update.Version-1) {
					t.Errorf("counter at version %d is %q", update.Version-1, value)
				}
			})
		}
	}
	readers.Wait()
}

func TestPinIsChargedForLargeValuesAmongHotKeys(t *testing.T) {
	const valueCount, valueBytes = 200, 100_000
	d, history := newDriver(), New(Limits{WindowBytes: 1, PinBytes: valueCount * valueBytes / 4})
	for index := range valueCount {
		history.Add(d.applyOperations(buildPut(fmt.Sprint("large/", index), strings.Repeat("x", valueBytes))), 0)
	}
	requirePinCode(t, history, valueCount, 0, kv.CodeOK)
	for index := range valueCount {
		operations := slices.Repeat([]kv.Operation{buildPut("hot", "1")}, 40)
		operations[0] = buildPut(fmt.Sprint("large/", index), "")
		history.Add(d.applyOperations(operations...), 0)
	}
	statetest.RequireEqual(t, "pin is retained", isRetained(history, valueCount), false)
}

func TestPinsAreChargedForEveryLargeValue(t *testing.T) {
	const passCount, valueCount, valueBytes, statusCount = 6, 16, 200_000, 2000
	// The pins that are not the newest retain one pass each.
	d, history := newDriver(), New(Limits{WindowBytes: 1, PinBytes: 3 * valueCount * valueBytes})
	for pass := range uint64(passCount) {
		for index := range valueCount {
			operations := []kv.Operation{buildPut(fmt.Sprint("large/", index), strings.Repeat(fmt.Sprint(pass), valueBytes))}
			for rank := range statusCount {
				operations = append(operations, buildPut(fmt.Sprint("status/", rank), "1"))
			}
			history.Add(d.applyOperations(operations...), time.Duration(pass))
		}
		requirePinCode(t, history, (pass+1)*valueCount, time.Duration(pass), kv.CodeOK)
	}
	statetest.RequireEqual(t, "number of pins", len(history.ListPins(0)), 3)
}

func TestPinIsNotChargedForDeletionsOfNewerData(t *testing.T) {
	const pinCount, keyCount, valueBytes = 10, 500, 2000
	for name, value := range map[string]string{"inline": strings.Repeat("x", valueBytes), "chunked": strings.Repeat("x", 2*valueBytes)} {
		d, history := newDriver(), New(Limits{WindowBytes: 1, PinBytes: 2 * keyCount * uint64(len(value))})
		fillDirectory := func(directory string) {
			var operations []kv.Operation
			for index := range keyCount {
				operations = append(operations, buildPut(fmt.Sprint(directory, index), value))
			}
			history.Add(d.applyOperations(operations...), 0)
		}
		fillDirectory("constant/")
		for range pinCount {
			fillDirectory("temporary/")
			update := d.applyOperations(buildPrefixDeletion("temporary/"))
			history.Add(update, 0)
			requirePinCode(t, history, update.Version, 0, kv.CodeOK)
		}
		statetest.RequireEqual(t, "number of pins with "+name+" values", len(history.ListPins(0)), pinCount)
	}
}

func TestTransientPinsDisplaceNoOtherPin(t *testing.T) {
	d, history := newDriver(), New(Limits{Window: time.Hour, PinCount: 4})
	pinNewVersions := func(now time.Duration) {
		for range 8 {
			update := d.applyOperations(buildAdd("counter", 1))
			history.Add(update, now)
			_, err := history.PinTransiently(update.Version, now)
			statetest.RequireEqual(t, "code of PinTransiently", kv.CodeOf(err), kv.CodeOK)
		}
	}
	pinNewVersions(0)
	_, err := history.PinForHolder(1, nil, 1001, 0)
	statetest.RequireEqual(t, "code of PinForHolder", kv.CodeOf(err), kv.CodeOK)
	history.AdoptPins(history.ExtendPins([]PinStatus{{Version: 2, RequestedFor: wire.PinDuration}}, 0), 0)
	now := wire.PinDuration - time.Second
	pinNewVersions(now)
	pins := history.ListPins(now)
	statetest.RequireEqual(t, "oldest pinned versions", [2]uint64{pins[0].Version, pins[1].Version}, [2]uint64{1, 2})
	now += wire.PinDuration
	history.Expire(now)
	statetest.RequireEqual(t, "pin count after PinDuration", len(history.pins), 0)
}

func TestOrphanedPinsAreEvictedFirst(t *testing.T) {
	d, history := newDriver(), New(Limits{WindowBytes: 1, PinCount: 4})
	var reported []PinStatus
	addVersion := func(now time.Duration) PinStatus {
		update := d.applyOperations(buildAdd("counter", 1))
		history.Add(update, now)
		return PinStatus{Version: update.Version, RequestedFor: wire.PinDuration}
	}
	for range 4 {
		reported = append(reported, addVersion(0))
		history.AdoptPins(history.ExtendPins(reported, 0), 0)
	}
	now := wire.PinDuration
	history.ExtendSilentMemberPins(reported, now-time.Second)
	_, err := history.PinTransiently(addVersion(now).Version, now)
	statetest.RequireEqual(t, "code of PinTransiently", kv.CodeOf(err), kv.CodeOK)
	history.AdoptPins(history.ExtendPins([]PinStatus{addVersion(now)}, now), now)
	addVersion(now)
	history.Expire(now)
	for index, expected := range []bool{false, false, true, true, true, true} {
		statetest.RequireEqual(t, fmt.Sprintf("version %d is retained", index+1), isRetained(history, uint64(index+1)), expected)
	}
}

func TestUserCannotEvictThePinsOfOthers(t *testing.T) {
	const user, otherUser = 1001, 1002
	d, history := newDriver(), New(Limits{Window: time.Hour, PinCount: 8})
	for range 12 {
		history.Add(d.applyOperations(buildAdd("counter", 1)), 0)
	}
	requireCode := func(version uint64, user uint32, now time.Duration, expected kv.Code) {
		t.Helper()
		_, err := history.PinForHolder(version, nil, user, now)
		statetest.RequireEqual(t, fmt.Sprintf("code of PinForHolder(%d, %d)", version, user), kv.CodeOf(err), expected)
	}
	requireCode(1, otherUser, 0, kv.CodeOK)
	for version := uint64(2); version <= 5; version++ {
		requireCode(version, user, time.Second, kv.CodeOK)
	}
	requireCode(6, user, time.Second, kv.CodeOverloaded)
	requireCode(5, user, 2*time.Second, kv.CodeOK)
	requireCode(7, otherUser, 2*time.Second, kv.CodeOK)
	requireCode(6, user, time.Second+wire.PinDuration, kv.CodeOK)
}

func TestPinBecomesTransientWhenItsLastHolderEnds(t *testing.T) {
	const user = 1001
	d, history := newDriver(), New(Limits{WindowBytes: 1, PinCount: 8})
	pinNewVersion := func(holders ...PinHolder) uint64 {
		t.Helper()
		update := d.applyOperations(buildAdd("counter", 1))
		history.Add(update, 0)
		for _, holder := range holders {
			_, err := history.PinForHolder(update.Version, holder, user, 0)
			statetest.RequireEqual(t, "code of PinForHolder", kv.CodeOf(err), kv.CodeOK)
		}
		history.Unpin(update.Version, "first", 0)
		return update.Version
	}
	held := pinNewVersion("first", "second")
	var released uint64
	for range 100 {
		released = pinNewVersion("first")
	}
	history.Add(d.applyOperations(buildAdd("counter", 1)), 0)
	statetest.RequireEqual(t, "ordinary pins", slices.DeleteFunc(history.ListPins(0), func(p PinStatus) bool { return p.IsReleased }),
		[]PinStatus{{held, wire.PinDuration, false, user, true}})
	statetest.RequireEqual(t, "last released version is retained", isRetained(history, released), true)
}

func TestDefaultLimitsFollowTheMemory(t *testing.T) {
	d, history := newDriver(), New(Limits{})
	history.Add(d.applyCommits(), 0)
	history.SetMemory(Memory{LimitBytes: 128 << 30, NodeBytes: 512 << 20})
	statetest.RequireEqual(t, "limits", history.computeLimits(), Limits{10 * time.Second, 256 << 20, 1 << 30, 16384})
	history.Add(&Update{Version: 1 << 20, Tree: d.published}, 0)
	statetest.RequireEqual(t, "window limit at a high rate", history.computeLimits().WindowBytes, 8<<30)
	history.SetMemory(Memory{LimitBytes: 1 << 30, NodeBytes: 512 << 20})
	statetest.RequireEqual(t, "limits", history.computeLimits(), Limits{10 * time.Second, 64 << 20, 448<<20 - windowEntryBytes*7/8, 4096})
}

func TestWindowGrowsAtTheGrowthRate(t *testing.T) {
	const updateBytes, updateInterval, updateVersionCount = 4 << 20, 10 * time.Millisecond, 1000 // 400 MiB/s
	d, history := newDriver(), New(Limits{})
	history.Add(d.applyCommits(), 0)
	var now time.Duration
	requireWindowAfter := func(growthRate uint64, duration time.Duration, expectedMiB uint64) {
		t.Helper()
		history.SetMemory(Memory{LimitBytes: 128 << 30, NodeBytes: 100 << 30, GrowthRate: growthRate})
		for end := now + duration; now < end; now, d.version = now+updateInterval, d.version+updateVersionCount {
			history.Add(&Update{
				Store: 1, PreviousVersion: d.version, Version: d.version + updateVersionCount, Tree: d.published,
				Replaced: tree.Replacement{Bytes: updateBytes - windowEntryBytes},
			}, now)
		}
		if actualMiB := history.windowBytes >> 20; actualMiB > expectedMiB+8 || actualMiB+8 < expectedMiB {
			t.Fatalf("the window has %d MiB at %s, expected about %d", actualMiB, now, expectedMiB)
		}
	}
	requireWindowAfter(1, time.Second, 256)
	requireWindowAfter(30<<20, 20*time.Second, 256+600)
	requireWindowAfter(1<<30, 10*time.Second, 4000)
	// A window that has its memory keeps it, however slow new pages become.
	requireWindowAfter(1, 20*time.Second, 4000)
}

func TestFinishedReadsDisplaceOnlyThoseOfTheirUser(t *testing.T) {
	const user, otherUser = 1001, 1002
	d, history := newDriver(), New(Limits{WindowBytes: 1, PinCount: 8})
	readVersion := func(version uint64, user uint32, now time.Duration) {
		t.Helper()
		_, err := history.PinForRead(version, user, now)
		statetest.RequireEqual(t, fmt.Sprint("code of PinForRead of version ", version), kv.CodeOf(err), kv.CodeOK)
	}
	readNewVersion := func(user uint32, now time.Duration) uint64 {
		history.Add(d.applyOperations(buildAdd("counter", 1)), now)
		readVersion(d.version, user, now)
		return d.version
	}
	ofOtherUser, reused, readOnce := readNewVersion(otherUser, 0), readNewVersion(user, 0), readNewVersion(user, 0)
	readVersion(reused, user, minReuseAge)
	for range 100 {
		readNewVersion(user, 2*minReuseAge)
	}
	statetest.RequireEqual(t, "versions of the other user, read again and read once are retained",
		[]bool{isRetained(history, ofOtherUser), isRetained(history, reused), isRetained(history, readOnce)}, []bool{true, true, false})
}

// BenchmarkFinishedReads adds a version and reads it, while the released pins are at their limit.
func BenchmarkFinishedReads(b *testing.B) {
	d, history := newDriver(), New(Limits{})
	var addTime, pinTime time.Duration
	readNewVersion := func() {
		update := d.applyOperations(buildAdd("counter", 1))
		startTime := time.Now()
		history.Add(update, 0)
		addTime += time.Since(startTime)
		startTime = time.Now()
		if _, err := history.PinForRead(update.Version, 0, 0); err != nil {
			b.Fatal(err)
		}
		pinTime += time.Since(startTime)
	}
	for range minPinCount {
		readNewVersion()
	}
	for addTime, pinTime = 0, 0; b.Loop(); {
		readNewVersion()
	}
	b.ReportMetric(float64(addTime)/float64(b.N), "add-ns/op")
	b.ReportMetric(float64(pinTime)/float64(b.N), "pin-ns/op")
}
