# `get --offset 000010` printed from byte 8

**Found by** a model testing the command line.

**Symptom.** A zero-padded offset, as `printf %06d` saves it, repeated bytes, and the command exited with 0.

**Cause.** pflag parses integers with base 0.

**Fix.** `decimalFlag` parses base 10. `get --offset`, `watch --count`, `broker --cache-bytes` and the counts of `dev` use it.

**Test.** `TestZeroPaddedFlagsAreDecimal` (internal/cli).
