package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/wire"
)

var runsLongBarrier = flag.Bool("long-barrier", false, "also wait at a barrier for 65 s while 270,000 other rounds end")

// readMissingRanks asks broker 1 for the ranks that the open round of name lacks, without arriving.
func (f *fixture) readMissingRanks(name string) ([]uint32, error) {
	socket, err := new(net.Dialer).DialContext(f.Ctx, "unix", f.getBroker(1).Endpoint)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	var codec wire.Codec
	var frame []byte
	reader := wire.NewFrameReader(socket)
	for id, message := range []wire.Message{
		&wire.Hello{Protocol: wire.ProtocolVersion}, &wire.ReadIndex{Timeout: refusalTimeout, Barrier: name, ListMissing: true},
	} {
		request := codec.AppendFrame(nil, uint64(id), message)
		_, writeErr := socket.Write(append(wire.AppendLength(nil, len(request)), request...))
		if frame, err = reader.ReadFrame(); err != nil {
			return nil, errors.Join(writeErr, err)
		}
	}
	var reply wire.ReadIndexReply
	_, _, body, _ := wire.SplitFrame(frame)
	err = codec.Parse(body, &reply)
	return reply.Missing.Ranks, err
}

func (f *fixture) waitForMissingRanks(name string, expected ...uint32) {
	f.T.Helper()
	waitUntil(f.Ctx, f.T, func() error {
		if missing, err := f.readMissingRanks(name); !slices.Equal(missing, expected) {
			return errors.Join(err, fmt.Errorf("barrier %q lacks the ranks %v, expected %v", name, missing, expected))
		}
		return nil
	})
}

// startArrival calls a barrier of size 2 in the background, and returns the function that waits for its token.
func (f *fixture) startArrival(session *client.Session, name string, rank int) (waitForToken func() string) {
	var call errgroup.Group
	var token client.Token
	call.Go(func() (err error) {
		token, err = session.Barrier(f.Ctx, name, rank, 2)
		return err
	})
	return func() string {
		f.T.Helper()
		requireNoError(f.T, call.Wait())
		return token.String()
	}
}

// arriveAsLastRank waits until rank 0 of a barrier of size 2 counts, arrives as rank 1, and returns the token.
func (f *fixture) arriveAsLastRank(name string) string {
	f.T.Helper()
	f.waitForMissingRanks(name, 1)
	return f.startArrival(f.openSession(1), name, 1)()
}

// rankDriver starts rank 0 of a barrier of size 2 on broker 2. All of its calls share a session.
type rankDriver func() (abandon func(), readOutput func() string)

// driveCall returns the driver of a call that blocks until its context ends.
func (f *fixture) driveCall(call func(context.Context) (client.Token, error)) rankDriver {
	return func() (func(), func() string) {
		ctx, cancel := context.WithCancel(f.Ctx)
		output := make(chan string, 1)
		go func() { output <- fmt.Sprint(call(ctx)) }()
		return func() { cancel(); <-output }, func() string { return <-output }
	}
}

func driveSession(f *fixture, name string) rankDriver {
	session := f.openSession(2)
	return f.driveCall(func(ctx context.Context) (client.Token, error) { return session.Barrier(ctx, name, 0, 2) })
}

func drivePipeline(f *fixture, name string) rankDriver {
	session := f.openSession(2)
	pipeline, err := client.NewPipeline()
	requireNoError(f.T, err)
	callBarrier := func(ctx context.Context, name string, size int) (token client.Token, err error) {
		pipeline.Barrier(ctx, session, name, 0, size, func(result client.Token, failure error) { token, err = result, failure })
		for pipeline.Len() > 0 {
			pipeline.Poll(time.Second)
		}
		return token, err
	}
	_, err = callBarrier(f.Ctx, "other", 1) // opens the pipeline's own connection
	requireNoError(f.T, err)
	return f.driveCall(func(ctx context.Context) (client.Token, error) {
		token, err := callBarrier(ctx, name, 2)
		if err == nil {
			pipeline.Close()
		}
		return token, err
	})
}

func driveCommandLine(f *fixture, name string) rankDriver {
	path := filepath.Join(f.T.TempDir(), "session")
	return func() (func(), func() string) {
		rank := f.startProgram(2, "rootcast", "barrier", name, "--rank", "0", "--size", "2", "--session", path)
		return func() { rank.sendSignal(syscall.SIGKILL) }, func() string { rank.requireExit(0); return rank.getOutput() }
	}
}

func driveRedis(f *fixture, name string) rankDriver {
	return func() (func(), func() string) {
		rank := f.dialRESP(2)
		rank.sendCommands("ROOTCAST.BARRIER " + name + " 0 2 600000")
		return func() { _ = rank.socket.Close() }, rank.readReply
	}
}

func TestAbandonedArrivalAffectsNoLaterJob(t *testing.T) {
	shared := startFixture(t, addLongRESPTimeout(describeSmallTree()))
	for interfaceName, newDriver := range map[string]func(*fixture, string) rankDriver{
		"session": driveSession, "pipeline": drivePipeline, "command": driveCommandLine, "redis": driveRedis,
	} {
		t.Run(interfaceName, func(t *testing.T) {
			t.Parallel()
			f, prefix := shared.newSubtestFixture(t), "job/"+interfaceName+"/"
			name := prefix + "start"
			startRank := newDriver(f, name)
			abandon, _ := startRank()
			f.waitForMissingRanks(name, 1)
			abandon()
			f.waitForMissingRanks(name, 0, 1)

			secondJob := f.openSession(1)
			waitForToken := f.startArrival(secondJob, name, 0)
			requireContains(t, f.arriveAsLastRank(name), waitForToken())
			_, err := secondJob.DeletePrefix(f.Ctx, prefix)
			requireNoError(t, err)

			_, readOutput := startRank()
			token := f.arriveAsLastRank(name)
			requireContains(t, readOutput(), token)
		})
	}
}

