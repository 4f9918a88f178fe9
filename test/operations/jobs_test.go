package operations

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/scheduler"
)

// issueScheduler issues scheduler.pem for the prefix "job/".
func (d *deployment) issueScheduler() *scheduler.Client {
	d.T.Helper()
	d.runAdminCommand(0, "cert", "issue", "scheduler", "--scheduler-prefix", "job/")
	jobs, err := scheduler.NewClient(d.ClusterFile, d.getCredentialsPath("scheduler"))
	requireNoError(d.T, err)
	return jobs
}

// waitForNoJobs waits until no job has a grant, and then checks that none has a key, a barrier or a lease.
func (d *deployment) waitForNoJobs(jobs *scheduler.Client) {
	d.T.Helper()
	waitUntil(d.Ctx, d.T, func() error {
		running, err := jobs.ListJobs(d.Ctx)
		if len(running) > 0 {
			return fmt.Errorf("jobs %v have not ended", running)
		}
		return err
	})
	if entries := d.ListEntries(d.openSession(d.Brokers[0]), "job/"); len(entries) > 0 {
		d.T.Errorf("ended jobs left entries %v", entries)
	}
	requireContains(d.T, d.runClientCommand(d.Brokers[0], 0, "job", "inspect"), "Open barriers: 0", "Leases: 0")
}

func (d *deployment) waitForOpenBarrier() {
	d.T.Helper()
	connection := testcluster.Dial(d.T, d.Brokers[0])
	waitUntil(d.Ctx, d.T, func() error {
		inspection, err := connection.InspectPrefix(d.Ctx, "job/")
		if err == nil && inspection.BarrierCount == 0 {
			return client.ErrNotFound
		}
		return err
	})
}

func TestJobFromStartToEnd(t *testing.T) {
	requireRoot(t)
	d := startDeployment(t, chainLayout)
	jobs := d.issueScheduler()
	requireNoError(t, os.Remove(d.getCredentialsPath("admin")))
	user, binary := newUserRunner(d, testcluster.BuildBinary(t))
	for range 2 {
		d.runAdminCommand(0, "job", "start", "job/1/0/", "--user", secondUser, "--quota", "4KiB")
	}
	requireContains(t, d.runAdminCommand(1, "job", "start", "job/1/0/", "--user", "7"), "end that job first")
	requireContains(t, d.runAdminCommand(0, "quota", "list"), "4.0 KiB  job/1/0/")
	user.start("sh", "-ec", `"$0" put job/1/0/alive/0 node7 --lease "$("$0" lease grant --ttl 1h)"`, binary)(0)
	user.start(binary, "exec", "-n", "2", "--", binary, "get", "job/1/0/alive/0")(0)
	waitForBarrier := user.start(binary, "barrier", "job/1/0/ready", "--rank", "1", "--size", "6")
	d.waitForOpenBarrier()
	requireContains(t, user.start(binary, "job", "inspect")(0), "job/1/0/ready  1 of 6   0,2-5", secondUser+"  1h0m0s", "job/1/0/alive/0")
	requireContains(t, user.start(binary, "job", "inspect", "job/1/0/", "--json")(0), `"missing_ranks":[0,2,3,4,5]`, `"ttl_ms":3600000`)
	waitForKey := user.start(binary, "get", "job/1/0/address/\x1b", "--wait")
	waitUntil(d.Ctx, t, func() error {
		if output := user.start(binary, "job", "inspect")(0); !strings.Contains(output, `"job/1/0/address/\x1b"  1        `+user.broker.Name) {
			return fmt.Errorf("the output lacks the awaited key:\n%s", output)
		}
		return nil
	})
	requireContains(t, user.start(binary, "job", "inspect", "--json")(0), `"awaited_keys":[{"key":"job/1/0/address/\u001b","waiter_count":1,`)
	user.start(binary, "put", "job/1/0/address/\x1b", "")(0)
	waitForKey(0)
	requireContains(t, user.start(binary, "job", "inspect", "job/")(2), "permission denied")

	d.runAdminCommand(0, "job", "start", "job/10/0/", "--user", secondUser)
	requireContains(t, user.start(binary, "job", "inspect")(2), "2 read-write grants")
	requireContains(t, user.start("env", "ROOTCAST_JOB_PREFIX=job/10/0/", binary, "job", "inspect")(0), "Open barriers: 0")
	user.start(binary, "put", "job/10/0/key", "kept")(0)
	for range 2 {
		d.runAdminCommand(0, "job", "end", "job/1/0/")
	}
	waitForBarrier(2)
	requireContains(t, user.start(binary, "put", "job/1/0/late", "")(2), "permission denied")
	requireContains(t, user.start(binary, "get", "job/10/0/key")(0), "kept")
	d.runAdminCommand(0, "job", "end", "job/10/")
	d.waitForNoJobs(jobs)
}

func TestJobEndFailsOpenCallsWithoutFallbackEndpoint(t *testing.T) {
	requireRoot(t)
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	user, binary := newUserRunner(d, testcluster.BuildBinary(t))
	d.runAdminCommand(0, "job", "start", "job/1/", "--user", secondUser)
	wait := user.start(binary, "barrier", "job/1/ready", "--rank", "0", "--size", "2", "--timeout", "30s",
		"--endpoint", user.broker.Endpoint+","+d.Directory+"/absent.sock")
	d.waitForOpenBarrier()
	d.runAdminCommand(0, "job", "end", "job/1/")
	requireContains(t, wait(2), "permission denied")
}

