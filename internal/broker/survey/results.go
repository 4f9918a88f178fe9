package survey

import (
	"cmp"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/flow"
)

// maxUnlistedBrokers bounds the results of brokers that only a newer revision of the cluster file has.
const maxUnlistedBrokers = 1 << 14

// surveyResults is what a survey has collected.
type surveyResults struct {
	topology Topology
	// brokers holds the brokers that any parent reported, by name.
	brokers map[string]wire.SurveyResult
	// memberErrors holds the members that have not reported all their children, by name.
	memberErrors map[string]error
}

func (r *surveyResults) summarize() kv.BrokerSurvey {
	survey := kv.BrokerSurvey{UnsurveyedMembers: map[string]string{}, ReleaseCounts: map[string]int{}}
	for name, err := range r.memberErrors {
		survey.UnsurveyedMembers[name] = err.Error()
	}
	medians := r.computeSiblingMedians()
	for _, result := range r.brokers {
		status := r.describeResult(result, medians[result.Parent])
		if survey.Brokers = append(survey.Brokers, status); status.State == kv.BrokerOK {
			survey.ReleaseCounts[status.Release]++
		}
	}
	for name, parent := range r.topology.PreferredParents {
		if _, isReported := r.brokers[name]; !isReported {
			survey.Brokers = append(survey.Brokers, kv.BrokerStatus{Name: name, Parent: parent, State: kv.BrokerMissing})
		}
	}
	states := []string{kv.BrokerSilent, kv.BrokerMissing, kv.BrokerOK}
	slices.SortFunc(survey.Brokers, func(a, b kv.BrokerStatus) int {
		return cmp.Or(slices.Index(states, a.State)-slices.Index(states, b.State),
			cmp.Compare(b.RoundTripSeconds, a.RoundTripSeconds), cmp.Compare(a.Name, b.Name))
	})
	return survey
}

func getHopRoundTrip(result wire.SurveyResult) time.Duration {
	return time.Duration(result.RoundTripMicroseconds) * time.Microsecond
}

// computeSiblingMedians returns the lower median of the hops to each parent's children, by the parent's name.
// A slow parent delays all of those alike. For a member with one child, it is over the children of all members.
func (r *surveyResults) computeSiblingMedians() map[string]time.Duration {
	hopsByParent := map[string][]time.Duration{}
	var memberHops []time.Duration
	isMember := func(name string) bool { return r.brokers[name].Name == "" }
	for _, result := range r.brokers {
		if result.State != wire.SurveyAnswered {
			continue
		}
		hopsByParent[result.Parent] = append(hopsByParent[result.Parent], getHopRoundTrip(result))
		if isMember(result.Parent) {
			memberHops = append(memberHops, getHopRoundTrip(result))
		}
	}
	medians := map[string]time.Duration{}
	for parent, hops := range hopsByParent {
		if len(hops) == 1 && isMember(parent) {
			hops = memberHops
		}
		slices.Sort(hops)
		medians[parent] = hops[(len(hops)-1)/2]
	}
	return medians
}

func (r *surveyResults) describeResult(result wire.SurveyResult, siblingMedian time.Duration) kv.BrokerStatus {
	status := kv.BrokerStatus{Name: result.Name, Parent: result.Parent, State: kv.BrokerSilent}
	if result.State == wire.SurveyAnswered {
		status.State, status.Version, status.PendingRequestCount = kv.BrokerOK, result.Version, result.PendingRequestCount
		status.Release = cmp.Or(result.Release, kv.UnknownRelease)
		var microseconds uint64
		// The count ends a cycle, which only false reports can form.
		for hop, count := result, 0; hop.State == wire.SurveyAnswered && count < len(r.brokers); hop, count = r.brokers[hop.Parent], count+1 {
			microseconds += hop.RoundTripMicroseconds
			status.VersionLag += hop.VersionLag
		}
		status.RoundTripSeconds = float64(microseconds) / 1e6
		status.HopSeconds, status.SiblingHopSeconds = getHopRoundTrip(result).Seconds(), siblingMedian.Seconds()
		status.IsSlow = getHopRoundTrip(result) > flow.AddMargin(siblingMedian)
	}
	return status
}
