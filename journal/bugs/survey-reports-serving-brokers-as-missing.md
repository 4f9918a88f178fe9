# `status --brokers` reported serving brokers as missing

- **Found by:** a model testing monitoring.
- **Symptom:** Below a relay with several loops, up to three quarters of the children were `missing`.
- **Cause:** The first loop's answer ended the wait for the relay, before the other loops had named their children.
- **Fix:** That of [the restore](restore-returns-before-relay-loop-adopts.md). A relay with a loop that has no parent is now `silent`.
- **Tests:** `TestRelayHasAnsweredOnlyWhenAllItsLoopsHave`.
