#!/usr/bin/env python3
"""Runs the cases of cases.toml against this checkout, and prints one line for each.

Exits with 1 if a case fails without the message of a known issue, or if a named known issue passes.
See docs/testing.md.
"""

import argparse
import collections
import contextlib
import enum
import fnmatch
import os
import re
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
RELEASE_COMMITS = {"0.3.0": "2220273838bc", "0.6.0": "6027d1d09f4d", "0.8.0": "6c69ff65762b", "0.9.0": "2e070a0a6aad"}
# For each requirement, a shell command that succeeds in a case's namespaces if the requirement is met.
REQUIREMENT_PROBES = {
    "namespaces": "true",
    "root": "setpriv --reuid 218001 --regid 218001 --clear-groups $ROOTCAST_BIN/rootcast --help",
    **{f"release-{release}": f"test -x $ROOTCAST_BIN/rootcast-{release}" for release in RELEASE_COMMITS},
    "loop": "test -w /dev/loop-control && command -v mkfs.ext4 fsfreeze",
    "slurm": "command -v slurmctld && command -v slurmd && command -v munged",
    "strace": "strace -o /dev/null true",
    "torch": 'ls -d "$ROOTCAST_PYTHON_PREFIX"/lib/python*/site-packages/torch',
    "mpich": 'command -v mpicc && test -d "$ROOTCAST_MPICH5_PREFIX"',
    "openmpi": 'test -d "$ROOTCAST_OPENMPI_PREFIX" && test -d "$ROOTCAST_OPENMPI4_PREFIX"',
}


class Outcome(enum.StrEnum):
    PASSED = "passed"
    FAILED = "failed"
    KNOWN_ISSUE = "known issue"
    UNEXPECTED_PASS = "unexpected pass"
    SKIPPED = "skipped"


@dataclass(frozen=True)
class Case:
    """An entry of cases.toml, which describes the fields."""

    name: str
    seconds: int
    requires: Sequence[str] = ()
    known_issue: str | None = None
    attempts: int = 1
    only_by_name: bool = False


def load_cases() -> list[Case]:
    entries = tomllib.loads((SUITE_DIRECTORY / "cases.toml").read_text())
    return [Case(name, **fields) for name, fields in entries.items()]


def find_list_errors(cases: list[Case]) -> list[str]:
    """Return the invalid entries of the list, and its differences from the scripts and the README."""
    listed_names = {case.name for case in cases}
    comments = re.findall(r"<!-- cases?: (.*?) -->", (SOURCE_DIRECTORY / "README.md").read_text())
    errors = []
    for description, expected_names, names in (
        ("script in cases/", listed_names, {script.stem for script in CASE_DIRECTORY.glob("*.py")}),
        (
            "known issue in README.md",
            {case.name for case in cases if case.known_issue},
            set(" ".join(comments).split()),
        ),
    ):
        errors += [f"{name} has no {description}, which cases.toml expects" for name in expected_names - names]
        errors += [f"{name} has a {description}, which cases.toml does not expect" for name in names - expected_names]
    program_names = {path.parent.name for path in CASE_DIRECTORY.glob("*/*")} - {"lib", "__pycache__"}
    errors += [f"cases/{name}/ belongs to no case of cases.toml" for name in program_names - listed_names]
    for case in cases:
        if case.known_issue is not None and re.search(case.known_issue, ""):
            errors.append(f"{case.name} has known_issue {case.known_issue!r}, which matches every message")
        if unknown_names := set(case.requires) - set(REQUIREMENT_PROBES):
            errors.append(f"{case.name} has unknown requirements {sorted(unknown_names)}")
    return sorted(errors)


def classify_result(known_issue: str | None, exit_status: int, output: str) -> Outcome:
    if exit_status == 0:
        return Outcome.UNEXPECTED_PASS if known_issue else Outcome.PASSED
    failure_messages = output.split("FAIL: ")[1:]
    if known_issue and exit_status == 1 and any(re.search(known_issue, message) for message in failure_messages):
        return Outcome.KNOWN_ISSUE
    return Outcome.FAILED


