# Moves, sequential keys and prefix conditions

## Problem

On 0.8.0, 200 workers claimed about 230 jobs a second from one queue, with 90 conflicts for each claim. Archiving a job lost keys that
were written between the listing and the deletion, and a watch skipped transitions.

## Design

Only the chosen options were built, except where a figure is given.

| Question | Chosen | Rejected |
|---|---|---|
| Reading a range in the middle of a batch | `Editor.Scan` merges the tree with an ordered index of the buffered puts, which only scans build | Applying the batch before each scan, which hashes two paths for each claim |
| The deleted head of a queue | Each start key remembers where its superseded keys end. If scans still skip as much as a flush costs, the editor flushes | Only the flush: 15 to 19 µs for a claim, against 6 to 7 µs |
| What a move returns | The count, and 16 KiB of names for a commit | Values. Claims of 1 KiB at 20,000/s would shrink every job's deduplication window to 6 s |
| Encoding of names | Words in the reply's list of integers | A new field. A relay of 0.8.0 forwards the commit but rejects a longer reply, which would make a successful move's outcome unknown |
| Overwriting | Two more kinds | A flag in the kind. Level 6 would have to undo it to refuse with the text of 0.8.0 |
| A collision | The new error `ErrKeyExists` | `ErrConditionFailed`, on which compare-and-swap loops would spin, and which has no condition to name |
| A moved key's lifetime | Resolved after evaluation, from the write that precedes the put | Reading leases in evaluation. History repeats evaluation with only a tree |
| Sequential put | A blind write, whose key the client derives from the version | Checking that the key is absent. A read ends the overlap of execution and tree building |
| Range deletion | The fewest prefixes that cover the existing keys: about 10 for each digit of the bounds | One deletion for each key, which cannot trim 6M events. A new kind of write, which leases, quotas, announcements, watches and both deletion tables would have to learn |
| Prefix condition: writes | A scan of the prefix's versions | A version for each directory, which every plain put would pay for. A maximum version in each node, which changes the tree's format |
| Prefix condition: deletions | A table of the newest deletion in each directory, compacted by hash | The log of the last 65,536 deletions, which 20,000 claims a second overrun in 3 s. Comparing key counts, which misses a key that was created and deleted |

## A wrong guess

A move leaves its lease's key count unchanged, so it first counted nothing against the limit. But a leased put counts nothing either if its key had that lease
before the commit. A move followed by a put of its source therefore grew a full lease by one key each time. Moved keys now count if the commit also has a leased put.
