package usage

import "time"

// MaxWindow bounds Query.Window.
const MaxWindow = time.Minute

// Query selects what a Report counts.
type Query struct {
	// Window is the time for which each broker measures its clients' requests. Zero asks for their awaited keys instead.
	Window time.Duration
	// Prefix selects the keys that start with it. Depth is the number of further components in a row's name.
	Prefix string
	Depth  uint8
	Order  Metric
	// User selects one Unix user, unless it is SeveralUsers. For awaited keys it selects nothing, and is the restricted user who asks, or zero.
	User uint32
}

// Report describes a set of brokers.
type Report struct {
	// Users has a row for each user, whose Name is the decimal ID. Keys has rows of prefixes, or of awaited keys.
	Users, Keys Summary
	// AnsweredBrokers names the brokers whose clients were measured.
	AnsweredBrokers []string
	// HasGaps is set if a node did not ask some of its children, or omitted its own waits.
	HasGaps bool
}

// NameSender fills in the name that the report's sender left empty for itself.
func (r *Report) NameSender(sender string) {
	for index, name := range r.AnsweredBrokers {
		if name == "" {
			r.AnsweredBrokers[index] = sender
		}
	}
	for _, rows := range [][]Row{r.Users.Rows, r.Keys.Rows} {
		for index := range rows {
			if rows[index].BusiestBroker == "" {
				rows[index].BusiestBroker = sender
			}
		}
	}
}

// Merger combines the reports of disjoint sets of brokers.
type Merger struct {
	users, keys Table
	merged      Report
}

// NewMerger returns a merger of reports that are ordered by order.
func NewMerger(order Metric) *Merger {
	return &Merger{users: Table{Order: order}, keys: Table{Order: order}}
}

// Add does not retain report.
func (m *Merger) Add(report *Report) {
	m.users.Merge(report.Users)
	m.keys.Merge(report.Keys)
	m.merged.AnsweredBrokers = append(m.merged.AnsweredBrokers, report.AnsweredBrokers...)
	m.merged.HasGaps = m.merged.HasGaps || report.HasGaps
}

// TakeReport empties the merger.
func (m *Merger) TakeReport() Report {
	report := m.merged
	report.Users, report.Keys, m.merged = m.users.TakeSummary(), m.keys.TakeSummary(), Report{}
	return report
}
