package operations

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

func (d *deployment) loadCredentials(name string) *credentials.Credentials {
	d.T.Helper()
	loaded, err := credentials.Load(d.getCredentialsPath(name))
	requireNoError(d.T, err)
	return loaded
}

// dialNode returns a TLS connection that presents the certificate of holder, and trusts what node does now.
func (d *deployment) dialNode(node *devcluster.Node, holder *credentials.Credentials, service event.Service) net.Conn {
	d.T.Helper()
	tlsConfig := d.loadCredentials(node.Name).TLSConfig()
	tlsConfig.ServerName, tlsConfig.NextProtos = node.Name, []string{string(service)}
	tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &holder.TLSConfig().Certificates[0], nil
	}
	conn, err := tls.Dial("tcp", node.Address, tlsConfig)
	requireNoError(d.T, err)
	return conn
}

// openStoreConns connects to each node as holder, and checks that all accept.
func (d *deployment) openStoreConns(holder *credentials.Credentials, nodes ...*devcluster.Node) (conns []*storeConn) {
	d.T.Helper()
	for _, node := range nodes {
		conn, err := d.openStoreConn(d.dialNode(node, holder, event.ServiceStore))
		requireNoError(d.T, err)
		conns = append(conns, conn)
	}
	return conns
}

// requireRefusal checks that err is the end of a connection.
func requireRefusal(t *testing.T, description string, err error) {
	t.Helper()
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%s: error = %v, expected a closed connection", description, err)
	}
}

// requireCertificateRefused checks that conns were closed, and that each node refuses holder.
func (d *deployment) requireCertificateRefused(holder *credentials.Credentials, conns []*storeConn, nodes ...*devcluster.Node) {
	d.T.Helper()
	for _, conn := range conns {
		requireRefusal(d.T, "open connection of "+holder.Identity.Name, conn.checkOpen())
	}
	for _, node := range nodes {
		_, err := d.openStoreConn(d.dialNode(node, holder, event.ServiceStore))
		requireRefusal(d.T, "new connection of "+holder.Identity.Name+" to "+node.Name, err)
	}
}

// issueUnsavedCredentials returns credentials that the cluster's authority signed, and that are not in its directory.
func (d *deployment) issueUnsavedCredentials(name string, role event.Role) *credentials.Credentials {
	d.T.Helper()
	authority, err := credentials.LoadAuthority(config.CredentialsDirectory(d.ClusterFile))
	requireNoError(d.T, err)
	issued, err := authority.Issue(name, role, 0)
	requireNoError(d.T, err)
	return issued
}

