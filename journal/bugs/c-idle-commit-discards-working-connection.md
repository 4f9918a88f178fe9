# An idle C client closed its only working connection

- **Found by:** a model testing the clients' fixes.
- **Symptom:** a client that could no longer dial failed its commits after 5 s without one.
- **Cause:** it closed the idle connection before the dial for a recent log index had succeeded.
- **Fix:** it keeps the connection until then, and uses it if the dial fails for any reason but the broker's silence.
- **Cost:** none.
- **Tests:** `test_idle_client_commits_if_it_cannot_dial`.
