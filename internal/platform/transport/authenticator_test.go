package transport

import (
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/platform/event"
)

// TestLinksStayAcyclicWhileDepthsChange lets every broker dial every other, so it covers any edit of the cluster file.
func TestLinksStayAcyclicWhileDepthsChange(t *testing.T) {
	const brokerCount, maxDepth, stepCount = 4, 3, 20
	issue, random := newIssuer(t), rand.New(rand.NewPCG(1, 2))
	var authenticators [brokerCount]*Authenticator
	var loops [brokerCount]*Loop
	var endpoints [brokerCount]event.Endpoint
	var depths [brokerCount]int
	for index := range brokerCount {
		depths[index] = 1 + index%maxDepth
		authenticators[index] = NewAuthenticator(issue("server", event.RoleBroker).Credentials(), depths[index])
		loops[index] = startLoop(t, authenticators[index], DefaultLimits())
		endpoints[index] = startTCPListener(t, authenticators[index], event.ServiceStore, Route{loops[index], acceptEcho})
		endpoints[index].IsRelay = true
	}
	type link struct {
		child, parent int
		conn          event.Conn
		replies       *recorder
	}
	checkOpen := func(l *link) bool {
		loops[l.child].PostAndWait(func() { l.conn.Send([]byte("ping")) })
		select {
		case <-l.replies.frames:
			return true
		case err := <-l.replies.errors:
			return err == nil
		}
	}
	var links [brokerCount][brokerCount]*link
	for step := range stepCount {
		for pair := range brokerCount * brokerCount {
			child, parent := pair/brokerCount, pair%brokerCount
			if l := links[child][parent]; l != nil && checkOpen(l) {
				if depths[parent] >= depths[child] {
					t.Fatalf("step %d: the link from depth %d to depth %d stayed open", step, depths[child], depths[parent])
				}
				continue
			}
			l := &link{child: child, parent: parent, replies: newRecorder()}
			loops[child].PostAndWait(func() { l.conn = loops[child].Dial(endpoints[parent], l.replies) })
			isOpen := checkOpen(l)
			if isOpen != (depths[parent] < depths[child]) {
				t.Fatalf("step %d: a new link from depth %d to depth %d has isOpen = %t", step, depths[child], depths[parent], isOpen)
			}
			links[child][parent] = nil
			if isOpen {
				links[child][parent] = l
			}
		}
		changed := random.IntN(brokerCount)
		depths[changed] = 1 + random.IntN(maxDepth)
		authenticators[changed].Update(authenticators[changed].Credentials(), depths[changed])
	}
}
