# Suspended Redis clients that had written made other users' commands fail

- **Found by:** a model testing the Redis gateway.
- **Symptom:** 128 connections wrote once, later sent a pipeline of `GET`s, and stopped reading. 20 s later, most transactions of one small `SET` by another user got `TRYAGAIN`.
- **Cause:** the [fix for closed pipelines](redis-many-pipelines-evicted-after-write.md) exempted a connection from eviction for ever after its first commit.
  Such connections filled the pool, including the share of small commands, and each kept its memory until its turn.
- **Fix:** the exemption ends when the client starts a new pipeline after reading every reply. While exempt pipelines hold the pool, commands that need at most 32 KiB
  may exceed it by 1 MiB in total (`addOverdraft`).
- **Cost:** two `ioctl` calls for each pipeline that writes, and up to 1 MiB of memory.
- **Not covered:** beside many suspended pipelines that contain a write, a larger command waits for their turns, of 2 s each, and can get `TRYAGAIN`.
  Closing them earlier would make a live client resend its write.
- **Tests:** `TestCommitProtectsOnlyItsOwnPipeline` and `TestProtectedPipelinesLeaveBoundedMemoryForSmallCommands` in internal/gateway/resp.