// startTLSServer returns the address of a TLS server that presents the certificate of holder.
func (d *deployment) startTLSServer(holder *credentials.Credentials) string {
	d.T.Helper()
	tlsConfig := holder.TLSConfig()
	tlsConfig.NextProtos = []string{string(event.ServiceStore), string(event.ServiceAdmin)}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", tlsConfig)
	requireNoError(d.T, err)
	d.T.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if size, _ := conn.Read(make([]byte, 1)); size > 0 {
				d.T.Errorf("a node sent a request to a server with the certificate of %+v", holder.Identity)
			}
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

// runAdminRequest sends a request that only an administrator may, and that changes nothing.
func (d *deployment) runAdminRequest(expectedStatus int, flags ...string) string {
	d.T.Helper()
	return d.runAdminCommand(expectedStatus, append([]string{"grants"}, flags...)...)
}

func TestCertificateRolesAreEnforced(t *testing.T) {
	d := startDeployment(t, chainLayout)
	member, relay, leaf := d.Members[0], d.Brokers[0], d.Brokers[1]
	foreignDirectory := t.TempDir()
	runRootcast(t, 0, "init", "--dir", foreignDirectory, "--member", "kv1=kv1:7400", "--brokers", leaf.Name)
	foreign, err := credentials.Load(credentials.Path(filepath.Join(foreignDirectory, "credentials"), leaf.Name))
	requireNoError(t, err)
	d.openStoreConns(d.loadCredentials(leaf.Name), member, relay)
	d.requireCertificateRefused(foreign, nil, member, relay)
	for _, node := range []*devcluster.Node{member, relay} {
		plaintext, err := net.Dial("tcp", node.Address)
		requireNoError(t, err)
		_, err = d.openStoreConn(plaintext)
		requireRefusal(t, "plaintext", err)
		d.waitForLog(node, "does not look like a TLS handshake", 1)
	}

	// A name can pass from a broker to a member, so only the role tells these certificates apart.
	defer d.dialNode(member, d.issueUnsavedCredentials("kv2", event.RoleBroker), event.ServicePeer).Close()
	d.waitForLog(member, `has role \"broker\", expected \"member\"`, 1)
	for _, node := range []*devcluster.Node{leaf, member} {
		requireContains(t, d.runAdminRequest(2, "--credentials", d.getCredentialsPath(node.Name)), `expected "admin"`)
	}
	argv := slices.Concat(member.Argv, []string{"--credentials", d.getCredentialsPath("kv2")})
	requireContains(t, testcluster.RunCommand(t, 2, argv...), `belong to member "kv2", not to member "kv1"`)

	d.stopNodes(relay)
	cluster, err := config.Load(d.ClusterFile)
	requireNoError(t, err)
	parents := cluster.ListParents(&cluster.Brokers[0])
	first, second, third := parents[0].Name, parents[1].Name, parents[2].Name
	relay.Argv = append(relay.Argv,
		"--peer-address", first+"="+d.startTLSServer(d.issueUnsavedCredentials(first, event.RoleBroker)),
		"--peer-address", second+"="+d.startTLSServer(d.loadCredentials(third)))
	d.StartNodes(relay)
	d.waitForLog(relay, `the certificate of \"`+first+`\" has role \"broker\"`, 1)
	d.waitForLog(relay, "certificate is valid for "+third+", not "+second, 1)
	d.waitForParent(relay, &devcluster.Node{Name: third})
}

func TestAuthorityRotatesUnderLoad(t *testing.T) {
	d := startDeployment(t, chainLayout)
	background, servers := d.startLoad(d.Brokers...), []*devcluster.Node{d.Members[0], d.Brokers[0]}
	oldHolder := d.loadCredentials("compute2")
	oldConns := d.openStoreConns(oldHolder, servers...)
	requireContains(t, d.runAdminCommand(2, "cert", "rotate-ca", "reissue"), "step trust")
	for _, step := range []string{"trust", "reissue", "drop"} {
		for _, conn := range oldConns {
			requireNoError(t, conn.checkOpen())
		}
		requireContains(t, d.runAdminCommand(0, "cert", "rotate-ca", step), "files: 6")
		requireContains(t, d.runAdminCommand(0, "cert", "rotate-ca", step), "up to date")
		// A node that restarts in the middle of a step meets peers in both states.
		d.reloadNodes(d.Members[0])
		d.stopNodes(d.Brokers[0])
		d.StartNodes(d.Brokers[0])
		background.waitForProgress()
		for _, node := range []*devcluster.Node{d.Members[1], d.Brokers[1], d.Members[2]} {
			d.reloadNodes(node)
			background.waitForProgress()
		}
		if step != "drop" {
			oldConns = append(oldConns[:1], d.openStoreConns(oldHolder, d.Brokers[0])...)
		}
	}
	d.requireCertificateRefused(oldHolder, oldConns, servers...)

	status, expected := d.waitForVoters(d.Members...), d.loadCredentials("compute1").GetExpiry()
	if expected.AuthorityName == oldHolder.GetExpiry().AuthorityName || *status.Broker != expected {
		t.Errorf("the broker's credentials are %+v, expected %+v of a new CA", *status.Broker, expected)
	}
	for _, member := range status.Members {
		if expected := d.loadCredentials(member.Name).GetExpiry(); *member.Credentials != expected || expected.TrustedAuthorityCount != 1 {
			t.Errorf("the credentials of %s are %+v, expected %+v with one CA", member.Name, *member.Credentials, expected)
		}
	}
	requireContains(t, d.runClientCommand(d.Brokers[1], 0, "status"), "compute2", expected.Authority.Format(time.DateOnly), expected.AuthorityName)
}

func TestDeniedCertificatesAreRefusedUntilReissued(t *testing.T) {
	d := startDeployment(t, chainLayout)
	lostMember, relay, lostBroker := d.FindLeader(), d.Brokers[0], d.Brokers[1]
	servers := slices.DeleteFunc(d.Nodes(), func(node *devcluster.Node) bool { return node == lostMember || node == lostBroker })
	background := d.startLoad(relay)
	lostAdminFile, oldClusterFile := filepath.Join(t.TempDir(), "admin.pem"), filepath.Join(t.TempDir(), "cluster.toml")
	d.writeFile(lostAdminFile, d.readFile(d.getCredentialsPath(credentials.AdminName)))
	d.writeFile(oldClusterFile, d.readFile(d.ClusterFile))
	// The denial covers the first certificate of the name too, of which the administrator has no copy.
	holder := d.loadCredentials(lostBroker.Name)
	requireContains(t, d.runAdminCommand(0, "cert", "issue", "--renew", lostBroker.Name), "files: 1")
	conns, otherConns := d.openStoreConns(holder, servers...), d.openStoreConns(d.loadCredentials(relay.Name), servers...)

	requireContains(t, d.runAdminCommand(2, "cert", "deny", "compute20"), `no node "compute20"`)
	d.runAdminCommand(0, "cert", "deny", lostBroker.Name, lostMember.Name, credentials.AdminName)
	d.reloadNodes(servers...)
	d.requireCertificateRefused(holder, conns, servers...)
	for _, conn := range otherConns {
		requireNoError(t, conn.checkOpen())
	}
	// The lost leader still runs with its old files, and the others elect another without it.
	background.waitForProgress()
	for _, member := range d.waitForVoters(servers[:2]...).Members {
		if member.Name == lostMember.Name && member.Role != "unreachable" {
			t.Errorf("denied member has status %+v", member)
		}
	}
	requireContains(t, d.runAdminRequest(2), `denies the certificate of admin`)
	d.requestReload(lostBroker, `denies the certificate of broker`)

	requireContains(t, d.runAdminCommand(0, "cert", "issue"), "up to date")
	requireContains(t, d.runAdminCommand(0, "cert", "issue", lostBroker.Name, lostMember.Name, credentials.AdminName), "files: 3")
	d.reloadNodes(lostMember, lostBroker)
	d.waitForVoters(d.Members...)
	d.startLoad(d.Brokers...).waitForProgress()
	d.requireCertificateRefused(holder, nil, servers...)
	output := runRootcast(t, 2, "grants", "--cluster", oldClusterFile, "--credentials", lostAdminFile)
	requireContains(t, output, "refused the certificate")
	d.runAdminRequest(0)
}

func TestRunningSchedulerFollowsAuthorityRotation(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	jobs := d.issueScheduler()
	for _, step := range []string{"trust", "reissue", "drop"} {
		d.runAdminCommand(0, "cert", "rotate-ca", step)
		d.reloadNodes(d.Nodes()...)
		_, err := jobs.EndJob(d.Ctx, "job/1/")
		requireNoError(t, err)
	}
}
