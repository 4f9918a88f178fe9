#!/usr/bin/env python3
"""Runs the cases of expected-failures.toml against this checkout, and prints one line for each.

Exits with 1 only if a strict case passes, or fails with an unexpected message. See docs/testing.md.
"""

import argparse
import collections
import contextlib
import enum
import fnmatch
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SUITE_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = SUITE_DIRECTORY.parents[1]
CASE_DIRECTORY = SUITE_DIRECTORY / "cases"
RELEASE_0_3_0_COMMIT = "2220273838bcbacfb59cb9ee56722aeaa4274175"
TIMEOUT_STATUSES = (124, 137)  # Of timeout(1), after SIGINT and after SIGKILL.
MAX_CONCURRENT_LARGE_CASES = 2
# For each requirement, a shell command that succeeds in a case's namespaces if the requirement is met.
REQUIREMENT_PROBES = {
    "namespaces": "true",
    "root": "setpriv --reuid 218001 --regid 218001 --clear-groups $ROOTCAST_BIN/rootcast --help",
    "fsfreeze": "cd $TMPDIR && mkdir mount && truncate -s 16M image && mkfs.ext4 -q image"
    " && mount -o loop image mount && fsfreeze --freeze mount && fsfreeze --unfreeze mount",
    "veth": "ip netns add probe && ip link add probe type veth"
    " && tc qdisc add dev probe root tbf rate 1mbit burst 128k latency 20ms",
    "previous-release": 'test -x "$ROOTCAST_PREVIOUS_BINARY"',
    "strace": "strace -o /dev/null true",
    "torch": 'ls -d "$ROOTCAST_PYTHON_PREFIX"/lib/python*/site-packages/torch',
    "mpich": 'command -v mpicc && test -d "$ROOTCAST_MPICH5_PREFIX"',
    "openmpi": 'test -d "$ROOTCAST_OPENMPI_PREFIX" && test -d "$ROOTCAST_OPENMPI4_PREFIX"',
}


class Outcome(enum.StrEnum):
    EXPECTED = "expected"
    NOT_SHOWN = "not shown"
    OTHER_FAILURE = "other failure"
    TIMEOUT = "timeout"
    SKIPPED = "skipped"


@dataclass(frozen=True)
class Case:
    """An entry of expected-failures.toml, which describes the fields."""

    name: str
    pattern: str
    seconds: int
    requires: Sequence[str] = ()
    strict: bool = False
    large: bool = False


def load_cases() -> list[Case]:
    entries = tomllib.loads((SUITE_DIRECTORY / "expected-failures.toml").read_text())
    return [Case(name, **fields) for name, fields in entries.items()]


def find_list_errors(cases: list[Case]) -> list[str]:
    """Return the invalid entries of the list, and its differences from the scripts and the README."""
    listed_names = {case.name for case in cases}
    comments = re.findall(r"<!-- cases?: (.*?) -->", (SOURCE_DIRECTORY / "README.md").read_text())
    errors = []
    for description, names in (
        ("script in cases/", {script.stem for script in CASE_DIRECTORY.glob("*.py")}),
        ("mention in README.md", set(" ".join(comments).split())),
    ):
        errors += [f"{name} is in expected-failures.toml, but has no {description}" for name in listed_names - names]
        errors += [f"{name} has a {description}, but is not in expected-failures.toml" for name in names - listed_names]
    program_names = {path.parent.name for path in CASE_DIRECTORY.glob("*/*")} - {"lib", "__pycache__"}
    errors += [f"cases/{name}/ belongs to no case of expected-failures.toml" for name in program_names - listed_names]
    for case in cases:
        if re.search(case.pattern, ""):
            errors.append(f"{case.name} has pattern {case.pattern!r}, which matches every message")
        if unknown_names := set(case.requires) - set(REQUIREMENT_PROBES):
            errors.append(f"{case.name} has unknown requirements {sorted(unknown_names)}")
    return sorted(errors)


