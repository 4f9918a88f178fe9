package operations

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	secondUser = "54321"
	// ownRate is that of the second user's program.
	ownRate = 200
	// childVariable makes the test executable act as the second user's program. Its value is an endpoint.
	childVariable = "ROOTCAST_TEST_USER_ENDPOINT"
)

// userRunner starts processes as secondUser.
type userRunner struct {
	*deployment
	broker *devcluster.Node
}

// newUserRunner copies executable to where the second user can run it, and returns the copy's path.
func newUserRunner(d *deployment, executable string) (userRunner, string) {
	d.T.Helper()
	path := filepath.Join(d.Directory, filepath.Base(executable))
	// An earlier copy is kept: writing to it can fail with ETXTBSY even after its process has exited.
	if _, err := os.Stat(path); err != nil {
		contents, err := os.ReadFile(executable)
		requireNoError(d.T, err)
		// No process may be forked while the copy is open for writing, or running it fails with ETXTBSY.
		syscall.ForkLock.RLock()
		err = os.WriteFile(path, contents, 0o755)
		syscall.ForkLock.RUnlock()
		requireNoError(d.T, errors.Join(err, os.Chmod(d.Directory, 0o755)))
	}
	return userRunner{d, d.Brokers[len(d.Brokers)-1]}, path
}

func requireRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("only root can start a process as another user")
	}
}

// start returns a function that waits for the process, checks its exit status and returns its output.
func (u userRunner) start(argv ...string) (wait func(expectedStatus int) string) {
	u.T.Helper()
	uid, err := strconv.Atoi(secondUser)
	requireNoError(u.T, err)
	var output strings.Builder
	command := exec.CommandContext(u.Ctx, argv[0], argv[1:]...)
	command.Dir, command.Stdout, command.Stderr = u.Directory, &output, &output
	command.Env = []string{devcluster.RaceOptions, "PATH=" + os.Getenv("PATH"), "ROOTCAST_ENDPOINT=" + u.broker.Endpoint, childVariable + "=" + u.broker.Endpoint}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid), Gid: uint32(uid)}}
	requireNoError(u.T, command.Start())
	return func(expectedStatus int) string {
		u.T.Helper()
		if err := command.Wait(); command.ProcessState.ExitCode() != expectedStatus {
			u.T.Fatalf("%q as user %s: %v, expected exit status %d; output:\n%s", argv[1:], secondUser, err, expectedStatus, &output)
		}
		return output.String()
	}
}

