# PyTorch's queue_pop lost an element, and could not drain a full quota

- **Found by:** a model testing the new calls.
- **Symptom:** A pop whose broker paused after the commit raised a retryable error, and its element was gone. In a full quota, every pop got `QuotaExceededError`.
- **Cause:** A pop moves the element and then reads it. A failed read dropped the key, and that key was 33 bytes longer than the element's.
- **Fix:** The `Store` keeps an unread key, and its next pop reads that first. The error's cause is `OutcomeUnknownError`, since the element has left the queue.
  All pops move to one prefix of the source's length: sequential names never repeat, so the random component was unnecessary.
- **Not built:** a move that returns values. Results are kept in deduplication records, which cannot hold 16 MiB. Reading before the claim brings the conflicts back.
- **Tests:** the scenarios `torch-pop-loses-element` and `torch-full-queue-cannot-be-popped`, and `test_next_pop_returns_unread_element`.
