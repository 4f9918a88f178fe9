package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// maxRowsPerState bounds the brokers of one state in the table. The JSON output has all.
const maxRowsPerState = 10

// formatBrokerSurvey returns tab-separated lines: a summary, and the worst brokers of each state.
func formatBrokerSurvey(survey client.BrokerSurvey) string {
	byState := map[string][]client.BrokerStatus{}
	var rows strings.Builder
	hasOmittedRows := false
	for _, broker := range survey.Brokers {
		byState[broker.State] = append(byState[broker.State], broker)
		switch {
		case len(byState[broker.State]) > maxRowsPerState:
			hasOmittedRows = true
		case broker.State == kv.BrokerOK:
			fmt.Fprintf(&rows, "%s\t%s\t%s\t%s\t%d\t%d\t%d\n", broker.Name, broker.State, broker.Parent,
				formatRoundTrip(broker), broker.Version, broker.VersionLag, broker.PendingRequestCount)
		default:
			fmt.Fprintf(&rows, "%s\t%s\t%s\t-\t-\t-\t-\n", broker.Name, broker.State, broker.Parent)
		}
	}
	answered := byState[kv.BrokerOK]
	text := fmt.Sprintf("\nbrokers\t%d: %d ok, %d silent, %d missing\n", len(survey.Brokers), len(answered),
		len(byState[kv.BrokerSilent]), len(byState[kv.BrokerMissing]))
	if len(answered) > 0 {
		text += fmt.Sprintf("round trip\tmedian %s, p99 %s, largest %s (%s)\n", formatRoundTrip(answered[len(answered)/2]),
			formatRoundTrip(answered[len(answered)/100]), formatRoundTrip(answered[0]), answered[0].Name)
		if last := slices.MaxFunc(answered, func(a, b client.BrokerStatus) int { return cmp.Compare(a.VersionLag, b.VersionLag) }); last.VersionLag > 0 {
			text += fmt.Sprintf("version lag\tlargest %d (%s)\n", last.VersionLag, last.Name)
		}
	}
	text += formatReleases(answered) + formatSlowBrokers(answered)
	for _, name := range slices.Sorted(maps.Keys(survey.UnsurveyedMembers)) {
		text += fmt.Sprintf("not surveyed\tmember %s: %s\n", name, survey.UnsurveyedMembers[name])
	}
	text += "\nBROKER\tSTATE\tPARENT\tROUND TRIP\tVERSION\tLAG\tPENDING\n" + rows.String()
	if hasOmittedRows {
		text += fmt.Sprintf("(at most %d brokers of each state; --json lists all)\n", maxRowsPerState)
	}
	return text
}

// formatReleases returns a tab-separated line for each release. It names the first brokers of all but the most common.
func formatReleases(brokers []client.BrokerStatus) string {
	namesByRelease := map[string][]string{}
	for _, broker := range brokers {
		release := cmp.Or(broker.Release, kv.UnknownRelease)
		namesByRelease[release] = append(namesByRelease[release], broker.Name)
	}
	releases := slices.SortedFunc(maps.Keys(namesByRelease), func(a, b string) int {
		return cmp.Or(len(namesByRelease[b])-len(namesByRelease[a]), cmp.Compare(a, b))
	})
	var lines strings.Builder
	for index, release := range releases {
		names := namesByRelease[release]
		fmt.Fprintf(&lines, "release\t%s: %d", quoteIfNeeded(release), len(names))
		if index > 0 {
			slices.Sort(names)
			fmt.Fprintf(&lines, " (%s)", abbreviateHostList(names))
		}
		lines.WriteString("\n")
	}
	return lines.String()
}

// abbreviateHostList returns about one line of ranges.
func abbreviateHostList(names []string) string {
	const maxListBytes = 80
	count := len(names)
	for count > 1 && len(formatHostList(names[:count])) > maxListBytes {
		count /= 2
	}
	if count < len(names) {
		return fmt.Sprintf("%s and %d more", quoteIfNeeded(formatHostList(names[:count])), len(names)-count)
	}
	return quoteIfNeeded(formatHostList(names))
}

// formatSlowBrokers returns a tab-separated line for each of the first maxRowsPerState slow brokers.
func formatSlowBrokers(brokers []client.BrokerStatus) string {
	slowBrokers := slices.DeleteFunc(slices.Clone(brokers), func(broker client.BrokerStatus) bool { return !broker.IsSlow })
	var lines strings.Builder
	for _, broker := range slowBrokers[:min(len(slowBrokers), maxRowsPerState)] {
		fmt.Fprintf(&lines, "slow broker\t%s: %s from %s, and its siblings' median is %s\n",
			broker.Name, formatSeconds(broker.HopSeconds), broker.Parent, formatSeconds(broker.SiblingHopSeconds))
	}
	if len(slowBrokers) > maxRowsPerState {
		fmt.Fprintf(&lines, "slow brokers\t%d more; --json lists all\n", len(slowBrokers)-maxRowsPerState)
	}
	return lines.String()
}

func formatRoundTrip(broker client.BrokerStatus) string {
	return formatSeconds(broker.RoundTripSeconds)
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(10 * time.Microsecond).String()
}