func TestGrantsAndQuotasThroughCommandLine(t *testing.T) {
	requireRoot(t)
	d := startDeployment(t, chainLayout)
	user, binary := newUserRunner(d, testcluster.BuildBinary(t))
	runAsUser := func(expectedStatus int, line string) string {
		t.Helper()
		return user.start(append([]string{binary}, strings.Fields(line)...)...)(expectedStatus)
	}
	requireDenied := func(lines ...string) {
		t.Helper()
		for _, line := range lines {
			requireContains(t, runAsUser(2, line), "permission denied")
		}
	}
	d.runClientCommand(user.broker, 0, "put", "job/10/secret", "1", "config/a", "2")
	requireDenied("get config/a", "status", "grant "+secondUser+" job/1/ --cluster "+d.ClusterFile)

	requireContains(t, d.runAdminCommand(2, "grant", secondUser, "job/1"), `does not end in "/"`)
	requireContains(t, d.runAdminCommand(2, "grant", secondUser, "job/1/", "--credentials", filepath.Join(d.Directory, "credentials", "compute1.pem")), "compute1")
	for _, arguments := range [][]string{{"job/"}, {"job/", "--read-only"}, {"job", "--raw"}} {
		requireContains(t, d.runAdminCommand(2, append([]string{"grant", secondUser}, arguments...)...), "add --force to grant it")
	}
	d.runAdminCommand(0, "grant", secondUser, "job/1/", "--quota", "2KiB")
	runAsUser(0, "put job/1/a 1")
	d.runAdminCommand(0, "grant", secondUser, "config/", "--read-only", "--force")
	requireContains(t, runAsUser(0, "get config/a job/1/a"), "2\n1\n")
	requireContains(t, runAsUser(0, "status"), fmt.Sprint("feature level  ", statemachine.NewestLevel))
	runAsUser(0, "exec -n 2 --prefix job/1/mpi/ -- true")
	requireDenied("get job/10/secret", "list job/", "put config/a 3", "delete --prefix job/1 --raw", "exec -n 1 --prefix job/10/mpi/ -- true", "status --brokers")
	requireContains(t, d.runAdminCommand(0, "grants"), secondUser+"  read-only   config/", secondUser+"  read-write  job/1/")

	d.runAdminCommand(0, "grant", "4321", "job/\xff/", "--quota", "1KiB")
	for _, command := range [][]string{{"grants"}, {"quota", "list"}} {
		requireContains(t, d.runAdminCommand(0, command...), `"job/\xff/"`)
		output := d.runAdminCommand(0, append(command, "--json")...)
		requireContains(t, output, `"prefix_base64":"am9iL/8v"`)
		if strings.Contains(output, `\ufffd`) || strings.Contains(output, "\ufffd") {
			t.Errorf("%q printed %s, expected no replacement character", command, output)
		}
	}

	largePut := "put job/1/large " + strings.Repeat("x", 2048)
	requireContains(t, runAsUser(2, largePut), `quota exceeded`, `prefix "job/1/"`)
	d.runAdminCommand(0, "quota", "set", "job/1/", "1MiB")
	runAsUser(0, largePut)
	requireContains(t, d.runAdminCommand(0, "quota", "list"), "none     (store)")
	d.runAdminCommand(0, "quota", "set", "--store", "1KiB")
	requireContains(t, d.runClientCommand(user.broker, 2, "put", "other", "1"), "quota exceeded")
	runAsUser(0, "delete --prefix job/1/")
	runAsUser(0, "put job/1/a 1")

	// Every node restarts, so the policy comes from the members' disks.
	d.stopNodes(d.Nodes()...)
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	requireContains(t, d.runAdminCommand(0, "quota", "list", "--json"), `{"prefix":"","bytes":1024,"used_bytes":31}`, `{"prefix":"job/1/","bytes":1048576,"used_bytes":8}`)
	runAsUser(0, "get job/1/a")
	d.runAdminCommand(0, "quota", "remove", "job/1/")
	runAsUser(2, largePut)
	d.runAdminCommand(2, "quota", "remove", "--store", "job/1/")
	d.runAdminCommand(0, "quota", "remove", "--store")
	runAsUser(0, largePut)
	d.runAdminCommand(1, "revoke", secondUser, "job/")
	d.runAdminCommand(0, "revoke", secondUser, "--all")
	requireDenied("get job/1/a")

	requireContains(t, d.runAdminCommand(2, "delete-everything", "0000000000000001"), "wrong store")
	token := d.runAdminCommand(0, "delete-everything", d.waitForVoters().StoreID)
	if keys := d.runClientCommand(user.broker, 0, "list", "", "--token", token); keys != "" {
		t.Errorf("the store has keys %q after delete-everything, expected none", keys)
	}
}

