# A restarted broker discards its learned members for an older cluster file

- **Found by:** a model testing the fixes of release 0.10.0.
- **Trigger:** a broker's cluster file is updated without a reload. The three members in it are then replaced, the broker saves the new ones, and it restarts.
- **Symptom:** it has no root after 20 s, although its roster file lists the running members.
- **Cause:** `File.Load` (internal/node/rosterfile) sets `Members` to nil if the file's members differ from those that the process had loaded. It takes any different file for a newer one.
- **Fix:** the roster file keeps the names that the store has had. A changed cluster file that lists a removed member, and no unknown one, is older than the roster.
- **Cost:** one field, and a read of the roster file before each save. A file that also lists a machine that the broker never saw as a member still counts as newer.
- **Tests:** `TestOnlyAClusterFileWithNewsReplacesSavedMembers`, and the scenario of this name.
