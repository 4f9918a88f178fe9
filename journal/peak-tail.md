# The collapse on a new machine, and the tail at 160,000 commits/s

## Problem

`jobs` at `dense` with 160,000 commits/s collapsed in the first runs on a new virtual machine, and 0.8.0 did not ([commit-path-figures.md](commit-path-figures.md)).

## Method

`rootcast-bench run --workload jobs --scale dense --keys 2000000 --commit-rate 160000 --read-rate 100000 --warmup 3s --duration 8s`, on new virtual machines with 32 EPYC cores.
A temporary patch logged each handoff, log write, execution, build, collection and page population to shared memory.
In a *cold* run, a second process held all pages that the guest had used before, so every page was a first use. That made the collapse repeatable.

## The cause

One thread makes a huge page resident in 0.25 ms if the host has backed it, and in 8 to 9 ms if not: 230 MiB/s. The history's window grew by 550 MiB/s, and the Go heap grew with the log entries that it retains.

| Cold, one run each | Handoff p50 / p99, ms | Member's RSS, GiB |
|---|---|---|
| Before | 440 / 3,703 | 4.7 |
| Before, with more generator threads | 827 / 3,572 | 5.2 |
| Only pages touched early, without the lock of the address space | 375 / 2,523 | 5.5 |
| Only a window of 256 MiB | 10.3 / 44 | 2.3 |
| A window that grows at an eighth of the measured rate of population, and has no pointer for each commit | 28 / 317 | 2.8 |
| And pages touched without the lock | 10.9 / 79 | 2.8 |
| **And no least interval between collections** | 8.7 / 27 | 2.1 |
