# `member replace` deletes a concurrently added voter from the cluster file

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use, while one broker is silent. `member add kv5=ADDRESS` starts within 3 s after `member replace kv1 kv4=ADDRESS`.
- **Symptom:** both exit 0. The store has the voters kv2 to kv5, and the file lacks kv5. After the copy that the output asks for, kv5 fails to restart: `cluster file has no member "kv5"`. `force-recover` and `restore` would take kv5 for an omitted machine.
- **Cause:** `prepareReplacement` (internal/cli/membership.go:120) loads the file, and then surveys the brokers for up to 3 s. `prepareMember` (internal/cli/memberfile.go:45) passes that stale list to `SetMembers`, which deletes every table that is not in it. No command locks the file.
- **Fix:** `config.EditMembers` applies each change to the contents that it reads under the lock. An edit that has gone on without the lock starts again if the file changed meanwhile. The survey, which only found brokers of 0.8.0, is deleted.
- **Test:** the scenario of this name, and `TestEditIsRepeatedAfterAnotherThatIgnoredTheLock`.
- **Cost:** none.
