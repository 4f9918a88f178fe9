# `txn` committed U+FFFD in place of invalid UTF-16

**Found by** a model testing the command line.

**Symptom.** A UTF-16 file that was cut at an odd byte stored `node1\ufffd` for `node17`, with exit status 0.

**Cause.** The library's decoder replaces what it cannot decode, and has no strict mode.

**Fix.** A line of UTF-16 input that contains U+FFFD is refused. The escape `"\ufffd"` still writes that character, and so does UTF-8 input.

**Test.** `TestParseTxnRejectsInvalidUTF16` (internal/cli).
