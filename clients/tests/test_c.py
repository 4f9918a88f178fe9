"""The packages librootcast and rootcast-pmix, and programs that are compiled against the former."""

import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, compile_program, compile_sanitized_program, read_output, start_process
from rootcast import Session

DIRECTORY = Path(__file__).parent
EXAMPLES = DIRECTORY.parent.parent / "examples"


@pytest.mark.parametrize("sanitizer", ["address,undefined", "thread"])
def test_api(cluster: Cluster, key: str, tmp_path: Path, sanitizer: str) -> None:
    program = compile_sanitized_program(DIRECTORY / "api_test.c", tmp_path, sanitizer)
    with start_process(program, key, endpoint=cluster.endpoints[0]) as process:
        assert process.wait() == 0


@pytest.mark.parametrize("exit_point", ["mutex", "mutex-in-lock", "malloc", "wait"])
def test_exit_in_signal_handler(cluster: Cluster, peer: Session, prefix: str, tmp_path: Path, exit_point: str) -> None:
    program = compile_program(DIRECTORY / "exit_test.c", tmp_path)
    with (
        peer.grant_lease(60) as lease,
        peer.lock(prefix + "lock", lease),
        start_process(program, prefix + "lock", exit_point, endpoint=cluster.endpoints[0]) as process,
    ):
        assert process.wait(50) == 0


def test_header_compiles_as_cplusplus() -> None:
    command = "c++ -fsyntax-only -Wall -Wextra -Werror -pedantic $(pkg-config --cflags rootcast) -x c++ -"
    subprocess.run(command, input=b"#include <rootcast.h>", shell=True, check=True)


def test_job_of_three_languages(cluster: Cluster, peer: Session, prefix: str, tmp_path: Path) -> None:
    c_program, fortran_program = (
        compile_program(EXAMPLES / name, tmp_path) for name in ["c/rank.c", "fortran/rank.f90"]
    )
    with (
        start_process(c_program, prefix, "0", "3", endpoint=cluster.endpoints[0]) as c_rank,
        start_process(fortran_program, prefix, "1", "3", endpoint=cluster.endpoints[1]) as fortran_rank,
    ):
        peer.put(prefix + "address/2", b"python")
        peer.barrier(prefix + "published", 2, 3)
        assert read_output(c_rank) == "rank 0 sees node0:29500 node1:29500 python\n"
        assert read_output(fortran_rank) == "rank 1 sees node0:29500 node1:29500 python\n"


def test_launcher_finds_packaged_pmix_helper(cluster: Cluster) -> None:
    command = ["rootcast", "exec", "-n", "2", "--", "printenv", "PMIX_RANK"]
    with start_process(*command, endpoint=cluster.endpoints[0]) as launcher:
        assert sorted(read_output(launcher).split()) == ["0", "1"]


@pytest.mark.parametrize("source", ["c/rank.c", "fortran/rank.f90"])
def test_example_reports_error(
    cluster: Cluster, prefix: str, tmp_path: Path, capfd: pytest.CaptureFixture[str], source: str
) -> None:
    program = compile_program(EXAMPLES / source, tmp_path)
    with start_process(program, prefix, "3", "3", endpoint=cluster.endpoints[0]) as process:
        assert process.wait() == 2
    assert "invalid argument: barrier rank 3 is not in the range [0, size 3)\n" in capfd.readouterr().err


def test_fortran_refuses_bytes_of_a_temporary(tmp_path: Path, capfd: pytest.CaptureFixture[str]) -> None:
    source = tmp_path / "temporary.f90"
    example = (EXAMPLES / "fortran/rank.f90").read_text()
    source.write_text(example.replace("wrap_text(key), wrap", "wrap_text(trim(prefix)//'address/0'), wrap"))
    with pytest.raises(subprocess.CalledProcessError):
        compile_program(source, tmp_path)
    assert "variable definition context" in capfd.readouterr().err