func TestRankThatFailsAfterJobEndIsNotReported(t *testing.T) {
	requireRoot(t)
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	user, binary := newUserRunner(d, testcluster.BuildBinary(t))
	flagDirectory := filepath.Join(d.Directory, "flags")
	requireNoError(t, errors.Join(os.Mkdir(flagDirectory, 0o777), os.Chmod(flagDirectory, 0o777)))
	d.runAdminCommand(0, "job", "start", "job/1/", "--user", secondUser)
	// The rank's child shows when the launcher has seen the failure.
	wait := user.start(binary, "exec", "-n", "1", "--", "sh", "-c", `
		(trap 'touch flags/stopping; exit' TERM; "$0" put job/1/armed ""; while :; do sleep 0.05; done) &
		until [ -e flags/fail ]; do sleep 0.05; done; exit 7`, binary)
	_, err := d.openSession(user.broker).WaitForKey(d.Ctx, "job/1/armed")
	requireNoError(t, errors.Join(err, user.broker.Pause()))
	d.runAdminCommand(0, "job", "end", "job/1/")
	requireNoError(t, os.WriteFile(filepath.Join(flagDirectory, "fail"), nil, 0o644))
	waitUntil(d.Ctx, t, func() error {
		_, err := os.Stat(filepath.Join(flagDirectory, "stopping"))
		return err
	})
	requireNoError(t, user.broker.Resume())
	requireContains(t, wait(2), "the job was canceled")
}

// isWelcomedByStore reports whether node answers a Hello that is sent with the credentials of name.
func (d *deployment) isWelcomedByStore(node *devcluster.Node, name string) bool {
	loaded, err := credentials.Load(d.getCredentialsPath(name))
	requireNoError(d.T, err)
	dialer := tls.Dialer{Config: loaded.TLSConfig()}
	dialer.Config.ServerName, dialer.Config.NextProtos = node.Name, []string{string(event.ServiceStore)}
	conn, err := dialer.DialContext(d.Ctx, "tcp", node.Address)
	requireNoError(d.T, err)
	defer conn.Close()
	frame := new(wire.Codec).AppendFrame(nil, 0, &wire.Hello{Protocol: wire.ProtocolVersion})
	if _, err = conn.Write(append(wire.AppendLength(nil, len(frame)), frame...)); err == nil {
		_, err = io.ReadFull(conn, frame[:1])
	}
	return err == nil
}

func TestSchedulerIsConfinedToItsJobs(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	d.issueScheduler()
	for _, arguments := range [][]string{{"KV1", "job/"}, {"admin", "job/"}, {"../other", "job/"}, {"other", "job"}, {"other", ""}} {
		d.runAdminCommand(2, "cert", "issue", arguments[0], "--scheduler-prefix", arguments[1])
	}
	d.runAdminCommand(0, "grant", secondUser, "other/1/")
	d.runAdminCommand(0, "grant", secondUser, "job/", "--force")
	for _, arguments := range [][]string{
		{"job", "start", "other/2/", "--user", secondUser}, {"job", "end", "jobs/1/"}, {"job", "end", "job/", "--force"},
		{"grant", secondUser, "job/1/"}, {"revoke", secondUser, "--all"}, {"quota", "set", "--store", "1"},
		{"backup", d.Directory + "/backup"}, {"delete-everything", "0"}, {"member", "remove", "kv1"},
	} {
		requireContains(t, d.runAdminCommand(2, append(arguments, "--credentials", d.getCredentialsPath("scheduler"))...), "permission denied")
	}
	for _, node := range []*devcluster.Node{d.Members[0], d.Brokers[0]} {
		if d.isWelcomedByStore(node, "scheduler") || !d.isWelcomedByStore(node, "compute2") {
			t.Errorf("%s must serve keys to a broker's certificate, and not to a scheduler's", node.Name)
		}
	}

	d.stopNodes(d.Nodes()...)
	for _, step := range []string{"trust", "reissue", "drop"} {
		d.runAdminCommand(0, "cert", "rotate-ca", step)
	}
	d.StartNodes(d.Members...)
	jobs, err := scheduler.NewClient(d.ClusterFile, d.getCredentialsPath("scheduler"))
	requireNoError(t, err)
	job := scheduler.Job{Prefix: "job/1/", User: 7, QuotaBytes: 100}
	_, err = jobs.StartJob(d.Ctx, job)
	requireNoError(t, err)
	if listed, err := jobs.ListJobs(d.Ctx); !slices.Equal(listed, []scheduler.Job{job}) {
		t.Errorf("ListJobs returned %v and %v, expected only %v", listed, err, job)
	}
	d.runAdminCommand(0, "cert", "deny", "scheduler")
	d.stopNodes(d.Members...)
	d.StartNodes(d.Members...)
	_, err = jobs.EndJob(d.Ctx, job.Prefix)
	requireContains(t, fmt.Sprint(err), "refused the certificate")
}

func TestJobCallsSurviveLeaderFailure(t *testing.T) {
	const jobCount = 64
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	jobs, leader, session := d.issueScheduler(), d.FindLeader(), d.openSession(d.Brokers...)
	var group errgroup.Group
	group.SetLimit(8)
	for index := range jobCount {
		if index == jobCount/2 {
			d.KillNodes(leader)
		}
		group.Go(func() error {
			prefix := fmt.Sprintf("job/%d/", index)
			_, err := jobs.StartJob(d.Ctx, scheduler.Job{Prefix: prefix, User: uint32(index), QuotaBytes: 1 << 10})
			if err == nil {
				_, err = session.Put(d.Ctx, prefix+"key", nil)
			}
			if err == nil {
				_, err = jobs.EndJob(d.Ctx, prefix)
			}
			return err
		})
	}
	requireNoError(t, group.Wait())
	d.StartNodes(leader)
	d.waitForNoJobs(jobs)
	d.waitForEqualRoots()
}
