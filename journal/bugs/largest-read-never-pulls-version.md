# A largest read never pulled its version

- **Found by:** a model testing the documented limits.
- **Symptom:** With late announcements, an idle leaf refused a read of 10,000 keys of 1 KiB as overloaded.
- **Cause:** The read exceeded the waiter table's budget, and evicted itself.
- **Fix:** The waiter with the lowest version always stays.
- **Cost:** The table can exceed its budget by one request, which the request memory still bounds.
- **Tests:** `TestReadAboveTheWaiterBudgetPullsItsVersion`.
