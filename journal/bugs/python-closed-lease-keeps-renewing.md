# A closed Python lease was renewed while a `lock` call waited with it

- **Found by:** a model testing the client libraries.
- **Symptom:** The keys of the lease stayed, and `lock` later returned a held lock under a lease that nothing renewed.
- **Cause:** `close` only dropped a reference, and the waiting call had another. C had no call that ends a lease which another thread uses. Go was right.
- **Fix:** `rootcast_close_lease` stops the renewals and fails the lease, so a waiter leaves the queue within 400 ms. `close` and `revoke` call it, also in asyncio.
- **Tests:** `test_closed_lease_ends_its_wait` in test_leases.py and test_asyncio.py, and `test_lease_end` in api_test.c.
