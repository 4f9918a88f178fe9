# The C client's constants come from the Go source

The C client had copied about 90 message types, kinds, limits and timeouts by hand. None differed when the generator replaced them.

`internal/harness/clientgen` reads the constants with `go/types`, so that Go exports nothing for it, and the C macros take the Go
names. `rootcast.h` stays written by hand, because it is the documentation and the only installed header. Generated static
assertions check its values, so a new code or operation stops the C build until the header has it.

The C client encodes each message inside the call that sends it, so it has no codec to test alone. `wire_test.c` therefore makes
public calls against a thread that compares each request with a frame of the Go codec. The linker replaces the clock and the
random numbers, which makes timeouts, commit IDs and tickets deterministic without a hook in the library.
