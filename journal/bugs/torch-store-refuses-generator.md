# The PyTorch store refused a generator of keys

- **Found by:** a model testing [the fix of `multi_get`](torch-multi-get-splits-commit.md), which caused it.
- **Symptom:** `multi_get`, `check` and `wait` raised `TypeError` for a generator, which `TCPStore` accepts. In 0.7.0 they did so only if a key was absent, and `multi_set` always did.
- **Cause:** they took the length of `keys`, indexed it, and iterated it more than once.
- **Fix:** all four convert their arguments to lists first.
- **Cost:** one copy of each list.
- **Test:** `test_generator_arguments`, which also runs on a `TCPStore`.
