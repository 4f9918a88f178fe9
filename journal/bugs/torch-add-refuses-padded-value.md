# PyTorch's `add` refused a value with blanks

- **Found by:** a model comparing the store with `TCPStore`.
- **Symptom:** `add` failed on `" 12"`, which `TCPStore` reads with `std::stoll`. `multi_set` with unequal counts raised `ValueError`, and not `DistStoreError`.
- **Cause:** the store's add takes only an integer with nothing around it.
- **Fix:** after that refusal, `add` reads the leading integer, and puts the sum on the condition that the value is unchanged. `multi_set` raises `DistStoreError`. Other calls cost nothing more.
- **Test:** `test_add_reads_leading_integer`, which also runs on `TCPStore`, and `test_invalid_writes_raise_store_error`.