def classify_result(case: Case, exit_status: int, output: str) -> Outcome:
    if exit_status == 0:
        return Outcome.NOT_SHOWN
    if exit_status in TIMEOUT_STATUSES:
        return Outcome.TIMEOUT
    failure_messages = output.split("FAIL: ")[1:]
    if exit_status == 1 and any(re.search(case.pattern, message) for message in failure_messages):
        return Outcome.EXPECTED
    return Outcome.OTHER_FAILURE


def build_executables(work_directory: Path, cases: list[Case]) -> dict[str, str]:
    """Build the executables that cases need in work_directory, and return the environment that names them."""
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "rootcast"
    installations = ("python", "mpich5", "openmpi", "openmpi4")
    environment = {
        **{f"ROOTCAST_{name.upper()}_PREFIX": str(cache_directory / name) for name in installations},
        **os.environ,
        "PATH": os.environ["PATH"] + ":/usr/local/go/bin:/usr/sbin:/sbin",
        "PYTHONDONTWRITEBYTECODE": "1",
        "ROOTCAST_SOURCE": str(SOURCE_DIRECTORY),
        "ROOTCAST_BIN": str(work_directory / "bin"),
        "ROOTCAST_PREVIOUS_BINARY": str(work_directory / "rootcast-0.3.0"),
    }

    def run_command(*argv: str | Path, check: bool = True) -> int:
        return subprocess.run(argv, cwd=SOURCE_DIRECTORY, env=environment, check=check).returncode

    run_command("go", "build", "-o", work_directory / "bin/rootcast", "./cmd/rootcast")
    archive = work_directory / "previous.tar"
    is_previous_required = any("previous-release" in case.requires for case in cases)
    archive_argv = ("git", "archive", "--prefix", "previous/", "-o", archive, RELEASE_0_3_0_COMMIT)
    # A failure leaves no executable, so the cases that require it are skipped.
    if is_previous_required and shutil.which("git") and run_command(*archive_argv, check=False) == 0:
        run_command("tar", "-xf", archive, "-C", work_directory)
        flags = ("-trimpath", "-buildvcs=false", "-o", environment["ROOTCAST_PREVIOUS_BINARY"])
        run_command("go", "-C", work_directory / "previous", "build", *flags, "./cmd/rootcast", check=False)
    # A case's network namespace has only loopback, so it reaches no module proxy and no DNS server.
    return {**environment, "GOPROXY": "off", "RES_OPTIONS": "attempts:0"}


