# After a partly read output, the next allgather repeated its round

- **Found by:** a model testing release 0.9.0.
- **Symptom:** after `allgather | head -n 1`, the next call printed the old values with status 0.
- **Cause:** any write error emptied the output mark, as if nothing had been written.
- **Fix:** only an error before the first byte does. `--previous-output received` also applies to an empty mark.
- **Test:** `TestClientCommands/partial_output` in internal/cli.
