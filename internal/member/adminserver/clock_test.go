package adminserver

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

func TestLeaderHandsOverOnlyToBetterClock(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	expiry := &kv.Expiry{CertificateStart: now.AddDate(0, 0, -10), Certificate: now.AddDate(1, 0, 0), Authority: now.AddDate(1, 0, 0)}
	// The first member leads.
	for _, test := range []struct {
		offsetDays []int
		expected   string
	}{
		{[]int{0, 0, 0}, ""},
		{[]int{0, 0, 5}, ""},
		{[]int{-5, 0, 0}, "1"},
		{[]int{5, 5, 0, 0, 0}, "2"},
		{[]int{-5, 0}, "1"},
		{[]int{0, -5}, ""},
		{[]int{400, 0}, "1"},
		{[]int{0, 400, 400}, ""},
		{[]int{0, -20, -20}, ""},
		{[]int{-20, -20, 0}, "2"},
	} {
		var members []kv.MemberStatus
		for index, days := range test.offsetDays {
			members = append(members, kv.MemberStatus{Name: fmt.Sprint(index), Role: kv.RoleFollower, Credentials: expiry, UnixTime: now.AddDate(0, 0, days).Unix()})
		}
		members = append(members, kv.MemberStatus{Name: "of release 0.9.0", Role: kv.RoleFollower})
		if actual := findVoterWithBetterClock(members, "0"); actual != test.expected {
			t.Errorf("with offsets %v, the successor is %q, expected %q", test.offsetDays, actual, test.expected)
		}
	}
}
