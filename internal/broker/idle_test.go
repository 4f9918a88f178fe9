package broker_test

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/server"
)

func TestOnlyActiveChildGetsFrequentAnnouncements(t *testing.T) {
	const secondCount, writesPerSecond = 10, 100
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	c := w.connect("leaf")
	measureRate := func(writesPerRead int) float64 {
		before := member.server.GetStats().Announcements
		for index := 1; index <= secondCount*writesPerSecond; index++ {
			member.write("key", fmt.Sprint(index))
			if w.Run(time.Second / writesPerSecond); index%writesPerRead == 0 {
				c.sendRead(atLeast(0), fmt.Sprint("absent/", index))
			}
		}
		return float64(member.server.GetStats().Announcements-before) / secondCount
	}
	w.Run(time.Second)
	if rate := measureRate(secondCount*writesPerSecond + 1); rate < 4 || rate > 5 {
		t.Errorf("an idle child got %.1f announcements a second, expected 4 to 5", rate)
	}
	if rate := measureRate(int(writesPerSecond * server.HeartbeatInterval / time.Second)); rate < 10 {
		t.Errorf("an active child got %.1f announcements a second, expected at least 10", rate)
	}
}

func TestIdleChildLearnsOfIsolatedWriteAtOnce(t *testing.T) {
	w := newTestWorld(t)
	member := w.startMember("member", 1)
	w.startBroker("leaf", broker.Config{}, "member")
	c := w.connect("leaf")
	for round := range 5 {
		w.Run(3*time.Second + server.HeartbeatInterval/3)
		member.write("key", fmt.Sprint(round))
		w.Run(20 * time.Millisecond)
		c.expectValues(c.sendRead(atLeast(0), "key"), fmt.Sprint(round))
	}
}
