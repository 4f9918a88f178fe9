# A client that wrote 960 kB of reads before it read blocked forever

- **Found by:** a model that reran the script of [slow-reader-blocks-wide-reads.md](slow-reader-blocks-wide-reads.md). Release 0.8.0 passed, because its first reply came after the last request.
- **Symptom:** the client's write and the broker's write waited for each other.
- **Cause:** a broker stopped reading a connection with 256 KiB of unread replies, and the socket holds about 200 kB.
- **Fix:** a paused Unix connection buffers as many bytes of requests as it has unread replies, and serves none of them. Delivering the reads would have needed a second limit for each kind of reply. Charging the input budget would have let two slow readers block every large request.
- **Cost:** a slow reader takes up to twice the memory, under the same limit on all buffers. A client whose requests exceed its unread replies still has to read while it writes.
- **Test:** `TestPausedClientMayFinishWritingBeforeItReads`.
