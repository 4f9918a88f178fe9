// Package usage summarizes counts by name in bounded memory. Summaries merge in any order. See journal/top.md.
package usage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
)

const (
	// MaxRowCount bounds a Summary.
	MaxRowCount = 256
	// MaxNameBytes is the size to which a name is cut.
	MaxNameBytes = 256
	// maxTableRowCount bounds a Table, which then drops the smaller half.
	maxTableRowCount = 16 * MaxRowCount
	// SeveralUsers is a Row.User that is no Unix user.
	SeveralUsers = math.MaxUint32
)

// Metric is an index in Counts. The values are part of the wire format.
type Metric uint8

// The metrics. Requests includes Commits.
const (
	Requests Metric = iota
	Commits
	ReceivedBytes
	SentBytes
	MetricCount
)

// Counts holds a sum for each Metric.
type Counts [MetricCount]uint64

func (c *Counts) add(other Counts) {
	for metric, count := range other {
		c[metric] += count
	}
}

// Row holds the counts of one user, prefix or key.
type Row struct {
	Name   string
	Counts Counts
	// User is the Unix user of all that was counted, or SeveralUsers.
	User uint32
	// BrokerCount is the number of brokers that contributed. BusiestBroker contributed the most, BusiestCount, to the ordering metric.
	// It is empty until the row has left that broker.
	BrokerCount   uint32
	BusiestBroker string
	BusiestCount  uint64
}

// Summary holds the largest rows by one metric, in descending order.
//
// Invariant: in that metric, the true count of any name exceeds that of its row, or zero, by at most MaxError.
type Summary struct {
	Rows []Row
	// Total includes the rows that were dropped.
	Total    Counts
	MaxError uint64
}

// Table accumulates a Summary. The zero value is empty, and orders by Requests.
type Table struct {
	Order    Metric
	rows     map[string]*Row
	total    Counts
	maxError uint64
}

// Add counts an event of this broker. A table takes either Add or Merge.
func (t *Table) Add(name string, user uint32, counts Counts) {
	t.total.add(counts)
	row := t.addRow(name[:min(len(name), MaxNameBytes)], user, counts)
	row.BrokerCount, row.BusiestCount = 1, row.Counts[t.Order]
}

// Merge adds a summary of other brokers, which has the same order.
func (t *Table) Merge(summary Summary) {
	t.total.add(summary.Total)
	t.maxError += summary.MaxError
	for _, added := range summary.Rows {
		row := t.addRow(added.Name, added.User, added.Counts)
		if row.BrokerCount == 0 || added.BusiestCount > row.BusiestCount {
			row.BusiestBroker, row.BusiestCount = added.BusiestBroker, added.BusiestCount
		}
		row.BrokerCount += added.BrokerCount
	}
}

func (t *Table) addRow(name string, user uint32, counts Counts) *Row {
	row := t.rows[name]
	if row == nil {
		if t.rows == nil {
			t.rows = map[string]*Row{}
		} else if len(t.rows) == maxTableRowCount {
			t.keepLargestRows(maxTableRowCount / 2)
		}
		row = &Row{Name: strings.Clone(name), User: user}
		t.rows[row.Name] = row
	}
	if row.Counts.add(counts); row.User != user {
		row.User = SeveralUsers
	}
	return row
}

// keepLargestRows returns the remaining rows in order.
func (t *Table) keepLargestRows(count int) []*Row {
	rows := slices.SortedFunc(maps.Values(t.rows), func(a, b *Row) int {
		if order := cmp.Compare(b.Counts[t.Order], a.Counts[t.Order]); order != 0 {
			return order
		}
		return cmp.Compare(a.Name, b.Name)
	})
	if len(rows) <= count {
		return rows
	}
	t.maxError += rows[count].Counts[t.Order]
	for _, dropped := range rows[count:] {
		delete(t.rows, dropped.Name)
	}
	return rows[:count]
}

// TakeSummary empties the table.
func (t *Table) TakeSummary() Summary {
	rows := t.keepLargestRows(MaxRowCount)
	summary := Summary{Rows: make([]Row, len(rows)), Total: t.total, MaxError: t.maxError}
	for index, row := range rows {
		summary.Rows[index] = *row
	}
	*t = Table{Order: t.Order}
	return summary
}
