package operations

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

// newerVersion is above the version of every format, and is one byte in each encoding.
const newerVersion = 99

// The versions inside checksummed records are tested in their packages.
func TestNewerFormatsAreRefused(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	target, stopped := d.Members[0], d.Members[1]
	d.stopNodes(stopped)
	version := strconv.Itoa(newerVersion)

	err := d.exchangeMessage(newerVersion, new(wire.Status), new(wire.StatusReply))
	requireContains(t, fmt.Sprint(err), "protocol version "+version+" is not supported")
	requireContains(t, d.sendFirstFrame(credentials.AdminName, target, event.ServiceAdmin, newerVersion), "is not in protocol version")
	const frameHello = 1
	d.sendFirstFrame(stopped.Name, target, event.ServicePeer, frameHello, newerVersion)
	d.waitForLog(target, "peer protocol version is "+version, 1)

	path := filepath.Join(t.TempDir(), "newer")
	requireNoError(t, os.WriteFile(path, []byte(`{"format": `+version+`}`), 0o600))
	requireContains(t, d.runClientCommand(d.Brokers[0], 2, "get", "key", "--session", path), "unknown format "+version)
	requireNoError(t, os.WriteFile(path, []byte("format = "+version+"\nshards = 2"), 0o600))
	requireContains(t, runRootcast(t, 2, "broker", "--name", "compute1", "--cluster", path), "format is "+version)

	// A member that took a newer directory for a corrupt one would replace it with its peers' data.
	manifestPath := filepath.Join(stopped.DataDirectory, "MANIFEST")
	manifest, err := os.ReadFile(manifestPath)
	requireNoError(t, err)
	const versionOffset, checksumBytes = 8, 8
	binary.LittleEndian.PutUint32(manifest[versionOffset:], newerVersion)
	manifest = manifest[:len(manifest)-checksumBytes]
	requireNoError(t, os.WriteFile(manifestPath, binary.LittleEndian.AppendUint64(manifest, xxh3.Hash(manifest)), 0o600))
	before := runShell(t, stopped.DataDirectory, "sha256sum *")
	requireContains(t, testcluster.RunCommand(t, 2, stopped.Argv...), "newer format", "format version "+version)
	if after := runShell(t, stopped.DataDirectory, "sha256sum *"); after != before {
		t.Errorf("the refused data directory changed from\n%s\nto\n%s", before, after)
	}
}

// sendFirstFrame connects to target with the credentials of sender, and returns all that it answers before it disconnects.
func (d *deployment) sendFirstFrame(sender string, target *devcluster.Node, service event.Service, frame ...byte) string {
	d.T.Helper()
	conn := d.dialNode(target, d.loadCredentials(sender), service)
	defer conn.Close()
	deadline, _ := d.Ctx.Deadline()
	_, err := conn.Write(wire.AppendWithLength(nil, frame))
	requireNoError(d.T, errors.Join(err, conn.SetDeadline(deadline)))
	answer, err := io.ReadAll(conn)
	requireNoError(d.T, err)
	return string(answer)
}
