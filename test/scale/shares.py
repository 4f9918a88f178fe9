#!/usr/bin/env python3
"""Prints where the time of a run on many machines went, from the output directories of cluster.sh."""

import argparse
import bisect
import gzip
import json
import re
import statistics
from collections import defaultdict
from contextlib import suppress
from datetime import datetime
from pathlib import Path

LAST_MACHINE_COUNT = 11
STORE_ROLES = ("member", "relay", "leaves")


class Source:
    """Holds the series of one source of test/scale/sample, each as the indexes and values of its changes."""

    def __init__(self) -> None:
        self.times = []
        self.changes = defaultdict(lambda: ([-1], [0]))

    def get_value(self, name: str, time: float) -> float:
        """Interpolates between the samples around time."""
        index = min(max(bisect.bisect(self.times, time), 1), len(self.times) - 1)
        indexes, values = self.changes[name]
        before, after = (values[bisect.bisect(indexes, i) - 1] for i in (index - 1, index))
        begin, end = self.times[index - 1 : index + 1]
        return before + (after - before) * min(max((time - begin) / (end - begin), 0), 1)

    def compute_rate(self, pattern: str, begin: float, end: float) -> float:
        """Returns the increase in a second of all series that match pattern."""
        names = [name for name in self.changes if re.fullmatch(pattern, name)]
        return sum(self.get_value(name, end) - self.get_value(name, begin) for name in names) / (end - begin)


Machines = dict[Path, dict[str, Source]]


def read_sources(path: Path) -> dict[str, Source]:
    sources = defaultdict(Source)
    # The file of a sampler that was killed has no trailer.
    with suppress(EOFError), gzip.open(path) as lines:
        for sample in map(json.loads, lines):
            source = sources[sample["source"]]
            for name, value in sample["series"].items():
                if "_bucket{" not in name:
                    source.changes[name][0].append(len(source.times))
                    source.changes[name][1].append(value)
            source.times.append(sample["time"])
    return sources


def compute_shares(machine: Source, begin: float, end: float, interface: str, disk: str) -> dict[str, float]:
    """Returns percentages of the machine's CPU time, which add up to 100, and then other figures."""

    def compute_percent(pattern: str) -> float:
        return machine.compute_rate(pattern, begin, end) / 10 / machine.get_value("cpu/count", begin)

    store_pattern = "|".join(STORE_ROLES)
    return {
        "store %": compute_percent(f"run/({store_pattern})"),
        "clients %": compute_percent("run/(generator|ranks)"),
        "sampler %": compute_percent("run/sampler"),
        "network and rest %": compute_percent("cpu/(user|system|interrupt)") - compute_percent("run/.*"),
        "disk wait %": compute_percent("cpu/iowait"),
        "steal %": compute_percent("cpu/steal"),
        "idle %": compute_percent("cpu/idle"),
        "store's queued threads": machine.compute_rate(f"queue/({store_pattern})", begin, end) / 1000,
        "clients' queued threads": machine.compute_rate("queue/(generator|ranks)", begin, end) / 1000,
        "sent MB/s": machine.compute_rate(f"net/{interface}/sent_kib", begin, end) * 1024 / 1e6,
        "resent segments/s": machine.compute_rate("tcp/resent_segments", begin, end),
        "disk busy %": machine.compute_rate(f"disk/{disk}/busy", begin, end) / 10,
    }


def print_table(rows: dict[str, list[dict[str, float]]]) -> None:
    """Prints the mean of each row's list of figures."""
    columns = list(next(iter(rows.values()))[0])
    print("| | " + " | ".join(columns) + " |\n" + "|---" * (len(columns) + 1) + "|")
    for label, figures in rows.items():
        print(f"| {label} | " + " | ".join(f"{statistics.mean(f[c] for f in figures):.1f}" for c in columns) + " |")


def print_phase(machines: Machines, title: str, begin: float, end: float, arguments: argparse.Namespace) -> None:
    print(f"\n## {title}: {end - begin:.2f} s from {begin:.2f}\n")
    rows, nodes = defaultdict(list), defaultdict(list)
    for sources in machines.values():
        label = "brokers"
        if "member" in sources:
            label = "leader" if sources["member"].get_value("member_is_leader", (begin + end) / 2) else "followers"
        rows[label].append(compute_shares(sources["machine"], begin, end, arguments.interface, arguments.disk))
        for role in sources.keys() & STORE_ROLES:
            nodes[label if role == "member" else role].append(sources[role])
    print_table(rows)
    print("\n| Nodes | Stage | Entries a second, for each node | Mean, ms |\n|---|---|---|---|")
    for label, sources in sorted(nodes.items()):
        for name in sorted({name for s in sources for name in s.changes if "stage_duration_seconds_sum" in name}):
            seconds, count = (
                sum(source.compute_rate(re.escape(series), begin, end) for source in sources)
                for series in (name, name.replace("_sum", "_count"))
            )
            if count > 0:
                stage = name.split("{")[1][:-1]
                print(f"| {label} | {stage} | {count / len(sources):.0f} | {1000 * seconds / count:.1f} |")


def print_exchange(machines: Machines, arguments: argparse.Namespace) -> None:
    summary = json.loads(arguments.result.read_text())
    brokers = [broker for broker in summary["broker_exchanges"] if broker["exchange"] == arguments.exchange]
    steps = summary["exchange_steps"][arguments.exchange]
    start = statistics.median(datetime.fromisoformat(broker["start_time"]).timestamp() for broker in brokers)
    release = start + steps["released"]["p90_s"]
    print_phase(machines, "Until 90% of the brokers were released", start, release, arguments)
    print_phase(machines, "From then until 90% had read", release, start + steps["read"]["p90_s"], arguments)
    read_seconds = defaultdict(float)
    for broker in brokers:
        read_seconds[broker["generator"]] = max(read_seconds[broker["generator"]], broker["steps_s"]["read"])
    rows = defaultdict(list)
    for directory, sources in machines.items():
        if "member" not in sources:
            seconds = read_seconds[int((directory / "generator-index").read_text())]
            later_count = sum(other > seconds for other in read_seconds.values())
            shares = compute_shares(sources["machine"], release, start + seconds, arguments.interface, arguments.disk)
            label = f"last {LAST_MACHINE_COUNT}" if later_count < LAST_MACHINE_COUNT else "others"
            rows[label].append({"done, s": seconds} | shares)
    print("\n## Each broker's machine, from the release to its own last read\n")
    print_table(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", nargs="+", type=Path, help="each machine's NAME.samples.gz")
    period = parser.add_mutually_exclusive_group(required=True)
    period.add_argument("--period", nargs=2, type=float, action="append", help="two Unix times; repeatable")
    period.add_argument("--result", type=Path, help="the output of rootcast-bench merge --json --timeline-nodes")
    parser.add_argument("--exchange", type=int, default=0, help="the index of an exchange in --result")
    parser.add_argument("--interface", default="eth0")
    parser.add_argument("--disk", default="vda")
    arguments = parser.parse_args()
    machines = {path.parent: read_sources(path) for path in arguments.samples}
    if arguments.result:
        print_exchange(machines, arguments)
    for begin, end in arguments.period or []:
        print_phase(machines, "Period", begin, end, arguments)


if __name__ == "__main__":
    main()
