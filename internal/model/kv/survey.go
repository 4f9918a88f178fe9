package kv

// States that a broker can have in a BrokerSurvey.
const (
	// BrokerSilent is connected to its parent, and did not answer in time.
	BrokerSilent = "silent"
	// BrokerMissing is in the cluster file, and is not connected to any node that answered.
	BrokerMissing = "missing"
	BrokerOK      = "ok"
)

// UnknownRelease is the release of a broker that reports none.
const UnknownRelease = "unknown"

// BrokerSurvey describes every broker of the tree.
type BrokerSurvey struct {
	// Brokers lists the worst first: the silent, the missing, and then the others by descending round trip.
	Brokers []BrokerStatus `json:"brokers"`
	// UnsurveyedMembers holds, by member name, why that member's part of the tree is not included.
	UnsurveyedMembers map[string]string `json:"unsurveyed_members,omitempty"`
	// ReleaseCounts counts the brokers with BrokerOK by their Release.
	ReleaseCounts map[string]int `json:"release_counts,omitempty"`
}

// BrokerStatus describes one broker. The numbers are zero unless State is BrokerOK.
type BrokerStatus struct {
	Name    string `json:"name"`
	State   string `json:"state"`
	Release string `json:"release,omitempty"`
	// Parent is the node to which the broker is connected, or else its preferred parent.
	Parent  string `json:"parent"`
	Version uint64 `json:"version"`
	// VersionLag and RoundTripSeconds are sums over the hops from a member. Each parent measures its own hop.
	VersionLag          uint64  `json:"version_lag"`
	RoundTripSeconds    float64 `json:"round_trip_seconds"`
	PendingRequestCount uint64  `json:"pending_requests"`
	// HopSeconds is the round trip from Parent. IsSlow is set if it is clearly above SiblingHopSeconds, the median of Parent's children.
	HopSeconds        float64 `json:"hop_seconds"`
	SiblingHopSeconds float64 `json:"sibling_hop_seconds"`
	IsSlow            bool    `json:"slow"`
}
