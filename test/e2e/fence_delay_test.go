package e2e

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/wire"
)

// forwardUntilFence forwards one client's requests to broker, and their replies. It returns the first wire.Fence without forwarding it.
func forwardUntilFence(caller, broker net.Conn, replies *wire.FrameReader) (fence []byte, err error) {
	requests := wire.NewFrameReader(caller)
	for {
		frame, err := requests.ReadFrame()
		if err != nil {
			return nil, err
		}
		request := wire.AppendWithLength(nil, frame)
		if messageType, _, _, _ := wire.SplitFrame(frame); messageType == wire.TypeFence {
			return request, nil
		}
		if _, err = broker.Write(request); err == nil {
			frame, err = replies.ReadFrame()
		}
		if err == nil {
			_, err = caller.Write(wire.AppendWithLength(nil, frame))
		}
		if err != nil {
			return nil, err
		}
	}
}

// abandonDelayedCall cancels call while its wire.Fence is in transit to broker 2. The returned session then fails over to broker 1.
// deliverFence sends that request without its withdrawal, and waits for the broker's reply.
func (f *fixture) abandonDelayedCall(expected error, call func(context.Context, *client.Session) error) (session *client.Session, deliverFence func()) {
	endpoint := filepath.Join(testcluster.CreateDirectory(f.T), "proxy.sock")
	listener, err := net.Listen("unix", endpoint)
	requireNoError(f.T, err)
	defer listener.Close()
	broker, err := net.Dial("unix", f.getBroker(2).Endpoint)
	requireNoError(f.T, err)
	f.T.Cleanup(func() { _ = broker.Close() })
	replies := wire.NewFrameReader(broker)

	ctx, cancel := context.WithCancel(f.Ctx)
	var proxy errgroup.Group
	var caller net.Conn
	var fence []byte
	proxy.Go(func() (err error) {
		defer cancel()
		if caller, err = listener.Accept(); err == nil {
			fence, err = forwardUntilFence(caller, broker, replies)
		}
		return err
	})
	session = testcluster.Dial(f.T, &devcluster.Node{Endpoint: endpoint}, f.getBroker(1)).NewSession()
	requireError(f.T, call(ctx, session), expected)
	requireNoError(f.T, proxy.Wait())
	requireNoError(f.T, caller.Close())
	return session, func() {
		_, err := broker.Write(fence)
		requireNoError(f.T, err)
		_, err = replies.ReadFrame()
		requireNoError(f.T, err)
	}
}

func TestDelayedFenceDoesNotCountInNextRound(t *testing.T) {
	shared := startFixture(t, describeSmallTree())
	for name, endRound := range map[string]func(f *fixture, session *client.Session, name string){
		"resumed": func(f *fixture, session *client.Session, name string) {
			waitForToken := f.startArrival(session, name, 0)
			requireContains(f.T, f.arriveAsLastRank(name), waitForToken())
		},
		"restarted": func(f *fixture, _ *client.Session, name string) {
			waitForToken := f.startArrival(f.openSession(1), name, 0)
			requireContains(f.T, f.arriveAsLastRank(name), waitForToken())
		},
		"deleted": func(f *fixture, session *client.Session, name string) {
			_, readOutput := f.driveCall(func(ctx context.Context) (client.Token, error) { return f.openSession(1).Barrier(ctx, name, 1, 2) })()
			f.waitForMissingRanks(name, 0)
			_, err := session.DeletePrefix(f.Ctx, name+"/")
			requireNoError(f.T, err)
			requireContains(f.T, readOutput(), "was deleted")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := shared.newSubtestFixture(t)
			session, deliverFence := f.abandonDelayedCall(client.ErrOutcomeUnknown, func(ctx context.Context, session *client.Session) error {
				_, err := session.Fence(ctx, name, 0, 2, client.AddOperation("counts/"+name, 1))
				return err
			})
			endRound(f, session, name)

			waitForToken := f.startArrival(f.openSession(1), name, 1)
			f.waitForMissingRanks(name, 0)
			deliverFence()
			if missing, err := f.readMissingRanks(name); !slices.Equal(missing, []uint32{0}) {
				t.Fatalf("the next round lacks the ranks %v (error %v), expected rank 0; rank 1 got the token %s", missing, err, waitForToken())
			}
			requireContains(t, f.startArrival(f.openSession(1), name, 0)(), waitForToken())
		})
	}
}

func TestDelayedAllgatherDoesNotCountInNextRound(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	startRank := func(session *client.Session, rank int, value string) <-chan [][]byte {
		result := make(chan [][]byte, 1)
		go func() {
			values, _ := session.Allgather(f.Ctx, "g", rank, 2, []byte(value))
			result <- values
		}()
		return result
	}
	requireValues := func(result <-chan [][]byte, expected ...string) {
		t.Helper()
		if values := <-result; !slices.EqualFunc(values, expected, func(value []byte, text string) bool { return string(value) == text }) {
			t.Fatalf("the allgather returned %q, expected %q", values, expected)
		}
	}
	session, deliverFence := f.abandonDelayedCall(client.ErrBarrierAborted, func(ctx context.Context, session *client.Session) error {
		_, err := session.Allgather(ctx, "g", 0, 2, []byte("first 0"))
		return err
	})
	peer := f.openSession(1)
	peerResult := startRank(peer, 1, "first 1")
	requireValues(startRank(session, 0, "first 0"), "first 0", "first 1")
	requireValues(peerResult, "first 0", "first 1")

	peerResult = startRank(peer, 1, "second 1")
	f.waitForMissingRanks("g/.rootcast-allgather", 0)
	deliverFence()
	result := startRank(session, 0, "second 0")
	requireValues(peerResult, "second 0", "second 1")
	requireValues(result, "second 0", "second 1")
}
