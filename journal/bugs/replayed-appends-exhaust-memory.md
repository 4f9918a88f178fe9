# After small appends to many values, a full member ran out of memory at each restart

- **Found by:** a model testing the limits on memory.
- **Symptom:** A member at 95% of its quota served 92,340 appends of 5 bytes, and could not replay them.
- **Cause:** One batch took all of them. Each rewrote 32 KiB while the previous tree was retained.
- **Fix:** A batch also ends once the nodes that it rewrites, by [the cost of commands](../command-cost.md), fill the room beside the tree.
- **Test:** `TestAmplification`.
