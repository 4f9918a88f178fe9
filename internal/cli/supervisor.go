package cli

import (
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/proctree"
)

// terminationTimeout is the longest time from the end of the control pipe to SIGKILL.
const terminationTimeout = 5 * time.Second

// newSuperviseCommand returns the process between "lease run" and its program. It outlives a killed "lease run",
// and exits with the program's status once all descendants of the program have ended.
//
// It takes signals only from the control pipe, one in each byte. The end of the pipe means that the lease may be lost.
func newSuperviseCommand() *cobra.Command {
	command := &cobra.Command{Use: "supervise -- PROGRAM [ARGUMENT ...]", Hidden: true, Args: requireArguments(1, math.MaxInt)}
	descriptor := command.Flags().Int("control-fd", 0, "`descriptor` of the control pipe")
	requireFlags(command, "control-fd")
	command.RunE = func(_ *cobra.Command, argv []string) error {
		syscall.CloseOnExec(*descriptor)
		exit, err := superviseProgram(argv, os.NewFile(uintptr(*descriptor), "control"))
		if err == nil {
			os.Exit(exit.GetStatus()) // "lease run" prints the message.
		}
		return err
	}
	return command
}

// startSupervisor returns the supervisor of argv, and the write end of its control pipe.
func startSupervisor(command *cobra.Command, argv, environment []string) (*exec.Cmd, *os.File, error) {
	reader, control, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	supervisor := &exec.Cmd{
		Path: "/proc/self/exe", Env: environment,
		Args:  append([]string{os.Args[0], "lease", "supervise", fmt.Sprint("--control-fd=", reader.Fd()), "--"}, argv...),
		Stdin: command.InOrStdin(), Stdout: command.OutOrStdout(), Stderr: command.ErrOrStderr(),
	}
	// The pipe keeps its number, because ExtraFiles would replace a descriptor 3 that the program must inherit.
	if _, err = unix.FcntlInt(reader.Fd(), unix.F_SETFD, 0); err == nil {
		err = supervisor.Start()
	}
	if err != nil {
		_ = control.Close()
		return nil, nil, fmt.Errorf("start the supervisor of %q: %w", argv[0], err)
	}
	return supervisor, control, nil
}

func superviseProgram(argv []string, control *os.File) (exit proctree.Exit, err error) {
	// All three processes share a process group, so that the program keeps the terminal. The group's signals are discarded here.
	_, stop := catchJobSignals(syscall.SIGQUIT)
	defer stop()
	tree, err := proctree.New()
	if err != nil {
		return exit, err
	}
	program := exec.Command(argv[0], argv[1:]...)
	program.Stdin, program.Stdout, program.Stderr = os.Stdin, os.Stdout, os.Stderr
	// Pdeathsig is sent when the thread that started the program ends.
	program.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_, exited, err := tree.Start(program)
	if err != nil {
		return exit, err
	}
	running, terminate := context.WithCancel(context.Background())
	defer terminate()
	terminationContext, kill := context.WithCancel(context.Background())
	defer kill()
	go func() {
		for message := make([]byte, 1); ; {
			if _, err := control.Read(message); err != nil {
				break
			}
			if number := syscall.Signal(message[0]); number == syscall.SIGTERM {
				terminate()
			} else {
				tree.SignalPrograms(number)
			}
		}
		terminate()
		time.AfterFunc(terminationTimeout, kill)
	}()
	select {
	case exit = <-exited:
		if exit.GetStatus() == 0 {
			tree.WaitForDescendants(running)
		}
		time.AfterFunc(terminationTimeout, func() {
			// A SIGTERM to the whole group can end a wrapper script before it arrives through control.
			if running.Err() == nil {
				kill()
			}
		})
		tree.Terminate(terminationContext)
		return exit, nil
	case <-running.Done():
		tree.Terminate(terminationContext)
		return <-exited, nil
	}
}
