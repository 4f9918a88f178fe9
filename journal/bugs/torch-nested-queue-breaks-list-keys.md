# The queue of a nested store broke `list_keys`

- **Found by:** a model testing the clients' fixes.
- **Symptom:** `UnicodeDecodeError` once a store with a longer prefix had used a queue. Also, a queue name of 1,000 bytes was refused, and each waiting rank read all its missing keys at the leader every second.
- **Cause:** only a first byte of 0xff marked a queue's key, that key held the name and a suffix, and `wait` polled by repeating its first read.
- **Fix:** 0xff marks a queue at the start of any component, and a digest replaces the name. `wait` polls only the key that it waits for, at its own broker.
- **Cost:** a queue's keys do not show its name.
- **Tests:** `test_queue_of_nested_store_with_long_name`, `test_wait_polls_one_key_at_its_broker`.
