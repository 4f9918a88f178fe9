package operations

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/platform/event"
)

func TestAdminCommandsSkipFaultyFirstMember(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	outdated := d.Members[0]
	for _, step := range []string{"trust", "reissue", "drop"} {
		d.runAdminCommand(0, "cert", "rotate-ca", step)
		d.reloadNodes(d.Members[1], d.Members[2], d.Brokers[0])
	}
	d.runAdminRequest(0)
	d.runAdminCommand(0, "backup", filepath.Join(d.Directory, "backup"))

	d.stopNodes(outdated)
	d.startStalledMember(outdated)
	requireContains(t, d.runAdminCommand(0, "member", "remove", outdated.Name), "Voters: kv2, kv3.")
}

// startStalledMember serves at the address of a stopped member. It completes an administrator's handshake, and never answers.
func (d *deployment) startStalledMember(node *devcluster.Node) {
	d.T.Helper()
	tlsConfig := d.loadCredentials(node.Name).TLSConfig()
	tlsConfig.NextProtos = []string{string(event.ServiceAdmin)}
	listener, err := tls.Listen("tcp", node.Address, tlsConfig)
	requireNoError(d.T, err)
	d.T.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
}

func TestCertIssueAfterMistakes(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	brokerPath := d.getCredentialsPath("compute1")
	// An editor adds a byte order mark and CRLF line ends.
	edited := "\ufeff" + strings.ReplaceAll(d.readFile(brokerPath), "\n", "\r\n")
	d.writeFile(brokerPath, edited)
	requireContains(t, d.runAdminCommand(0, "cert", "issue"), "up to date")

	otherDirectory, authorityPath := t.TempDir(), filepath.Join(filepath.Dir(brokerPath), "ca.key")
	runRootcast(t, 0, "init", "--dir", otherDirectory, "--member", "kv1=kv1:7400", "--brokers", "compute1")
	authority := d.readFile(authorityPath)
	d.writeFile(authorityPath, d.readFile(filepath.Join(otherDirectory, "credentials", "ca.key")))
	requireContains(t, d.runAdminCommand(2, "cert", "issue", "--renew"), "does not trust the authority")
	if d.readFile(brokerPath) != edited {
		t.Errorf("the ca.key of another cluster replaced %q", brokerPath)
	}
	d.writeFile(authorityPath, authority)

	d.runAdminCommand(0, "cert", "deny", "compute1")
	requireNoError(t, os.Remove(brokerPath))
	requireContains(t, d.runAdminCommand(0, "cert", "issue"), "Still denied", "compute1")
	if _, err := os.Stat(brokerPath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the credentials of a denied name were issued: %v", err)
	}
}

func TestQuotaWithADecimalCommaIsRefused(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	requireContains(t, d.runAdminCommand(2, "quota", "set", "job/1/", "1,5GiB"), `quota is "1,5GiB"`)
	requireContains(t, d.runAdminCommand(2, "grant", secondUser, "job/1/", "--quota", "1,5GiB"), `quota is "1,5GiB"`)
}

func TestAuthorityRotatesWhileAdminIsDenied(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	d.runAdminCommand(0, "cert", "deny", "admin")
	d.runAdminCommand(0, "cert", "rotate-ca", "trust")
	d.runAdminCommand(0, "cert", "rotate-ca", "reissue")
	d.runAdminCommand(0, "cert", "issue", "admin")
}

func TestCertIssueRefusesOtherAuthorityWhileAdminIsDenied(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	d.runAdminCommand(0, "cert", "deny", "admin")
	otherDirectory := t.TempDir()
	runRootcast(t, 0, "init", "--dir", otherDirectory, "--member", "kv1=kv1:7400", "--brokers", "compute1")
	d.writeFile(filepath.Join(filepath.Dir(d.getCredentialsPath("admin")), "ca.key"), d.readFile(filepath.Join(otherDirectory, "credentials", "ca.key")))
	requireContains(t, d.runAdminCommand(2, "cert", "issue", "--renew"), "does not trust the authority")
}
