# A leaf never served a largest exact read

- **Found by:** a model testing the documented limits.
- **Symptom:** An exact read of 10,000 keys of 1 KiB with values of 2 KiB closed its connection in every attempt.
- **Cause:** The items aliased their tree nodes, so the walk retained 30 MB. The leaf then had no memory for the reply.
- **Fix:** A broker's walk of more than 64 keys copies the values.
- **Cost:** One copy of each value in such a read.
- **Tests:** `TestLeafServesALargestExactRead`.
