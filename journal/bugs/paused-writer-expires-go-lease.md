# Suspending one job makes another Go process on that node lose its lease and its lock

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** ordinary fault. Sixteen processes get SIGSTOP, as from a Slurm suspension, while they put 4 MiB values. Another process with full access, one endpoint and a lease of 10 s puts 500 kB.
- **Symptom:** `ErrLeaseUnconfirmed`, "no reply from endpoint". The lease expires, and the lock's key is deleted.
- **Cause:** the stopped senders hold the broker's input budget for 10 s at a time, so it stops reading the holder's connection (internal/platform/transport/inputbudget.go:54). The renewals are behind that frame. `newCommitSender` (client/commit.go:91) uses the second connection only while a barrier waits.
- **Fix:** once a connection has carried a request above 2 KiB, the renewals of leases and pins take a connection of their own. One renewal names at most 200 leases, so that it stays below that size. Moving the large requests instead would have changed the path of ordinary commits.
- **Cost:** one more connection for a client that has a lease or a pin, and sends large requests.
- **Test:** `TestRenewalsPassLargeRequestThatBrokerPostpones`, and the scenario of this name.
