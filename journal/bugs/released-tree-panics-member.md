# A member that released its tree crashed on a broker's frame

- **Found by:** a model testing [the cost of commands](../command-cost.md) during a rolling upgrade. Release 0.9.0 has the same race at every change of a member's store.
- **Symptom:** a nil pointer in `describeGrantChange`, in 2 of 4 runs.
- **Cause:** the frontend applies its updates before it passes a frame on, and a reset closes that connection. The server took every closed connection for a revoked user's.
- **Fix:** it drops the frame of a closed connection without an account.
- **Test:** `TestFrameOfClosedConnectionIsDropped` in internal/server.
