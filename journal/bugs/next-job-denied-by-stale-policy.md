# A started job was denied by the end of the previous one

- **Found by:** a model testing grants.
- **Symptom:** On a lagging broker, a job got `permission denied` after `job start` had returned.
- **Cause:** The broker admitted the request under the previous job's grant, and then failed it when it applied the policy between the two jobs.
- **Fix:** A change of the policy ends requests and connections with `ErrUnavailable`. The client's retry is checked against the latest policy.
- **Cost:** After a real revocation, the denial takes one retry, and needs a majority.
- **Tests:** `TestReplacedPolicyCausesNoFinalError`.
