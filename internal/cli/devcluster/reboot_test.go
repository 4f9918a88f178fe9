package devcluster_test

import (
	"os"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestSingleMemberKeepsDataAfterReboot(t *testing.T) {
	options := devcluster.Options{Directory: testcluster.CreateDirectory(t), MemberCount: 1, BrokerCount: 1}
	f := testcluster.NewFixture(t, testcluster.Start(t, options))
	before := f.CommitOperations(testcluster.Dial(t, f.Brokers...).NewSession(), client.PutOperation("key", []byte("value")))
	testcluster.RequireNoError(t, f.Stop())
	testcluster.RequireNoError(t, os.RemoveAll(f.Members[0].WitnessDirectory))

	session := testcluster.Dial(t, testcluster.Start(t, options).Brokers...).NewSession()
	if after := f.CommitOperations(session, client.PutOperation("other", nil)); after.Store == before.Store {
		t.Errorf("the store kept ID %s without a witness", after.Store)
	}
	if entry, err := session.Get(f.Ctx, "key"); err != nil || string(entry.Value) != "value" {
		t.Errorf("Get = %q, %v; expected the value from before the reboot", entry.Value, err)
	}
}
