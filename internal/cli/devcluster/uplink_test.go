package devcluster

import (
	"testing"
	"time"
)

func TestUplinkQueuesAllOutputOfOneNode(t *testing.T) {
	network := NewNetwork()
	defer network.Close()
	remove := network.GetUplink("a").SetLimit(time.Hour, 1)
	start := time.Now()
	first, second := network.GetUplink("a").scheduleDeparture(3600), network.GetUplink("a").scheduleDeparture(60)
	if first.time.Sub(start) < 2*time.Hour || second.time.Sub(first.time) != time.Minute {
		t.Errorf("the departures are after %s and %s, expected 2h and 2h1m", first.time.Sub(start), second.time.Sub(start))
	}
	if other := network.GetUplink("b").scheduleDeparture(1); !other.time.IsZero() {
		t.Errorf("the output of another node departs at %s", other.time)
	}
	remove()
	if !second.wait(t.Context()) || !network.GetUplink("a").scheduleDeparture(1).time.IsZero() {
		t.Error("the output is delayed after the removal of the limit")
	}
}
