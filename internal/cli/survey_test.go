package cli

import (
	"strings"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

func TestSurveySummaryCountsEachBrokerState(t *testing.T) {
	text := formatBrokerSurvey(client.BrokerSurvey{Brokers: []client.BrokerStatus{
		{Name: "a", State: kv.BrokerSilent}, {Name: "b", State: kv.BrokerMissing}, {Name: "c", State: kv.BrokerOK}, {Name: "d", State: kv.BrokerOK},
	}})
	if expected := "\nbrokers\t4: 2 ok, 1 silent, 1 missing\n"; !strings.HasPrefix(text, expected) {
		t.Errorf("the survey is %q, expected the prefix %q", text, expected)
	}
}
