# Count timed out behind a relay of 0.8.0 with an upgraded parent

- **Found by:** a model testing rolling upgrades.
- **Cause:** The relay takes the read-ahead `tree.RootOnly` as a size, and needs the whole path. It passed that value on, and its new parent sent only the root. The earlier test had an old parent.
- **Fix:** A server treats the value as a size on a connection below `wire.RevisionCapacity`.
- **Test:** none since nodes of release 0.8.0 are refused.