// The test runs its own executable as the second user, which calls runUserProgram.
func TestGrantsThroughGoAndRedis(t *testing.T) {
	if endpoint := os.Getenv(childVariable); endpoint != "" {
		runUserProgram(t, endpoint)
		return
	}
	requireRoot(t)
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 2, fanout: 1})
	executable, err := os.Executable()
	requireNoError(t, err)
	user, program := newUserRunner(d, executable)
	owner := d.openSession(user.broker)
	lease, err := owner.GrantLease(d.Ctx, time.Minute)
	requireNoError(t, err)
	defer lease.Close()
	d.runClientCommand(user.broker, 0, "put", "secret/a", "1", "shared/lease", fmt.Sprint(lease.ID()))
	_, err = owner.Get(d.Ctx, "secret/a", client.Latest()) // fills the broker's cache
	requireNoError(t, err)
	d.runAdminCommand(0, "grant", secondUser, "own/", "--force", "--rate", fmt.Sprint(ownRate))
	d.runAdminCommand(0, "grant", secondUser, "shared/", "--read-only", "--force")

	wait := user.start(program, "-test.run=^"+t.Name()+"$")
	ctx, cancel := context.WithCancel(d.Ctx)
	defer cancel()
	go func() {
		// A failure of these steps makes the program fail.
		for _, step := range [][]string{{"own/waiting", "shared/"}, {"own/finished", "own/"}} {
			if _, err := owner.WaitForKey(ctx, step[0]); err == nil {
				_ = exec.CommandContext(ctx, testcluster.BuildBinary(t), "revoke", secondUser, step[1], "--cluster", d.ClusterFile).Run()
			}
		}
	}()
	wait(0)
	requireNoError(t, lease.Err())
}

func requirePermissionDenied(t *testing.T, description string, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrPermissionDenied) && !redis.HasErrorPrefix(err, "NOPERM") {
		t.Errorf("%s returned %v, expected a denial", description, err)
	}
}

func getError[Result any](_ Result, err error) error { return err }

func runUserProgram(t *testing.T, endpoint string) {
	ctx := testcluster.NewContext(t, testcluster.Timeout)
	connection, err := client.Dial(ctx, endpoint)
	requireNoError(t, err)
	session := connection.NewSession()
	redisClient := redis.NewClient(&redis.Options{Network: "unix", Addr: resp.DeriveSocketPath(endpoint)})
	checkGoCalls(ctx, t, session)
	checkRedisCommands(ctx, t, redisClient)
	requireSlowed(t, "a Redis pipeline", ownRate, ownRate, 4, func() error {
		return getError(redisClient.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for index := range ownRate {
				pipeline.Set(ctx, "own/pipelined", index, 0)
			}
			return nil
		}))
	})
	requireContains(t, redisClient.Get(ctx, "own/pipelined").Val(), fmt.Sprint(ownRate-1))
	requirePermissionDenied(t, "DialAsUser", getError(client.DialAsUser(ctx, 1, endpoint)))

	keyWait := make(chan error, 1)
	go func() { keyWait <- getError(session.WaitForKey(ctx, "shared/absent")) }()
	for _, err := range session.Watch(ctx, client.WatchPrefix("shared/")) {
		if err != nil {
			requirePermissionDenied(t, "revoked watch", err)
			break
		}
		requireNoError(t, getError(session.Put(ctx, "own/waiting", nil)))
	}
	requirePermissionDenied(t, "revoked key wait", <-keyWait)
	requirePermissionDenied(t, "revoked cached GET", redisClient.Get(ctx, "shared/lease").Err())

	idleSocket, err := new(net.Dialer).DialContext(ctx, "unix", resp.DeriveSocketPath(endpoint))
	requireNoError(t, err)
	deadline, _ := ctx.Deadline()
	requireNoError(t, idleSocket.SetDeadline(deadline))
	requireNoError(t, getError(io.WriteString(idleSocket, "PING\r\n")))
	requireNoError(t, getError(io.ReadFull(idleSocket, make([]byte, len("+PONG\r\n")))))

	// The last revocation can close the connection before this commit's reply.
	if _, err := session.Put(ctx, "own/finished", nil); !errors.Is(err, client.ErrOutcomeUnknown) {
		requireNoError(t, err)
	}
	requirePermissionDenied(t, "key wait without grants", getError(session.WaitForKey(ctx, "own/absent")))
	requireNoError(t, getError(io.ReadAll(idleSocket))) // the gateway closes it
	socket, err := new(net.Dialer).DialContext(ctx, "unix", resp.DeriveSocketPath(endpoint))
	requireNoError(t, err)
	refusal, err := io.ReadAll(socket)
	requireNoError(t, err)
	requireContains(t, string(refusal), "-NOPERM")
}

