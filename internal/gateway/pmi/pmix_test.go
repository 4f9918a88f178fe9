package pmi

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"holloway.example/rootcast/internal/platform/proctree"
)

func TestHelperMayLogBeforeItIsReady(t *testing.T) {
	socket, helperSocket, err := proctree.CreateSocketPair()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	defer helperSocket.Close()
	l, path := new(launcher), filepath.Join(t.TempDir(), "stderr")
	stderr, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer stderr.Close()
	l.Stderr = stderr
	helper, text := &helperProcess{socket: helperSocket, reader: bufio.NewReader(helperSocket)}, []byte("no help file\n")
	helper.sendMessage(messageHeader{Kind: messageLog, ID: 7}, text)
	helper.sendMessage(messageHeader{Kind: messageReady}, nil)
	if err := l.newPMIxServer(&helperProcess{socket: socket, reader: bufio.NewReader(socket)}).receiveVariables(); err != nil {
		t.Fatal(err)
	}
	if reply, _, err := helper.receiveMessage(); err != nil || reply != (messageHeader{Kind: messageReply, ID: 7}) {
		t.Errorf("the reply is %+v with error %v, expected that of ID 7", reply, err)
	}
	if printed, _ := os.ReadFile(path); !bytes.Equal(printed, text) {
		t.Errorf("standard error has %q, expected %q", printed, text)
	}
}
