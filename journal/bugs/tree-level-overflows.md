# A chain of a million leaves overflowed the tree's level

- **Found by:** a model reading the hash tree. It was reproduced in the builder with assigned priorities, and not on a running store.
- **Symptom:** above 65,535 levels, an inner node was encoded as a leaf, so lookups returned garbage or missed keys. That takes a million keys of 1 KiB whose priorities are chosen to follow key order.
- **Cause:** `shape.level` had 16 bits.
- **Fix:** it has 32. Shapes are neither hashed nor stored, so no format changes. The depth itself is [still unbounded](chosen-keys-make-tree-deep.md).
- **Cost:** 4 bytes of memory for each child of an inner node.
- **Test:** `TestChainOfOver65535LevelsKeepsItsKeys`.