func checkGoCalls(ctx context.Context, t *testing.T, session *client.Session) {
	largeValue := strings.Repeat("x", 1<<20)
	lease, err := session.GrantLease(ctx, time.Minute)
	requireNoError(t, err)
	requireNoError(t, getError(session.Commit(ctx, client.Txn{Operations: []client.Operation{client.PutWithLeaseOperation("own/large", []byte(largeValue), lease.ID())}})))
	if entry, err := session.Get(ctx, "own/large"); err != nil || string(entry.Value) != largeValue {
		t.Errorf("Get returned %d bytes and %v, expected %d bytes", len(entry.Value), err, len(largeValue))
	}
	requireNoError(t, getError(session.ResumeLease(ctx, lease.ID())))
	requireNoError(t, getError(session.Barrier(ctx, "own/barrier", 0, 1)))
	entry, err := session.Get(ctx, "shared/lease")
	requireNoError(t, err)
	number, err := strconv.ParseUint(string(entry.Value), 10, 64)
	requireNoError(t, err)
	foreignLease := client.LeaseID(number)
	snapshot, err := session.Snapshot(ctx)
	requireNoError(t, err)
	defer snapshot.Close()
	requireNoError(t, getError(snapshot.Get(ctx, "own/large")))
	for description, err := range map[string]error{
		"GetMany":      getError(session.GetMany(ctx, []string{"own/large", "secret/a"})),
		"Snapshot.Get": getError(snapshot.Get(ctx, "secret/a")),
		"Put":          getError(session.Put(ctx, "shared/a", nil)),
		"Barrier":      getError(session.Barrier(ctx, "shared/barrier", 0, 1)),
		"ResumeLease":  getError(session.ResumeLease(ctx, foreignLease)),
		"RevokeLease":  getError(session.RevokeLease(ctx, foreignLease)),
		"attachment":   getError(session.Commit(ctx, client.Txn{Operations: []client.Operation{client.PutWithLeaseOperation("own/a", nil, foreignLease)}})),
	} {
		requirePermissionDenied(t, description, err)
	}
}

func checkRedisCommands(ctx context.Context, t *testing.T, connection *redis.Client) {
	requireNoError(t, connection.Set(ctx, "own/redis", "1", 0).Err())
	for range 2 { // the second GET is cached
		requireNoError(t, connection.Get(ctx, "shared/lease").Err())
	}
	requireNoError(t, connection.Scan(ctx, 0, "own/*", 10).Err())
	for description, err := range map[string]error{
		"cached GET": connection.Get(ctx, "secret/a").Err(),
		"MGET":       connection.MGet(ctx, "own/redis", "secret/a").Err(),
		"EXISTS":     connection.Exists(ctx, "secret/a").Err(),
		"SCAN":       connection.Scan(ctx, 0, "*", 10).Err(),
		"SET":        connection.Set(ctx, "shared/a", "1", 0).Err(),
		"INCR":       connection.Incr(ctx, "secret/a").Err(),
		"DEL":        connection.Del(ctx, "shared/lease").Err(),
	} {
		requirePermissionDenied(t, description, err)
	}
	// The gateway combines the commands of a pipeline, and each must still get its own outcome.
	commands, _ := connection.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
		pipeline.Get(ctx, "own/redis")
		pipeline.Get(ctx, "secret/a")
		pipeline.Set(ctx, "own/redis", "2", 0)
		pipeline.Set(ctx, "secret/a", "2", 0)
		return nil
	})
	requireNoError(t, errors.Join(commands[0].Err(), commands[2].Err()))
	requirePermissionDenied(t, "pipelined GET", commands[1].Err())
	requirePermissionDenied(t, "pipelined SET", commands[3].Err())
}
