# A resumed allgather joined the next round

- **Found by:** a model testing the new calls.
- **Symptom:** A command was killed after its call had repeated a round with a lost value. Run again with its session file, it entered the next round with the old value.
- **Cause:** The repetition drew a new ticket, which the file did not have. The rerun found the round without values, and repeated it as a new call.
- **Fix:** A repetition resumes the same ticket from the version of the empty round, so a rerun follows the same rounds as the first run.
- **Test:** the scenario `killed-allgather-joins-next-round`.
