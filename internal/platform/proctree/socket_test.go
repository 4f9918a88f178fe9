package proctree

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestChildKeepsInheritedDescriptors(t *testing.T) {
	// Two of every three descriptors are inheritable, so each free number precedes an inheritable one.
	var placeholders []int
	arguments := []string{"-d"}
	for index := range 90 {
		descriptor, err := unix.Open(os.DevNull, unix.O_RDONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		if index%3 == 0 {
			placeholders = append(placeholders, descriptor)
		} else {
			arguments = append(arguments, fmt.Sprint("/proc/self/fd/", descriptor))
			t.Cleanup(func() { _ = unix.Close(descriptor) })
		}
	}
	closeDescriptors := func(descriptors []int) {
		for _, descriptor := range descriptors {
			_ = unix.Close(descriptor)
		}
	}
	closeDescriptors(placeholders[10:])
	socket, childSocket, err := CreateSocketPair()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	nullDevice, err := OpenNullDevice()
	if err != nil {
		t.Fatal(err)
	}
	// The files that exec.Cmd opens get the lowest numbers.
	closeDescriptors(placeholders[:10])
	for _, file := range []*os.File{childSocket, nullDevice} {
		command := exec.Command("ls", arguments...)
		command.ExtraFiles, command.Stderr = []*os.File{file}, os.Stderr
		_, exited, err := openTree(t).Start(command)
		if err == nil && (<-exited).GetStatus() != 0 {
			err = os.ErrNotExist
		}
		if err != nil {
			t.Errorf("a child with the file %q lacks an inherited descriptor: %v", file.Name(), err)
		}
		_ = file.Close()
	}
}
