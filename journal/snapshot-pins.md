# What a pinned snapshot costs

## Problem
Pins must be bounded in bytes, but trees share nodes and the garbage collector does not say what one root retains. The
only exact figure at hand is the bytes that each update replaced. Summing it since the pin is an upper bound, and far too
high: a busy store replaces the same paths again and again, and would evict every pin within seconds.

## Options
| Option | Verdict |
|---|---|
| Bytes replaced since the pin | Kept as one of three bounds, with the size of the pinned tree and the estimate below |
| Compare the pinned tree with the newest | Not built. Exact, but it visits every retained node, on a serving loop |
| A sketch of the distinct keys written | Not built. It needs memory for each pin, and counts new keys, which retain almost nothing |
| Sample 4 keys of each update, and test which pins still share their leaves | Chosen. It keeps one number for each pin |

One pin on 200,000 keys of 150 bytes, then 2,000 updates of 8 puts. "Actual" is the heap that ending the pin freed.

| Writes | Replaced | Estimate | Actual |
|---|---|---|---|
| 8 hot keys | 47,610 KiB | 23 KiB | 33 KiB |
| New keys | 8,686 KiB | 3 KiB | 4 KiB |
| Uniform overwrites | 46,191 KiB | 36,968 KiB | 18,149 KiB |

## A wrong guess
The first version capped each update's charge at its replaced bytes. That biases the estimate down: a large value among
40 keys is sampled one time in ten, and must then be charged ten times. 20 MB of overwritten large values stayed under a
5 MB limit (`TestPinIsChargedForLargeValuesAmongHotKeys`). Large values are now charged without that cap.

## Limits
- It is an estimate. The cap still applies to leaves, so rare cold keys among many writes of one hot key are undercharged.
- Every pin is charged for all data that an update with a prefix deletion removed, even data newer than the pin.
- A pin of an old version is charged for everything that was replaced before it was requested.
