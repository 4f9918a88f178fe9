package cli

import (
	"fmt"
	"maps"
	"os/user"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/node/config"
)

// topOutput is what the top command prints.
type topOutput struct {
	DurationSeconds float64        `json:"duration_seconds"`
	Order           string         `json:"sort"`
	Total           usageRates     `json:"total"`
	Users           []usageRowJSON `json:"users"`
	Prefixes        []usageRowJSON `json:"prefixes"`
	// MaxOmittedRate is the larger usage.Summary.MaxError of the two lists, a second.
	MaxOmittedRate    float64           `json:"max_omitted_rate"`
	MeasuredCount     int               `json:"measured_broker_count"`
	UnansweredBrokers []string          `json:"unanswered_brokers"`
	UnansweredMembers map[string]string `json:"unanswered_members"`
}

type usageRates struct {
	Requests      float64 `json:"requests_per_second"`
	Commits       float64 `json:"commits_per_second"`
	ReceivedBytes float64 `json:"received_bytes_per_second"`
	SentBytes     float64 `json:"sent_bytes_per_second"`
}

type usageRowJSON struct {
	// Prefix is nil for a user, and for a prefix that is not UTF-8. User is nil for a prefix that several use.
	Prefix       *string `json:"prefix,omitempty"`
	PrefixBase64 []byte  `json:"prefix_base64,omitempty"`
	User         *uint32 `json:"user"`
	usageRates
	BrokerCount   int    `json:"broker_count"`
	BusiestBroker string `json:"busiest_broker"`

	name string
}

func convertUsage(cluster *config.Cluster, query *usage.Query, result *survey.UsageResult, rowLimit int) topOutput {
	seconds := query.Window.Seconds()
	output := topOutput{
		DurationSeconds: seconds, Order: metricNames[query.Order], Total: computeRates(result.Users.Total, seconds),
		Users: convertUsageRows(result.Users.Rows, seconds, rowLimit), Prefixes: convertUsageRows(result.Keys.Rows, seconds, rowLimit),
		MaxOmittedRate:    float64(max(result.Users.MaxError, result.Keys.MaxError)) / seconds,
		UnansweredBrokers: []string{}, UnansweredMembers: map[string]string{},
	}
	for index := range output.Prefixes {
		row := &output.Prefixes[index]
		if text, data := splitByEncoding(row.name); data == nil {
			row.Prefix = &text
		} else {
			row.PrefixBase64 = data
		}
	}
	for name, err := range result.MemberErrors {
		output.UnansweredMembers[name] = err.Error()
	}
	isMeasured := map[string]bool{}
	for _, name := range result.AnsweredBrokers {
		isMeasured[name] = true
	}
	output.MeasuredCount = len(isMeasured)
	for _, broker := range cluster.Brokers {
		if !isMeasured[broker.Name] {
			output.UnansweredBrokers = append(output.UnansweredBrokers, broker.Name)
		}
	}
	return output
}

func computeRates(counts usage.Counts, seconds float64) usageRates {
	return usageRates{
		float64(counts[usage.Requests]) / seconds, float64(counts[usage.Commits]) / seconds,
		float64(counts[usage.ReceivedBytes]) / seconds, float64(counts[usage.SentBytes]) / seconds,
	}
}

func convertUsageRows(rows []usage.Row, seconds float64, rowLimit int) []usageRowJSON {
	converted := make([]usageRowJSON, min(len(rows), rowLimit))
	for index := range converted {
		row := &rows[index]
		converted[index] = usageRowJSON{usageRates: computeRates(row.Counts, seconds), BrokerCount: int(row.BrokerCount), BusiestBroker: row.BusiestBroker, name: row.Name}
		if row.User != usage.SeveralUsers {
			converted[index].User = &row.User
		}
	}
	return converted
}

// formatUsage returns tab-separated lines.
func formatUsage(output topOutput) string {
	const rateColumns = "REQUESTS/S\tCOMMITS/S\tRECEIVED/S\tSENT/S\tBROKERS\n"
	var text strings.Builder
	fmt.Fprintf(&text, "measured\t%d of %d brokers, for %gs\n", output.MeasuredCount,
		output.MeasuredCount+len(output.UnansweredBrokers), output.DurationSeconds)
	if names := output.UnansweredBrokers; len(names) > 0 {
		fmt.Fprintf(&text, "no answer\t%d: %s\n", len(names), abbreviateHostList(names))
	}
	text.WriteString(formatMemberErrors(output))
	if output.MaxOmittedRate > 0 {
		fmt.Fprintf(&text, "omitted\tsmall rows were dropped, so the sort column (%s) can be up to %s too low\n", output.Order, formatRate(output.MaxOmittedRate))
	}
	text.WriteString("\nUSER\t" + rateColumns)
	for _, row := range output.Users {
		fmt.Fprintf(&text, "%s\t%s\t%s\n", describeUser(row.User), formatRates(row.usageRates), formatBusiestBroker(row.BusiestBroker, row.BrokerCount))
	}
	fmt.Fprintf(&text, "(total)\t%s\t-\n\nPREFIX\tUSER\t%s", formatRates(output.Total), rateColumns)
	for _, row := range output.Prefixes {
		prefix := quoteIfNeeded(row.name)
		if prefix == "" {
			prefix = `""`
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", prefix, describeUser(row.User), formatRates(row.usageRates), formatBusiestBroker(row.BusiestBroker, row.BrokerCount))
	}
	return text.String()
}

func formatMemberErrors(output topOutput) string {
	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(output.UnansweredMembers)) {
		fmt.Fprintf(&lines, "no answer\tmember %s: %s\n", name, output.UnansweredMembers[name])
	}
	return lines.String()
}

func formatRates(rates usageRates) string {
	return strings.Join([]string{
		formatRate(rates.Requests), formatRate(rates.Commits), humanize.IBytes(uint64(rates.ReceivedBytes)), humanize.IBytes(uint64(rates.SentBytes)),
	}, "\t")
}

func formatRate(rate float64) string {
	if rate < 10 {
		return fmt.Sprintf("%.2g", rate)
	}
	return fmt.Sprintf("%.0f", rate)
}

// describeUser returns the ID, with its name if this machine knows one.
func describeUser(id *uint32) string {
	if id == nil {
		return "(several)"
	}
	text := strconv.FormatUint(uint64(*id), 10)
	if account, err := user.LookupId(text); err == nil {
		return fmt.Sprintf("%s (%s)", text, quoteIfNeeded(account.Username))
	}
	return text
}

func formatBusiestBroker(name string, brokerCount int) string {
	if brokerCount > 1 {
		return fmt.Sprintf("%s and %d more", quoteIfNeeded(name), brokerCount-1)
	}
	return quoteIfNeeded(name)
}
