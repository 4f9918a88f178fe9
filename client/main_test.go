package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

// Examples have no testing.TB, so they cannot use package testcluster. The first
// one that needs a cluster starts it, and TestMain stops it.
var (
	getExampleCluster  = sync.OnceValues(startExampleCluster)
	stopExampleCluster = func() error { return nil }
)

func TestMain(m *testing.M) {
	m.Run()
	if err := stopExampleCluster(); err != nil {
		log.Fatal(err)
	}
}

func startExampleCluster() (*devcluster.Cluster, error) {
	directory, err := os.MkdirTemp("", "rootcast-example-")
	if err != nil {
		return nil, err
	}
	var cluster *devcluster.Cluster
	stopExampleCluster = func() (err error) {
		defer devcluster.RemoveOrphanedWitnesses()
		if cluster != nil {
			err = cluster.Stop()
		}
		return errors.Join(err, os.RemoveAll(directory))
	}
	binary := filepath.Join(directory, "rootcast")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../cmd/rootcast").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build rootcast: %w: %s", err, output)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	cluster, err = devcluster.Start(ctx, devcluster.Options{
		Binary: binary, Directory: filepath.Join(directory, "cluster"), BrokerCount: 2, AnnounceDelay: "50ms",
	})
	return cluster, err
}

// getEndpoint returns the socket of a broker of the example cluster.
func getEndpoint(brokerIndex int) string {
	cluster, err := getExampleCluster()
	if err != nil {
		panic(err)
	}
	return cluster.Brokers[brokerIndex].Endpoint
}

// openSession returns a new session on a broker of the example cluster, which is usable until ctx ends.
func openSession(ctx context.Context, brokerIndex int) *client.Session {
	connection, err := client.Dial(ctx, getEndpoint(brokerIndex))
	if err != nil {
		panic(err)
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return connection.NewSession()
}
