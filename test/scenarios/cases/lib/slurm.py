"""Starts a Slurm cluster with the scripts of deploy/slurm, in the script's own network and UTS namespaces."""

import ctypes
import os
import shutil
import socket
import subprocess
from pathlib import Path

from launcher import Cluster, wait_until
from lib.users import prepare_cluster

CLONE_NEWUTS = 0x04000000
JOB_USER = "daemon"
CONFIGURATION = """ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
NodeName=node1 NodeHostname=localhost NodeAddr=127.0.0.1 Port=7001 CPUs=8
NodeName=node2 NodeHostname=localhost NodeAddr=127.0.0.1 Port=7002 CPUs=8
PartitionName=all Nodes=ALL Default=YES
SlurmdParameters=config_overrides
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
AuthInfo=socket={directory}/munge.sock,cred_expire=5
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
SchedulerParameters=sched_interval=1,batch_sched_delay=0,bf_interval=1
MailProg=/bin/true
ReturnToService=2
PrologSlurmctld={directory}/prolog
EpilogSlurmctld={directory}/epilog
TaskProlog={directory}/task-prolog
"""


class Slurm:
    """slurmctld, and the nodes node1 and node2, which use the first two brokers of cluster."""

    def __init__(self, cluster: Cluster, extra_configuration: str = "") -> None:
        assert [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))] == [], "use run.py"
        # Slurm resolves its host name with AI_ADDRCONFIG, which needs an address on another interface than loopback.
        assert ctypes.CDLL(None).unshare(CLONE_NEWUTS) == 0
        socket.sethostname("localhost")
        subprocess.run(
            "ip link add v0 type veth peer name v1 && ip address add 10.9.0.1/24 dev v0 && ip link set v0 up",
            shell=True,
            check=True,
        )
        prepare_cluster(cluster)
        self.cluster, self.directory = cluster, Path(cluster.scratch_directory, "slurm")
        shutil.copytree(Path(os.environ["ROOTCAST_SOURCE"], "deploy/slurm"), self.directory)
        self.output_directory = self.directory / "output"
        self.output_directory.mkdir()
        self.output_directory.chmod(0o777)
        (self.directory / "slurm.conf").write_text(CONFIGURATION.format(directory=self.directory) + extra_configuration)
        (self.directory / "rootcast.env").write_text(
            f"PATH={os.path.dirname(cluster.executable)}:$PATH\nROOTCAST_CLUSTER_FILE={cluster.cluster_file}\n"
            f"ROOTCAST_BROKER_SOCKET={self.directory}/${{SLURMD_NODENAME:-}}.sock\n"
        )
        for name, broker in zip(("node1", "node2"), cluster.brokers, strict=False):
            (self.directory / f"{name}.sock").symlink_to(broker["endpoint"])
        path = f"{os.path.dirname(cluster.executable)}:/usr/bin:/bin:/usr/sbin"
        self.environment = {"PATH": path, "SLURM_CONF": str(self.directory / "slurm.conf")}
        subprocess.run(["mungekey", "--keyfile", self.directory / "munge.key"], check=True)
        flags = [
            f"--{flag}={self.directory}/munge.{suffix}"
            for flag, suffix in (("socket", "sock"), ("key-file", "key"), ("pid-file", "pid"), ("seed-file", "seed"))
        ]
        self.start_daemon("munged", "--foreground", "--force", *flags)
        assert wait_until((self.directory / "munge.sock").exists, 10)
        self.controller = self.start_daemon("slurmctld", "-D")
        self.nodes = [self.start_daemon("slurmd", "-D", "-N", name) for name in ("node1", "node2")]
        assert wait_until(lambda: self.run_command("sinfo", "-ho", "%D %T") == "2 idle", 30), "Slurm did not start"

    def start_daemon(self, *argv: str) -> subprocess.Popen:
        with open(self.directory / f"{argv[0]}.log", "ab") as log:
            return self.cluster.start_process(argv, env=self.environment, stdout=log, stderr=log, cwd=self.directory)

    def run_command(self, *argv: str, **options: object) -> str:
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.run(
            argv, env=self.environment, cwd=self.output_directory, text=True, **streams, **options
        ).stdout.strip()

    def submit_job(self, script: str, *flags: str) -> str:
        """Submit a batch script as JOB_USER, and return the job's ID."""
        argv = ["sbatch", "--parsable", "--open-mode=append", "--output=%j.out", *flags]
        job_id = self.run_command(*argv, input="#!/bin/sh\n" + script, user=JOB_USER, group=JOB_USER, extra_groups=[])
        assert job_id.isdigit(), job_id
        return job_id

    def read_output(self, job_id: str) -> str:
        path = self.output_directory / f"{job_id}.out"
        return path.read_text() if path.exists() else ""

    def wait_for_jobs(self, timeout_seconds: float) -> bool:
        return wait_until(lambda: not self.run_command("squeue", "-h"), timeout_seconds)
