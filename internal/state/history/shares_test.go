package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statetest"
)

const heavyUser, lightUser, valueBytes = 1001, 1002, 100_000

// startPinnedHistory returns a history whose pins may retain ten values, and in which lightUser has pinned version 1.
func startPinnedHistory(t *testing.T) (history *History, overwriteValue func(key string, now time.Duration) uint64) {
	d, history := newDriver(), New(Limits{WindowBytes: 1, PinBytes: 10 * valueBytes})
	overwriteValue = func(key string, now time.Duration) uint64 {
		history.Add(d.applyOperations(buildPut(key, strings.Repeat(fmt.Sprintf("%10d", d.version), valueBytes/10))), now)
		history.Expire(now)
		return d.version
	}
	history.Add(d.applyOperations(buildPut("light", "1")), 0)
	_, err := history.PinForHolder(1, nil, lightUser, 0)
	statetest.RequireEqual(t, "code of the light user's pin", kv.CodeOf(err), kv.CodeOK)
	return history, overwriteValue
}

func TestNewPinsPastPinBytesEvictOnlyTheirUsers(t *testing.T) {
	history, overwriteValue := startPinnedHistory(t)
	for range 20 {
		_, err := history.PinForHolder(overwriteValue("heavy", time.Second), nil, heavyUser, time.Second)
		statetest.RequireEqual(t, "code of the heavy user's pin", kv.CodeOf(err), kv.CodeOK)
	}
	if pins := history.ListPins(time.Second); len(pins) > 12 || pins[0].Version != 1 {
		t.Errorf("the member keeps the pins %v, expected version 1 and at most 11 others", pins)
	}
}

func TestWritesOfAnotherUserRefuseNoPin(t *testing.T) {
	history, overwriteValue := startPinnedHistory(t)
	for range 9 {
		_, err := history.PinForHolder(overwriteValue("heavy", time.Second), nil, lightUser, time.Second)
		statetest.RequireEqual(t, "code of the light user's pin", kv.CodeOf(err), kv.CodeOK)
	}
	statetest.RequireEqual(t, "pin count", len(history.ListPins(time.Second)), 10)
}

func TestPinsThatGrowAfterTheirAdmissionEvictOnlyTheirUsers(t *testing.T) {
	history, overwriteValue := startPinnedHistory(t)
	for index := range 20 {
		overwriteValue(fmt.Sprint("heavy/", index), time.Second)
	}
	_, err := history.PinForHolder(overwriteValue("heavy/0", time.Second), nil, heavyUser, time.Second)
	statetest.RequireEqual(t, "code of the heavy user's pin", kv.CodeOf(err), kv.CodeOK)
	for index := range 20 {
		overwriteValue(fmt.Sprint("heavy/", index), time.Second)
	}
	statetest.RequireEqual(t, "pins past PinBytes", fmt.Sprint(history.ListPins(time.Second)), "[{1 14s false 1002 true}]")
}

func TestAdoptedPinsPastPinBytesEvictOnlyTheirUsers(t *testing.T) {
	for _, reader := range []uint32{heavyUser, 0} {
		d, limits := newDriver(), Limits{WindowBytes: 1, PinBytes: 10 * valueBytes}
		serving, adopting := New(limits), New(limits)
		writeAndPin := func(user uint32, now time.Duration) {
			update := d.applyOperations(buildPut("key", strings.Repeat(fmt.Sprintf("%10d", d.version), valueBytes/10)))
			for _, history := range []*History{serving, adopting} {
				history.Add(update, now)
				history.Expire(now)
			}
			_, err := serving.PinForHolder(d.version, nil, user, now)
			statetest.RequireEqual(t, "code of the pin", kv.CodeOf(err), kv.CodeOK)
			_, err = serving.PinForPeer(d.version, now) // A forwarded renewal must not change the reader.
			statetest.RequireEqual(t, "code of the peer's pin", kv.CodeOf(err), kv.CodeOK)
			adopting.AdoptPins(adopting.ExtendPins(serving.ListPins(now), now), now)
		}
		writeAndPin(lightUser, 0)
		for range 20 {
			writeAndPin(reader, time.Second)
		}
		if pins := adopting.ListPins(time.Second); len(pins) > 12 || pins[0].Version != 1 {
			t.Errorf("beside user %d, the member keeps the adopted pins %v, expected version 1 and at most 11 others", reader, pins)
		}
	}
}
