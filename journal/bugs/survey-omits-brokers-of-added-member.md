# The survey omitted the brokers below an added member

- **Found by:** a model testing the operator's tools.
- **Symptom:** On a broker with an outdated cluster file, `status --brokers` showed the children of a new member as `missing`.
- **Cause:** The survey queried only the members in the local cluster file.
- **Fix:** It also asks for the store's status, and queries the members that only this lists.
- **Cost:** One status request for each survey.
- **Tests:** `TestSurveyIncludesAMemberThatTheClusterFileLacks`.
