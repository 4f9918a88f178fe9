# The dial of a connection for renewals delayed a failover

- **Found by:** a model testing release 0.10.0. Release 0.9.0 does not have it.
- **Symptom:** a Go client with two endpoints, which had sent a request above 2 KiB, lost a lease of 3 s when its broker was paused.
- **Cause:** `SelectRenewalConnection` waits 1 s for the handshake, and then uses the shared connection to the same broker, which takes 1.2 s more to detect the pause.
- **Fix:** an attempt that has waited in vain for the handshake fails over. A later attempt at that broker uses the shared connection at once, so a broker that only accepts no connections still renews the lease.
- **Test:** `TestRenewalFailsOverFromUnansweredHandshake`, and the scenario `renewal-dial-delays-failover`.
