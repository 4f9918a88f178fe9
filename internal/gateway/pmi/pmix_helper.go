package pmi

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/proctree"
)

const (
	helperName            = "rootcast-pmix"
	helperProtocolVersion = "2"
	rankBytes             = 4
	maxHelperPayloadBytes = client.MaxValueBytes + rankBytes*client.MaxBarrierSize
)

// messageKind and messageHeader match cmd/rootcast-pmix/channel.h, in the machine's byte order.
type messageKind uint64

// The helper sends these, unless noted. Finalize, abort, fence, fetch and log each get one reply with the same ID.
const (
	messageLayout     messageKind = iota + 1 // to the helper, twice: the results of formatPMIxMaps
	messageVariable                          // the payload is NAME=VALUE, for the environment of Rank
	messageReady                             // all variables are sent, and ranks may connect
	messageConnect                           // Rank has called PMIx_Init, and the helper serves no client until the reply
	messageFinalize                          // Rank waits in PMIx_Finalize
	messageAbort                             // Rank aborts the job with the exit code in Argument
	messageFence                             // the payload is Argument ranks (none for the whole job), then the node's data, if it is collected
	messageFetch                             // asks for the data of the remote Rank; the payload is its namespace
	messageLog                               // the payload is text for standard error
	messageExport                            // to the helper: asks for the data of the local Rank; from it: that data, with the same ID
	messageReply                             // to the helper: Argument is nonzero if a rank or its data was not found
	messageLostClient                        // one or more programs have disconnected without PMIx_Finalize, at least 1 s earlier
	messageAccept                            // a program has opened a connection, and ID is the inode of its socket
)

type messageHeader struct {
	ID, PayloadSize uint64
	Kind            messageKind
	Rank            uint32
	Argument        int32
}

// helperProcess is a running rootcast-pmix. It removes its directory and exits if the launcher is killed.
type helperProcess struct {
	process *os.Process
	socket  *os.File
	reader  *bufio.Reader
	// directory holds the files of the PMIx server and the ranks' shared memory.
	directory string
	hostName  string
}

// FindPMIxHelper returns the path of rootcast-pmix in the directory of this executable or in PATH, or "".
func FindPMIxHelper() string {
	if executable, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), helperName)); err == nil {
			return path
		}
	}
	if path, err := exec.LookPath(helperName); err == nil {
		return path
	}
	return ""
}

func (l *launcher) startHelper() (*helperProcess, error) {
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	// Some releases of OpenPMIx remove the domain from one of two names that they compare.
	hostName, _, _ = strings.Cut(hostName, ".")
	socket, helperSocket, err := proctree.CreateSocketPair()
	if err != nil {
		return nil, err
	}
	defer helperSocket.Close()
	h := &helperProcess{socket: socket, reader: bufio.NewReader(socket), hostName: hostName}
	h.directory, err = os.MkdirTemp("/dev/shm", helperName+"-")
	if err != nil {
		h.directory, err = os.MkdirTemp("", helperName+"-")
	}
	if err == nil {
		command := exec.Command(l.PMIxHelper, helperProtocolVersion, l.formatNamespace(), h.directory, hostName,
			strconv.Itoa(l.Layout.size), strconv.Itoa(l.firstRank), strconv.Itoa(l.rankCount))
		command.Env, command.Stdout, command.Stderr, command.ExtraFiles = l.Environment, l.Stderr, l.Stderr, []*os.File{helperSocket}
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		err = command.Start()
		h.process = command.Process
	}
	if err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

func (h *helperProcess) close() {
	if h.process != nil {
		// Both fail if the process tree has already reaped the helper.
		_ = h.process.Kill()
		_, _ = h.process.Wait()
	}
	_, _ = h.socket.Close(), os.RemoveAll(h.directory)
}

// sendMessage is safe for concurrent use. After a failed write, receiveMessage reports the helper's exit.
func (h *helperProcess) sendMessage(header messageHeader, payload []byte) {
	header.PayloadSize = uint64(len(payload))
	encoded, _ := binary.Append(nil, binary.NativeEndian, header)
	_, _ = h.socket.Write(append(encoded, payload...))
}

func (h *helperProcess) receiveMessage() (header messageHeader, payload []byte, err error) {
	if err = binary.Read(h.reader, binary.NativeEndian, &header); err == nil {
		if header.PayloadSize > maxHelperPayloadBytes {
			return header, nil, fmt.Errorf("the node's PMIx data has %d bytes: the limit is %d", header.PayloadSize, client.MaxValueBytes)
		}
		payload = make([]byte, header.PayloadSize)
		_, err = io.ReadFull(h.reader, payload)
	}
	if err != nil {
		return header, nil, fmt.Errorf("%s has exited: %w", helperName, err)
	}
	return header, payload, nil
}
