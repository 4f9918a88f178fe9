"""Real processes for tests and benchmarks, from the rootcast executable on PATH and the installed librootcast."""

import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import launcher
import rootcast


def wait_until(predicate: Callable[[], object]) -> None:
    assert launcher.wait_until(predicate, 60), "the predicate was false for 60 s"


@contextmanager
def start_process(*command: str | Path, endpoint: str = "") -> Iterator[subprocess.Popen[str]]:
    environment = {**os.environ, "ROOTCAST_ENDPOINT": endpoint}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        try:
            yield process
        finally:
            process.terminate()
            process.send_signal(signal.SIGCONT)


def read_output(process: subprocess.Popen[str]) -> str:
    """Return the remaining standard output of a process, which must succeed."""
    output, _ = process.communicate(timeout=300)
    assert process.returncode == 0, output
    return output


def compile_program(source: Path, output_directory: Path, *flags: str) -> Path:
    package_flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "rootcast"], text=True).split()
    compiler = ["gfortran", "-std=f2008"] if source.suffix == ".f90" else ["cc", "-std=c11", "-pedantic"]
    program = output_directory / source.name.replace(".", "-")
    command = [*compiler, "-O2", "-g", "-pthread", "-Wall", "-Wextra", "-Werror", "-o", str(program), str(source)]
    subprocess.run([*command, *flags, *package_flags], check=True, cwd=output_directory)
    return program


def compile_sanitized_program(source: Path, output_directory: Path, sanitizer: str = "address,undefined") -> Path:
    """Link the static library that .ci/clients has built with sanitizer."""
    library = f"{sys.prefix}/{sanitizer}/lib/librootcast.a"
    return compile_program(source, output_directory, f"-fsanitize={sanitizer}", "-fno-sanitize-recover=all", library)


class Cluster(launcher.Cluster):
    """Adds sessions, and faults that last for a with block."""

    @property
    def endpoints(self) -> list[str]:
        return [broker["endpoint"] for broker in self.brokers]

    def new_session(self, *indexes: int) -> rootcast.Session:
        return rootcast.Client(",".join(self.endpoints[index] for index in indexes)).new_session()

    @contextmanager
    def pause_broker(self, index: int) -> Iterator[None]:
        broker = self.brokers[index]
        self.signal_nodes(signal.SIGSTOP, broker)
        try:
            wait_until(lambda: launcher.get_thread_states(broker["pid"]) <= {"T"})
            yield
        finally:
            self.signal_nodes(signal.SIGCONT, broker)

    @contextmanager
    def kill_broker(self, index: int) -> Iterator[None]:
        """Keep the broker dead during the block, and then restart it."""
        self.kill_nodes(self.brokers[index])
        yield
        self.start_nodes(self.brokers[index])
