package broker_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/model/kv"
)

func TestLeafHoldsOnlyTheGrantsOfItsUsers(t *testing.T) {
	w, member, leaf := startGrantedChain(t, broker.Config{})
	grants := []kv.Grant{writableGrant}
	for user := range uint32(3) {
		grants = append(grants, kv.Grant{User: testUser + 1 + user, Prefix: "shared/"})
	}
	member.setGrants(grants...)
	member.write("own/a", "1", "shared/a", "2")
	w.Run(time.Second)
	requireUsers := func(subject string, expected ...bool) {
		t.Helper()
		w.Run(time.Second)
		for index, isExpected := range expected {
			if user := uint32(testUser + index); leaf.GetPolicy().GetAccess(user).HasGrants() != isExpected {
				t.Errorf("%s, the leaf has grants of user %d: %t, expected %t", subject, user, !isExpected, isExpected)
			}
		}
	}
	connect := func(user uint32) *testClient {
		t.Helper()
		c, err := w.dialAs(user, 0)
		if err != nil {
			t.Fatalf("connecting as user %d: %v", user, err)
		}
		return c
	}
	requireUsers("without a client", false, false, false, false)

	lasting, brief := connect(testUser), connect(testUser+1)
	brief.expectValues(brief.sendRead(atLeast(0), "shared/a"), "2")
	brief.conn.Close()
	requireUsers("after two users", true, true, false, false)

	w.Run(2 * time.Minute)
	connect(testUser + 2)
	requireUsers("after one has left", true, false, true, false)
	lasting.expectValues(lasting.sendRead(atLeast(0), "own/a"), "1")
	returned := connect(testUser + 1)
	returned.expectValues(returned.sendRead(atLeast(0), "shared/a"), "2")
	_ = returned.expectError(returned.sendRead(atLeast(0), "own/a"), kv.CodePermissionDenied)
}
