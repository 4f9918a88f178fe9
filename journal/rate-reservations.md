# Reservations for merged commits and serial callers

Brokers take turns at a limited user's rate. Two kinds of caller starved: [Redis pipelines](bugs/pipelines-starve-writes-under-rate.md) and [serial callers](bugs/serial-caller-starves-under-rate.md).

## Merged commits

| Option | Verdict |
|---|---|
| The broker collects turns until they cover the commit | Not built. The leader does not save unused turns, so the commits of several brokers would complete their turns together, and exceed the burst |
| A new field for the least reservation | Not built. `RoundTrip` already sets the length, and a leader of 0.9.0 obeys it |
| The broker asks for whole commits, and raises `RoundTrip` to cover them | Chosen. In the simulated test, refusals of reserved commits fell from 90 to 0 at each rate. The first reservation of a queue, whose interval is unknown, can be wasted |

## Serial callers

The figure is the serial caller's commits in 3 s of `TestSerialCallerPrecedesTheTurnsOfBusyBrokers`, where each of ten busy brokers makes about 1,450.

| Step | Commits | Finding |
|---|---|---|
| Before | 16 | |
| A short reservation precedes the turns | 194 | It mostly waited 50 ms for the burst |
| The turns leave it a quarter of the burst | 172 | A wrong guess. The caller returns to unreserved commits, which used the whole burst. Contiguous turns never restored it, so reserved commits were refused too |
| The turns yield the last commit's excess once in each cycle | 700 | Merged commits got only 86% of the rate: a commit within another's debt is no excess |
| They yield the cycle's least excess | 710 | Chosen. The round trip now bounds the caller |

With real processes on six shared cores, the caller with a timeout of 60 ms made 1,856 to 2,871 puts in 6 s, and 9 to 30 failed, in three runs. With 0.9.0 it made about 12.

## Not changed

- A Redis pipeline that writes under several grants counts all its merged writes against each, up to the burst at which it is split.
- Fences stay exempt from the default limit, as the manual says.
