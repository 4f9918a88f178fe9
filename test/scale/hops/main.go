// Command hops times the path of a handoff without a store: the same five network round trips and two local ones,
// between processes that only forward. Beside a benchmark, it measures the share of the hosts and their network.
//
// Run it on every machine at once. On a broker's machine it prints each handoff's Unix time, and its latency in milliseconds.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/rpc"
	"slices"
	"strings"
	"sync"
	"time"

	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// startMargin is the time by which the machines may differ in starting and in stopping.
	startMargin = 10 * time.Second
	dialPeriod  = 100 * time.Millisecond
)

// Route is the remainder of a request's path.
type Route struct {
	// HostIndexes selects from the members, followed by the brokers.
	HostIndexes []int
	// NeedsMajority makes the last host, which is a member, wait for half of the other members.
	NeedsMajority bool
}

// Forwarder is the RPC service of one machine.
type Forwarder struct {
	// getClients holds a function for each host, which dials on first use.
	getClients            []func() (*rpc.Client, error)
	memberCount, ownIndex int
}

// Forward returns once route has been traversed in both directions.
func (f *Forwarder) Forward(route Route, _ *struct{}) error {
	if len(route.HostIndexes) > 0 {
		index := route.HostIndexes[0]
		if index < 0 || index >= len(f.getClients) {
			return fmt.Errorf("host index %d is not below %d: the machines have different arguments", index, len(f.getClients))
		}
		client, err := f.getClients[index]()
		if err != nil {
			return err
		}
		return client.Call("Forwarder.Forward", Route{route.HostIndexes[1:], route.NeedsMajority}, &struct{}{})
	}
	if route.NeedsMajority {
		return f.waitForMajority()
	}
	return nil
}

func (f *Forwarder) waitForMajority() (err error) {
	results := make(chan error, f.memberCount)
	for index := range f.memberCount {
		if index != f.ownIndex {
			go func() { results <- f.Forward(Route{HostIndexes: []int{index}}, nil) }()
		}
	}
	for range f.memberCount / 2 {
		err = errors.Join(err, <-results)
	}
	return err
}

// printHandoffLatency draws the relays, the leader and the follower at random, so it avoids no slow machine.
func (f *Forwarder) printHandoffLatency(scheduledTime time.Time) {
	drawRelay := func() int { return f.memberCount + rand.IntN(len(f.getClients)-f.memberCount) }
	commit := Route{HostIndexes: []int{f.ownIndex, drawRelay(), rand.IntN(f.memberCount)}, NeedsMajority: true}
	read := Route{HostIndexes: []int{f.ownIndex, drawRelay(), rand.IntN(f.memberCount)}}
	if err := errors.Join(f.Forward(commit, nil), f.Forward(read, nil)); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d %.1f\n", scheduledTime.Unix(), time.Since(scheduledTime).Seconds()*1000)
}

func main() {
	members := flag.String("members", "", "the members' hosts, separated by spaces")
	brokers := flag.String("brokers", "", "the brokers' hosts, separated by spaces")
	ownHost := flag.String("host", "", "this machine's entry in -members or -brokers")
	port := flag.String("port", "7398", "the TCP port on every host")
	interval := flag.Duration("interval", time.Second, "the mean time between one machine's handoffs; at 200ms, 160 machines took 0.6 cores of each member")
	duration := flag.Duration("duration", time.Minute, "the measured time")
	flag.Parse()

	hosts := strings.Fields(*members + " " + *brokers)
	forwarder := &Forwarder{memberCount: len(strings.Fields(*members)), ownIndex: slices.Index(hosts, *ownHost)}
	if forwarder.memberCount == 0 || forwarder.ownIndex < 0 {
		log.Fatalf("-members must not be empty, and it or -brokers must contain -host %q", *ownHost)
	}
	for _, host := range hosts {
		forwarder.getClients = append(forwarder.getClients, sync.OnceValues(func() (client *rpc.Client, err error) {
			ctx, cancel := context.WithTimeout(context.Background(), startMargin)
			defer cancel()
			err = poll.Until(ctx, dialPeriod, func() (err error) {
				client, err = rpc.Dial("tcp", net.JoinHostPort(host, *port))
				return err
			})
			return client, err
		}))
	}
	listenHost := ""
	if net.ParseIP(*ownHost) != nil {
		listenHost = *ownHost
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(listenHost, *port))
	if err = errors.Join(err, rpc.Register(forwarder)); err != nil {
		log.Fatal(err)
	}
	go rpc.Accept(listener)
	for _, getClient := range forwarder.getClients {
		if _, err := getClient(); err != nil {
			log.Fatal(err)
		}
	}

	endTime := time.Now().Add(*duration)
	for next := time.Now(); forwarder.ownIndex >= forwarder.memberCount && next.Before(endTime); {
		go forwarder.printHandoffLatency(next)
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(*interval)))
		time.Sleep(time.Until(next))
	}
	time.Sleep(time.Until(endTime.Add(startMargin)))
}