class Runner:
    """Runs cases concurrently, each in its own namespaces, until deadline on the monotonic clock."""

    def __init__(self, environment: dict[str, str], deadline: float, log_directory: Path | None) -> None:
        self.environment, self.deadline, self.log_directory = environment, deadline, log_directory
        self.process_groups: set[int] = set()
        self.met_requirements = {
            name for name, probe in REQUIREMENT_PROBES.items() if self.run_isolated(["sh", "-c", probe], 20)[0] == 0
        }

    def run_isolated(self, argv: list[str], timeout_seconds: float) -> tuple[int, str]:
        """Return the exit status and the output of argv."""
        flags = [
            "--pid",
            "--kill-child",
            "--mount-proc",
            "--net",
            "--ipc",
            *(["--map-root-user"] if os.geteuid() else []),
        ]
        # The prefix is short because the path of a Unix socket has at most 107 bytes.
        with tempfile.TemporaryDirectory(prefix="k", ignore_cleanup_errors=True) as directory:
            os.chmod(directory, 0o1777)
            process = subprocess.Popen(
                ["unshare", *flags, SUITE_DIRECTORY / "run-isolated.sh", f"{timeout_seconds:.1f}", *argv],
                cwd=SOURCE_DIRECTORY,
                env={**self.environment, "TMPDIR": directory},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                errors="replace",
                start_new_session=True,
            )
            self.process_groups.add(process.pid)
            output = process.communicate()[0]
            self.process_groups.remove(process.pid)
        return process.returncode, output

    def interrupt_cases(self, *_: object) -> None:
        self.deadline = 0
        for process_group in list(self.process_groups):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process_group, signal.SIGINT)
        sys.exit("interrupted by a signal")

    def run_case(self, case: Case, is_control: bool) -> Outcome:
        start_time = time.monotonic()
        if missing_names := {"namespaces", *case.requires} - self.met_requirements:
            outcome, output = Outcome.SKIPPED, "requires " + ", ".join(sorted(missing_names))
        elif self.deadline - start_time < case.seconds:
            outcome, output = Outcome.SKIPPED, f"takes {case.seconds} s, which is more than remains of --timeout"
        else:
            argv = [sys.executable, str(CASE_DIRECTORY / f"{case.name}.py"), *(["--control"] if is_control else [])]
            exit_status, output = self.run_isolated(argv, self.deadline - start_time)
            outcome = classify_result(case, exit_status, output)
        if self.log_directory:
            (self.log_directory / f"{case.name}.log").write_text(output)
        last_lines = [] if outcome == Outcome.EXPECTED else output.splitlines()[-8:]
        details = "".join(f"    {line[:300]}\n" for line in last_lines)
        print(f"{outcome:13} {case.name} ({time.monotonic() - start_time:.0f} s)\n{details}", end="", flush=True)
        return outcome

    def run_cases(self, cases: list[Case], worker_count: int, is_control: bool) -> list[Outcome]:
        """Run the longest cases first. Large cases have their own workers, which bounds their total memory."""
        large_worker_count = min(worker_count, MAX_CONCURRENT_LARGE_CASES)
        with ThreadPoolExecutor(worker_count) as pool, ThreadPoolExecutor(large_worker_count) as large_pool:
            futures = [
                (large_pool if case.large else pool).submit(self.run_case, case, is_control)
                for case in sorted(cases, key=lambda case: -case.seconds)
            ]
            return [future.result() for future in futures]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names of cases, with shell wildcards; default: all")
    parser.add_argument("--check-list", action="store_true", help="only compare the list, the scripts and the README")
    parser.add_argument("--control", action="store_true", help="omit each trigger, and exit with 1 if a case fails")
    parser.add_argument(
        "--parallel",
        type=int,
        default=min(14, (len(os.sched_getaffinity(0)) + 1) // 2),
        help="number of concurrent cases, besides the large ones",
    )
    parser.add_argument("--timeout", type=float, default=1800, help="seconds after which unfinished cases are stopped")
    parser.add_argument("--log-directory", type=Path, help="directory for each case's full output")
    arguments = parser.parse_args()
    deadline = time.monotonic() + arguments.timeout
    cases = load_cases()
    if arguments.check_list:
        sys.exit("\n".join(find_list_errors(cases)) or 0)
    if arguments.parallel < 1:
        parser.error(f"--parallel is {arguments.parallel}: expected at least 1")
    for name in arguments.names:
        if not any(fnmatch.fnmatch(case.name, name) for case in cases):
            parser.error(f"no case matches {name!r}")
    cases = [case for case in cases if any(fnmatch.fnmatch(case.name, name) for name in arguments.names or ["*"])]
    if arguments.log_directory:
        arguments.log_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="rootcast-known-issues-") as work_directory:
        os.chmod(work_directory, 0o755)  # Some cases run the executable as another user.
        runner = Runner(build_executables(Path(work_directory), cases), deadline, arguments.log_directory)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, runner.interrupt_cases)
        # Strict cases run first, so that the load of the others cannot affect them.
        strict_outcomes = runner.run_cases(
            [case for case in cases if case.strict], arguments.parallel, arguments.control
        )
        other_outcomes = runner.run_cases(
            [case for case in cases if not case.strict], arguments.parallel, arguments.control
        )
    counts = collections.Counter(strict_outcomes + other_outcomes)
    print(f"{len(cases)} known issues: " + ", ".join(f"{counts[outcome]} {outcome}" for outcome in Outcome))
    if arguments.control:
        if set(counts) - {Outcome.NOT_SHOWN, Outcome.SKIPPED}:
            sys.exit("a case failed with --control")
    elif {Outcome.NOT_SHOWN, Outcome.OTHER_FAILURE} & set(strict_outcomes):
        sys.exit("a strict case did not fail as expected: if its bug is fixed, remove it as docs/testing.md describes")


if __name__ == "__main__":
    main()
