# How a busy loop waits

## Problem

In a process with several Ps, a loop that parks in Go's network poller wakes two threads for each event: the one that runs the batch, and a
spinning one that then takes over the poller. That one is woken again by every event that arrives during the batch, and by every event that a polling loop
would have found by itself. This is why polling inside the parked loop had gained nothing.

## Choice

A busy loop can leave Go's poller and wait in a raw `ppoll`, which keeps its P. [wakeups.md](wakeups.md) shows that this is the worst design for an idle
process, so the loop parks again when its rate of batches falls. On a machine without jobs it first polls for 200 µs.

A shortage of cores is measured and not configured. The polling thread yields between attempts, and a yield that ran another thread suspends polling for 50 times
its duration. A CPU quota lowers GOMAXPROCS, and below four Ps the loop always parks.
