"""Real processes for tests and benchmarks, from the rootcast executable on PATH and the installed librootcast."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import rootcast


def wait_until(predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not predicate():
        assert time.monotonic() < deadline, "the predicate was false for 60 s"
        time.sleep(0.01)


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


class Cluster(ExitStack):
    """Runs `rootcast dev` with arguments until the end of a with block."""

    def __init__(self, *arguments: str) -> None:
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        process = self.enter_context(start_process("rootcast", "dev", "--dir", self.directory, *arguments))
        assert process.stdout
        assert process.stdout.readline().startswith("ready")
        brokers = json.loads((self.directory / "dev.json").read_text())["brokers"]
        self.endpoints: list[str] = [broker["endpoint"] for broker in brokers]
        self._process_ids: list[int] = [broker["pid"] for broker in brokers]
        self._commands: list[list[str]] = [broker["argv"] for broker in brokers]

    def new_session(self, *indexes: int) -> rootcast.Session:
        return rootcast.Client(",".join(self.endpoints[index] for index in indexes)).new_session()

    @contextmanager
    def pause_broker(self, index: int) -> Iterator[None]:
        os.kill(self._process_ids[index], signal.SIGSTOP)
        try:
            self._wait_for_state(index, "T")
            yield
        finally:
            os.kill(self._process_ids[index], signal.SIGCONT)

    @contextmanager
    def kill_broker(self, index: int) -> Iterator[None]:
        """Keep the broker dead during the block, and then restart it."""
        os.kill(self._process_ids[index], signal.SIGKILL)
        self._wait_for_state(index, "Z")
        yield
        self._process_ids[index] = self.enter_context(start_process(*self._commands[index])).pid

    def _wait_for_state(self, index: int, state: str) -> None:
        """Wait until every remaining thread of the broker has state."""
        command = ["ps", "-L", "-o", "state=", str(self._process_ids[index])]
        wait_until(lambda: set(subprocess.run(command, capture_output=True, text=True).stdout.split()) <= {state})
