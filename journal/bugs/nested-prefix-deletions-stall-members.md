# One commit of nested prefix deletions stalled the members

- **Found by:** a model testing the cost of commands. A restricted user's commit of 3 MB held the members for 18 to 23 s, and ended another user's leases.
- **Cause.** The set of deleted prefixes was a radix tree. With 1,000 prefixes that each branch from a key at another byte, a lookup walked 1,000 nodes, and range deletions made one for each of 1M scanned keys. The cost counts less than 1 µs for such a key.
- **Rejected:** a charge for the depth. The editor looks up the prefixes of earlier commits in its batch too, and no replicated decision may depend on batching.
- **Fix.** `prefixset.Set` is an ordered map of disjoint intervals. A lookup takes 29 ns with one prefix, and 326 ns with those 1,000. No outcome changes.
- **Tests.** The scenario of this name, and `TestSetMatchesList` in prefixset.
