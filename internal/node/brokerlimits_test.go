package node

import (
	"fmt"
	"runtime"
	"testing"

	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/transport"
)

func TestOnlyDedicatedRelayPollsAndHasSeveralLoops(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	for _, test := range []struct {
		name                                 string
		isDedicated                          bool
		childCount, cpuCount, requestedCount int
		expectedCount                        int
		expectedMode                         transport.WaitMode
	}{
		{"leaf1", true, 400, 8, 3, 1, transport.WaitPark},
		{"relay", false, 400, 8, 0, 1, transport.WaitPark},
		{"relay", false, 400, 8, 7, 7, transport.WaitPark},
		{"relay", true, 128, 8, 0, 1, transport.WaitPoll},
		{"relay", true, 400, 8, 0, 4, transport.WaitPoll},
		{"relay", true, 400, 5, 0, 2, transport.WaitPoll},
	} {
		file := config.File{
			Format: config.Format, StoreID: config.NewStoreID().String(), Fanout: new(1000), Members: []config.Member{{Name: "member", Address: "member:1"}},
			Brokers: []config.BrokerRange{
				{Names: "relay", Group: "all", IsDedicated: test.isDedicated}, {Names: fmt.Sprintf("leaf[1-%d]", test.childCount), Group: "all"},
			},
		}
		cluster, err := file.Resolve()
		if err != nil {
			t.Fatal(err)
		}
		self, _ := cluster.FindBroker(test.name)
		resources := (&BrokerOptions{LoopCount: test.requestedCount}).planResources(self, test.cpuCount)
		if resources.loopCount != test.expectedCount || resources.getWaitMode() != test.expectedMode {
			t.Errorf("%+v: got %d loops with wait mode %d", test, resources.loopCount, resources.getWaitMode())
		}
	}
}
