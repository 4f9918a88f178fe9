package usage

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The names are uniform, skewed, or distinct except for one that is small at every broker.
func TestMergedCountsAreWithinMaxError(t *testing.T) {
	const relayCount, leavesPerRelay, eventsPerLeaf = 3, 10, 6000
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 1, 1<<20)
	for distribution, drawName := range map[string]func(index int) uint64{
		"few":      func(int) uint64 { return random.Uint64N(MaxRowCount) },
		"uniform":  func(int) uint64 { return random.Uint64N(4 * maxTableRowCount) },
		"zipf":     func(int) uint64 { return zipf.Uint64() },
		"distinct": func(index int) uint64 { return random.Uint64() * uint64(min(index%1000, 1)) },
	} {
		trueCounts, root := map[string]uint64{}, Table{Order: SentBytes}
		for range relayCount {
			relay := Table{Order: SentBytes}
			for range leavesPerRelay {
				leaf := Table{Order: SentBytes}
				for index := range eventsPerLeaf {
					name, size := fmt.Sprint(drawName(index)), 1+random.Uint64N(100)
					trueCounts[name] += size
					if leaf.Add(name, 1, Counts{Requests: 1, SentBytes: size}); len(leaf.rows) > maxTableRowCount {
						t.Fatalf("%s: a table has %d rows", distribution, len(leaf.rows))
					}
				}
				relay.Merge(leaf.TakeSummary())
			}
			root.Merge(relay.TakeSummary())
		}
		summary, counts := root.TakeSummary(), map[string]uint64{}
		for _, row := range summary.Rows {
			counts[row.Name] = row.Counts[SentBytes]
		}
		for name, expected := range trueCounts {
			if counts[name] > expected || counts[name]+summary.MaxError < expected {
				t.Fatalf("%s: %s has count %d with MaxError %d, expected %d", distribution, name, counts[name], summary.MaxError, expected)
			}
		}
		if summary.Total[Requests] != relayCount*leavesPerRelay*eventsPerLeaf || len(summary.Rows) != MaxRowCount ||
			summary.MaxError > summary.Total[SentBytes]/100 || (summary.MaxError == 0) != (distribution == "few") {
			t.Errorf("%s: %d rows, total %v and MaxError %d", distribution, len(summary.Rows), summary.Total, summary.MaxError)
		}
	}
}

func TestRowNamesBusiestBrokerAndOnlyUser(t *testing.T) {
	merger := NewMerger(Requests)
	for index, requestCount := range []uint64{2, 5, 3} {
		var table Table
		table.Add("own/", 7, Counts{Requests: requestCount})
		table.Add("shared/", uint32(index), Counts{Requests: 1})
		report := Report{Keys: table.TakeSummary()}
		report.NameSender(fmt.Sprint("broker", index))
		merger.Add(&report)
	}
	rows := merger.TakeReport().Keys.Rows
	expected := Row{Name: "own/", Counts: Counts{Requests: 10}, User: 7, BrokerCount: 3, BusiestBroker: "broker1", BusiestCount: 5}
	if len(rows) != 2 || rows[0] != expected || rows[1].User != SeveralUsers {
		t.Errorf("rows are %+v, expected %+v and one of several users", rows, expected)
	}
}
