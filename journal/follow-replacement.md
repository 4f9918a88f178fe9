# Noticing that a followed value was replaced

`Follow` read the bytes past its offset whenever the key changed. After a put of a longer value it returned that value's tail as an append.

| Option | Verdict |
|---|---|
| A flag on watch events | A watch skips intermediate writes, and a comparison of snapshots has no operations |
| The version of the last put in each item | Changes the tree's encoding, and so every root hash and checkpoint |
| Compare the last bytes only | Misses a change of an earlier byte |
| Read the whole value again | Transfers up to 16 MiB for each append |
| Recompute the item's hash in the client | Chosen |

The client keeps the hashes of the full chunks that it has followed and the last partial chunk, at most 48 KiB. It adds the new suffix, computes
the manifest's hash, and yields the suffix only if that equals the item's. This needs no further request. A put that only extends the value
passes, and the output is then exactly that one value.

A follower that starts at an offset lacks the earlier chunks, so it reads the manifest once (`wire.ManifestOffset`). A broker of 0.3.0 refuses
that offset, and the client then reads the prefix.
