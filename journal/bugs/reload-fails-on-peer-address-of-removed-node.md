# A reload failed if `--peer-address` named a removed node

- **Found by:** a model testing reloads and denials.
- **Symptom:** After the removal of that node, every reload failed, so its denial never took effect. The next start failed too.
- **Cause:** Each load of the cluster file checked the flag's names against it.
- **Fix:** A reload, and the `--check` that precedes it, only warn of such a name. A start refuses it, as a probable typing error, unless the file denies the name.
- **Cost:** `--check` no longer fails for a mistyped name.
- **Tests:** `TestReloadAppliesRemovalOfNodeThatPeerAddressNames`.