func TestSessionFileRecoversLostRelease(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	argv := []string{"rootcast", "barrier", "b", "--rank", "0", "--size", "2", "--session", filepath.Join(t.TempDir(), "session")}
	rank := f.startProgram(2, argv...)
	f.waitForMissingRanks("b", 1)
	rank.sendSignal(syscall.SIGSTOP)
	token := f.arriveAsLastRank("b")
	rank.sendSignal(syscall.SIGKILL)
	f.startProgram(2, argv...).requireExit(0, token)
}

func TestKilledLauncherStopsCounting(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	launcher := f.startProgram(2, "rootcast", "exec", "-n", "2", "--prefix", "job/1/1/", "--node-index", "0", "--ranks-per-node", "1,1", "--", "true")
	f.waitForMissingRanks("job/1/1/pmi/start", 1)
	launcher.sendSignal(syscall.SIGKILL)
	f.waitForMissingRanks("job/1/1/pmi/start", 0, 1)
}

func TestArrivalExpiresWithItsBrokerAndReturnsWithIt(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	waitForToken := f.startArrival(f.openSession(2), "b", 0)
	f.waitForMissingRanks("b", 1)
	f.KillNodes(f.getBroker(2))
	f.waitForMissingRanks("b", 0, 1)
	f.StartNodes(f.getBroker(2))
	requireContains(t, f.arriveAsLastRank("b"), waitForToken())
}

func TestRedisBarrierIsResentAfterBrokerRestart(t *testing.T) {
	shared := startFixture(t, addLongRESPTimeout(describeSmallTree()))
	const option = " ID 0123456789abcdef"
	for name, test := range map[string]struct {
		signal syscall.Signal
		option string
	}{"killed": {syscall.SIGKILL, ""}, "stopped": {syscall.SIGTERM, ""}, "identified": {syscall.SIGKILL, option}} {
		t.Run(name, func(t *testing.T) {
			f, command := shared.newSubtestFixture(t), "ROOTCAST.BARRIER "+name+" 0 2 600000"+test.option
			broker, rank := f.getBroker(2), f.dialRESP(2)
			rank.sendCommands(command)
			f.waitForMissingRanks(name, 1)
			requireNoError(t, broker.Signal(test.signal))
			_ = broker.Wait()
			waitForToken := f.startArrival(f.openSession(1), name, 1)
			f.StartNodes(broker)
			requireNoError(t, f.WaitUntilReady(f.Ctx, broker))
			rank.requireClosed()
			if test.option == "" {
				f.waitForMissingRanks(name, 0)
			}
			requireContains(t, f.dialRESP(2).runCommand(command), waitForToken())
		})
	}
	t.Run("lost reply", func(t *testing.T) {
		const command = "ROOTCAST.BARRIER job/1/b 0 2 600000"
		f := shared.newSubtestFixture(t)
		f.dialRESP(2).sendCommands(command + option)
		token := f.arriveAsLastRank("job/1/b")
		f.dialRESP(1).runScript("ROOTCAST.DELPREFIX job/1/ => +OK", command+option+` => "`+token+`"`,
			command+" ID 1 => -ERR invalid argument...", command+" ID => -ERR invalid argument...")
		next := f.dialRESP(2)
		next.sendCommands(command + option + "0")
		token = f.arriveAsLastRank("job/1/b")
		requireContains(t, next.readReply(), token)
	})
	t.Run("lost reply before later rounds", func(t *testing.T) {
		const command = "ROOTCAST.BARRIER job/2/b 0 1 600000" + option
		rank := shared.newSubtestFixture(t).dialRESP(2)
		token := rank.runCommand(command)
		for index := range 3 {
			if reply := rank.runCommand(fmt.Sprint(command, index)); reply == token {
				t.Fatalf("a new ID got %s, the token of the first round", reply)
			}
		}
		rank.runScript(command + " => " + token)
	})
	t.Run("lost reply without ID", func(t *testing.T) {
		const command = "ROOTCAST.BARRIER job/3/b 0 2 600000"
		f := shared.newSubtestFixture(t)
		rank := f.dialRESP(2)
		for _, suffix := range []string{"", option, "", ""} {
			rank.sendCommands(command + suffix)
			token := f.arriveAsLastRank("job/3/b")
			requireContains(t, f.dialRESP(2).runCommand("ROOTCAST.BARRIER job/3/b 0 2 20000"), "give each call a unique ID")
			requireContains(t, rank.readReply(), token)
		}
	})
}

func TestBarrierWaitOutlastsTheRecordOfOutcomes(t *testing.T) {
	if !*runsLongBarrier {
		t.Skip("takes over a minute; pass -long-barrier. Package broker has the same test in simulated time")
	}
	const workerCount, roundsPerWorker = 1000, 270
	f := startFixture(t, describeSmallTree())
	waitForToken, minWait := f.startArrival(f.openSession(2), "long", 0), time.After(65*time.Second)
	f.waitForMissingRanks("long", 1)
	var workers errgroup.Group
	session := f.openSession(1)
	for worker := range workerCount {
		workers.Go(func() (err error) {
			for round := 0; round < roundsPerWorker && err == nil; round++ {
				_, err = session.Barrier(f.Ctx, fmt.Sprint("other/", worker), 0, 1)
			}
			return err
		})
	}
	requireNoError(t, workers.Wait())
	<-minWait
	waitForLastToken := f.startArrival(session, "long", 1)
	requireContains(t, waitForToken(), waitForLastToken())
}
