# White space after a large command grew its reservation without bound

- **Found by:** a model reading the Redis gateway.
- **Symptom:** each further block of white space added to the connection's reservation.
- **Cause:** the parser returned to its small buffer only at the end of a command.
- **Fix:** it also does so whenever no command is in progress.
- **Tests:** `TestWhiteSpaceAfterLargeCommandNeedsNoReservation` in internal/gateway/resp.