def build_executables(work_directory: Path, cases: list[Case]) -> dict[str, str]:
    """Build the executables that cases need in work_directory, and return the environment that names them."""
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "rootcast"
    installations = ("python", "mpich5", "openmpi", "openmpi4")
    environment = {
        **{f"ROOTCAST_{name.upper()}_PREFIX": str(cache_directory / name) for name in installations},
        **os.environ,
        "PATH": f"{work_directory}/bin:{os.environ['PATH']}:/usr/local/go/bin:/usr/sbin:/sbin",
        "PYTHONPATH": str(SOURCE_DIRECTORY / "test/python"),
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONFAULTHANDLER": "1",
        "ROOTCAST_SOURCE": str(SOURCE_DIRECTORY),
        "ROOTCAST_BIN": str(work_directory / "bin"),
    }

    def run_command(*argv: str | Path, check: bool = True) -> int:
        return subprocess.run(argv, cwd=SOURCE_DIRECTORY, env=environment, check=check).returncode

    run_command("go", "build", "-o", work_directory / "bin/rootcast", "./cmd/rootcast")
    for release, commit in RELEASE_COMMITS.items():
        archive = work_directory / f"{release}.tar"
        is_required = any(f"release-{release}" in case.requires for case in cases)
        # Without the Git history there is no executable, so the requirement is not met.
        if (
            is_required
            and run_command("git", "archive", f"--prefix={release}/", "-o", archive, commit, check=False) == 0
        ):
            run_command("tar", "-xf", archive, "-C", work_directory)
            flags = ("-trimpath", "-buildvcs=false", "-o", work_directory / f"bin/rootcast-{release}")
            run_command("go", "-C", work_directory / release, "build", *flags, "./cmd/rootcast")
    # A case's network namespace has only loopback, so it reaches no module proxy and no DNS server.
    return {**environment, "GOPROXY": "off", "RES_OPTIONS": "attempts:0"}


class Runner:
    """Runs cases concurrently, each in its own namespaces."""

    def __init__(self, environment: dict[str, str], is_control: bool, log_directory: Path | None) -> None:
        self.environment, self.is_control, self.log_directory = environment, is_control, log_directory
        self.is_interrupted = False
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
        self.is_interrupted = True
        for process_group in list(self.process_groups):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process_group, signal.SIGKILL)
        sys.exit("interrupted by a signal")

    def run_case(self, case: Case) -> Outcome:
        start_time = time.monotonic()
        if self.is_interrupted:
            return Outcome.SKIPPED
        if missing_names := {"namespaces", *case.requires} - self.met_requirements:
            outcome = Outcome.FAILED if os.environ.get("ROOTCAST_REQUIRE_PACKAGES") else Outcome.SKIPPED
            output = "requires " + ", ".join(sorted(missing_names))
        else:
            argv = [sys.executable, str(CASE_DIRECTORY / f"{case.name}.py"), *["--control"] * self.is_control]
            for _ in range(case.attempts):
                exit_status, output = self.run_isolated(argv, 3 * case.seconds + 120)
                outcome = classify_result(None if self.is_control else case.known_issue, exit_status, output)
                if outcome != Outcome.UNEXPECTED_PASS:
                    break
        if self.log_directory:
            (self.log_directory / f"{case.name}.log").write_text(output)
        lines = [] if outcome in (Outcome.PASSED, Outcome.KNOWN_ISSUE) else output.splitlines()
        details = "".join(f"    {line[:300]}\n" for line in lines)
        print(f"{outcome:15} {case.name} ({time.monotonic() - start_time:.0f} s)\n{details}", end="", flush=True)
        return outcome


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names of cases, with shell wildcards; default: all")
    parser.add_argument("--control", action="store_true", help="omit each trigger, so that known issues pass too")
    parser.add_argument(
        "--parallel",
        type=int,
        default=min(14, (len(os.sched_getaffinity(0)) + 1) // 2),
        help="number of concurrent cases",
    )
    parser.add_argument("--log-directory", type=Path, help="directory for each case's full output")
    arguments = parser.parse_args()
    cases = load_cases()
    if errors := find_list_errors(cases):
        sys.exit("\n".join(errors))
    if arguments.parallel < 1:
        parser.error(f"--parallel is {arguments.parallel}: expected at least 1")
    for name in arguments.names:
        if not any(fnmatch.fnmatch(case.name, name) for case in cases):
            parser.error(f"no case matches {name!r}")
    cases = [case for case in cases if any(fnmatch.fnmatch(case.name, name) for name in arguments.names or ["*"])]
    cases = [case for case in cases if arguments.names or not case.only_by_name]
    if arguments.log_directory:
        arguments.log_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="rootcast-scenarios-") as work_directory:
        os.chmod(work_directory, 0o755)  # Some cases run the executable as another user.
        runner = Runner(build_executables(Path(work_directory), cases), arguments.control, arguments.log_directory)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, runner.interrupt_cases)
        cases.sort(key=lambda case: -case.seconds)
        counts: collections.Counter[Outcome] = collections.Counter()
        with ThreadPoolExecutor(arguments.parallel) as pool:
            # Many known issues overload a node, so they run after the other cases.
            for is_open in (False, True):
                counts.update(pool.map(runner.run_case, [case for case in cases if bool(case.known_issue) == is_open]))
    print(f"{len(cases)} scenarios: " + ", ".join(f"{counts[outcome]} {outcome}" for outcome in Outcome))
    if counts[Outcome.UNEXPECTED_PASS]:
        print("a known issue passed: if it is fixed, delete its known_issue in cases.toml and its line in README.md")
    # Most known issues are races, which any run can miss. That is no regression, so it fails only a run by name.
    sys.exit(1 if counts[Outcome.FAILED] or (arguments.names and counts[Outcome.UNEXPECTED_PASS]) else 0)


if __name__ == "__main__":
    main()
