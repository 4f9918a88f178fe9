package faults

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
)

const (
	testTimeout = 30 * time.Second
	// silenceDuration is how long a test watches for data that must not arrive.
	silenceDuration = 100 * time.Millisecond
)

// connectThroughProxy returns both ends of a connection from node "a" to node "b".
func connectThroughProxy(t *testing.T) (proxies *devcluster.Network, a, b net.Conn) {
	t.Helper()
	proxies = devcluster.NewNetwork()
	t.Cleanup(proxies.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address, err := proxies.AddProxy("a", "b", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if a, err = net.Dial("tcp", address); err != nil {
		t.Fatal(err)
	}
	if b, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return proxies, a, b
}

func sendText(t *testing.T, connection net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(connection, text); err != nil {
		t.Fatal(err)
	}
}

// expectRead reads one byte, and compares the result with expectedText and expectedErr.
func expectRead(t *testing.T, connection net.Conn, timeout time.Duration, expectedText string, expectedErr error) {
	t.Helper()
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		t.Fatal(err)
	}
	buffer := make([]byte, 1)
	if byteCount, err := connection.Read(buffer); string(buffer[:byteCount]) != expectedText || !errors.Is(err, expectedErr) {
		t.Fatalf("read returned %q and %v, expected %q and %v", buffer[:byteCount], err, expectedText, expectedErr)
	}
}

func TestOneWayPartitionHoldsDataAndEndOfStream(t *testing.T) {
	proxies, a, b := connectThroughProxy(t)
	heal := proxies.AddRule(&devcluster.Rule{Matches: func(sender, _ string) bool { return sender == "a" }, IsBlocked: true})
	sendText(t, a, "1")
	sendText(t, b, "2")
	expectRead(t, a, testTimeout, "2", nil)
	if err := a.Close(); err != nil {
		t.Fatal(err)
	}
	expectRead(t, b, silenceDuration, "", os.ErrDeadlineExceeded)
	heal()
	expectRead(t, b, testTimeout, "1", nil)
	expectRead(t, b, testTimeout, "", io.EOF)
}

func TestResetDropsHeldData(t *testing.T) {
	proxies, a, b := connectThroughProxy(t)
	proxies.AddRule(&devcluster.Rule{Matches: matchBoundary("b"), IsBlocked: true})
	sendText(t, a, "1")
	expectRead(t, b, silenceDuration, "", os.ErrDeadlineExceeded)
	proxies.ResetConnections(matchBoundary("b"))
	expectRead(t, b, testTimeout, "", io.EOF)
}

func TestLatencyDelaysDataUntilItIsRemoved(t *testing.T) {
	proxies, a, b := connectThroughProxy(t)
	heal := proxies.AddRule(&devcluster.Rule{Matches: matchBoundary("a"), Latency: time.Hour})
	sendText(t, b, "1")
	expectRead(t, a, silenceDuration, "", os.ErrDeadlineExceeded)
	heal()
	expectRead(t, a, testTimeout, "1", nil)
}

func TestLargeWriteBlocksItsStream(t *testing.T) {
	proxies, a, b := connectThroughProxy(t)
	heal := proxies.AddRule(&devcluster.Rule{Matches: matchBoundary("a"), MaxChunkBytes: 1})
	sendText(t, a, "1")
	expectRead(t, b, testTimeout, "1", nil)
	sendText(t, a, "23")
	expectRead(t, b, silenceDuration, "", os.ErrDeadlineExceeded)
	heal()
	expectRead(t, b, testTimeout, "2", nil)
}
