# `fence` without keys ignored a malformed `--lease` or `--ttl`

- **Cause:** The flags were parsed for each key.
- **Fix:** They are validated without keys too. Valid ones are accepted, since the ranks of a script share their flags.
- **Test:** `TestFenceCommand`.
