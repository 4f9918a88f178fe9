package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/platform/bootclock"
	"holloway.example/rootcast/internal/platform/proctree"
)

// newSuperviseCommand returns the process between "lease run" and its program. It outlives a killed or stopped "lease run",
// and exits with the program's status once all descendants of the program have ended.
func newSuperviseCommand() *cobra.Command {
	command := &cobra.Command{Use: "supervise -- PROGRAM [ARGUMENT ...]", Hidden: true, Args: requireArguments(1, math.MaxInt)}
	descriptor := command.Flags().Int("control-fd", 0, "`descriptor` of the control socket")
	requireFlags(command, "control-fd")
	command.RunE = func(_ *cobra.Command, argv []string) error {
		syscall.CloseOnExec(*descriptor)
		exit, err := superviseProgram(argv, controlSocket{os.NewFile(uintptr(*descriptor), "control")})
		if err == nil {
			os.Exit(exit.GetStatus()) // "lease run" prints the message.
		}
		return err
	}
	return command
}

// startSupervisor starts the supervisor of argv, which waits for the first deadline.
func startSupervisor(tree *proctree.Tree, command *cobra.Command, argv, environment []string) (exited <-chan proctree.Exit, control controlSocket, err error) {
	socket, childSocket, err := proctree.CreateSocketPair()
	if err != nil {
		return nil, control, err
	}
	defer childSocket.Close()
	supervisor := &exec.Cmd{
		Path: "/proc/self/exe", Env: environment,
		Args:  append([]string{os.Args[0], "lease", "supervise", fmt.Sprint("--control-fd=", childSocket.Fd()), "--"}, argv...),
		Stdin: command.InOrStdin(), Stdout: command.OutOrStdout(), Stderr: command.ErrOrStderr(),
	}
	// The socket keeps its number, because ExtraFiles would replace a descriptor 3 that the program must inherit.
	if _, err = unix.FcntlInt(childSocket.Fd(), unix.F_SETFD, 0); err == nil {
		_, exited, err = tree.Start(supervisor)
	}
	if err != nil {
		_ = socket.Close()
		return nil, control, fmt.Errorf("start the supervisor of %q: %w", argv[0], err)
	}
	return exited, controlSocket{socket}, nil
}

func superviseProgram(argv []string, control controlSocket) (exit proctree.Exit, err error) {
	// A scheduler signals every process of a job. The supervisor takes signals only from control.
	_, stop := catchJobSignals(syscall.SIGQUIT)
	defer stop()
	tree, err := proctree.New()
	if err != nil {
		return exit, err
	}
	_, deadline, err := control.receiveCommand()
	if err != nil || bootclock.Until(deadline) <= 0 {
		return exit, errors.Join(err, fmt.Errorf("program %q was not started, because it may have no lease", argv[0]))
	}
	watchdog, err := tree.NewWatchdog()
	if err != nil {
		return exit, err
	}
	termination := newTermination()
	// A supervisor that is running ends the tree more completely than the watchdog.
	defer context.AfterFunc(termination.killed, watchdog.Stop)()
	setDeadline := func(deadline bootclock.Time) {
		watchdog.SetDeadline(deadline.Add(watchdogDelay))
		termination.setDeadline(deadline)
	}
	setDeadline(deadline)
	program := exec.Command(argv[0], argv[1:]...)
	program.Stdin, program.Stdout, program.Stderr = os.Stdin, os.Stdout, os.Stderr
	// Pdeathsig is sent when the thread that started the program ends.
	program.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The program stays in the caller's process group, and so keeps the terminal. A signal that stops or kills that group must not reach the supervisor.
	exited, err := tree.StartAndLeaveGroup(program)
	if err != nil {
		return exit, err
	}
	var isPreempted atomic.Bool
	go applyCommands(control, tree, termination, setDeadline, &isPreempted)
	// The wait has its own goroutine, because its warning can block on standard error.
	programExit := make(chan proctree.Exit, 1)
	go func() {
		exit := <-exited
		programExit <- exit
		if exit.GetStatus() == 0 {
			tree.WaitForDescendants(termination.terminated)
		}
		termination.terminate()
		time.AfterFunc(terminationTimeout, func() {
			// A SIGTERM to the whole group can end a wrapper script before it arrives through control.
			if !isPreempted.Load() {
				termination.kill()
			}
		})
	}()
	<-termination.terminated.Done()
	tree.Terminate(termination.killed, nil)
	exit = <-programExit
	if termination.isExpired.Load() {
		control.sendExpiry()
	}
	return exit, nil
}

// applyCommands returns when "lease run" has ended.
func applyCommands(control controlSocket, tree *proctree.Tree, termination *termination, setDeadline func(bootclock.Time), isPreempted *atomic.Bool) {
	for {
		number, deadline, err := control.receiveCommand()
		if err != nil {
			termination.start(bootclock.Now())
			return
		}
		switch number {
		case 0:
			setDeadline(deadline)
		case syscall.SIGUSR1, syscall.SIGUSR2:
			tree.SignalPrograms(number)
		case syscall.SIGTERM:
			isPreempted.Store(true)
			termination.terminate()
		default:
			termination.start(bootclock.Now())
		}
	}
}
