# With a full output disk, an applied write exited like a refused one

- **Found by** a model testing the command line with standard output on `/dev/full`. `add` exited with 2, and the rerun of a completed `barrier` joined the next round.
- **Cause.** The bare error of the output selected the status. The round had already left the session file.
- **Fix.** The message gives the token, and the status is 3. `barrier` puts the round back if its output fails. Removing the round only after the output would not do: a reader of a pipe could start the next round first, and pass it alone.
- **Cost and limits.** A `barrier` that is killed between the save and its exit cannot be resumed.
- **Test.** `TestClientCommands/full_output` in internal/cli.
