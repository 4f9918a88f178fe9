# Runs on many machines for 0.9.0

## Questions

One machine cannot answer these.

1. **Do the direct log writes and the checkpoint runs keep every acknowledged write through a power loss** of the leader, a follower and all members, under load?
   A killed process keeps its page cache. Three members and four brokers' machines suffice. Two more members on the same cluster size the next run:
   what one machine's share of the target costs over a real network, and which rate five members' links carry.
2. **Can members of 8 cores serve the target's rates to 112 relays over these links, and are five or three better?** A fault in the scripts ended the first cluster's runs before this one.
   Eight machines with 14 relays each, loaded directly, suffice.
3. **Does `exascale` hold on 12,000 broker processes and a million connections,** with `jobs`, a start of 1M ranks, the leader's death, a power loss and a restart of all brokers?
   It needs more than 500 busy cores.
